// Package cliptest is an origin for tests of clips.
package cliptest

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"

	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
)

// Recording is an origin with one finished range.
type Recording struct {
	manifest.Listing
	Busy atomic.Int32 // how many requests for segments are still to be shed
}

// NewRecording takes a letter for each slot: "-" is a gap on every track and "v" on the best video.
func NewRecording(ch *config.Channel, slots string) *Recording {
	r := &Recording{Listing: manifest.Listing{Channel: ch, Form: manifest.Recording, Backups: []string{"https://other.example"}}}
	for track := range ch.Tracks {
		r.Inits = r.Inits.With(outcome.InitName{Track: track}, picture.Init(ch, track))
	}
	for i, kind := range slots {
		row := outcome.Row{From: ch.First + int64(i), To: ch.First + int64(i) + 1, Tracks: make([]outcome.Choice, len(ch.Tracks))}
		for track := range row.Tracks {
			if kind == 'x' || kind == 'v' && track > 0 {
				row.Tracks[track].Size = 1
			}
		}
		r.Rows = append(r.Rows, row)
	}
	return r
}

func (r *Recording) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	ch := r.Channel
	_, path, _ := strings.Cut(req.URL.Path, "/"+ch.Name+"/")
	name, file, _ := strings.Cut(path, "/")
	track := ch.Track(name)
	switch {
	case name == "master.m3u8":
		l := r.Listing
		if strings.Contains("/"+req.URL.Path, manifest.RecordingsPath) {
			l.Output = manifest.AsRecorded
		}
		_, _ = w.Write(manifest.Master(l))
	case name == "manifest.mpd":
		_, _ = w.Write(manifest.MPD(r.Listing))
	case track < 0:
		http.Error(w, "no such channel", http.StatusNotFound)
	case file == "media.m3u8":
		_, _ = w.Write(manifest.Media(r.Listing, track, false))
	case strings.HasPrefix(file, "init"):
		digest, _ := outcome.ParseInitFile(file)
		_, _ = w.Write(r.Inits[outcome.InitName{Track: track, Digest: digest}])
	case r.Busy.Add(-1) >= 0:
		http.Error(w, "busy", http.StatusServiceUnavailable)
	default:
		tfdt, _ := strconv.ParseInt(strings.TrimSuffix(file, ".m4s"), 10, 64)
		n, _ := ch.Tracks[track].Grid.SlotNamed(tfdt)
		_, _ = w.Write(picture.Segment(ch, track, n, 1, 0))
	}
}

// Get is a clip.Source that needs no socket.
func (r *Recording) Get(_ context.Context, from *url.URL) (status int, body []byte, err error) {
	answer := httptest.NewRecorder()
	r.ServeHTTP(answer, &http.Request{URL: from})
	return answer.Code, answer.Body.Bytes(), nil
}
