package clip

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"lockstep/internal/config"
	"lockstep/internal/local"
	"lockstep/internal/manifest"
	"lockstep/internal/outcome"
	"lockstep/internal/picture"
)

// recording is an origin with one finished range.
type recording struct {
	manifest.Listing
	busy atomic.Int32 // how many requests for segments are still to be shed
}

// newRecording takes a letter for each slot: "-" is a gap on every track and "v" on the best video.
func newRecording(slots string) *recording {
	ch := local.ReferenceChannel(0, 0.01, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	r := &recording{Listing: manifest.Listing{Channel: ch, Form: manifest.Recording, Backups: []string{"https://other.example"}}}
	for track := range ch.Tracks {
		r.Inits = append(r.Inits, picture.Init(ch, track))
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

func (r *recording) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	ch := r.Channel
	name, file, _ := strings.Cut(strings.TrimPrefix(req.URL.Path, "/live/"+ch.Name+"/"), "/")
	track := ch.Track(name)
	switch {
	case name == "master.m3u8":
		_, _ = w.Write(manifest.Master(r.Listing))
	case track < 0:
		http.Error(w, "no such channel", http.StatusNotFound)
	case file == "media.m3u8":
		_, _ = w.Write(manifest.Media(r.Listing, track, false))
	case file == "init.mp4":
		_, _ = w.Write(r.Inits[track])
	case r.busy.Add(-1) >= 0:
		http.Error(w, "busy", http.StatusServiceUnavailable)
	default:
		tfdt, _ := strconv.ParseInt(strings.TrimSuffix(file, ".m4s"), 10, 64)
		n, _ := ch.Tracks[track].Grid.SlotNamed(tfdt)
		_, _ = w.Write(picture.Segment(ch, track, n, 1, 0))
	}
}

func (r *recording) request(t *testing.T) Request {
	server := httptest.NewServer(r)
	t.Cleanup(server.Close)
	origin, _ := url.Parse(server.URL)
	return Request{Origin: origin, Channel: r.Channel.Name, Start: r.Channel.Start(r.Channel.First), End: r.Channel.Start(r.Rows[len(r.Rows)-1].To)}
}

func TestAClipHoldsEveryFrameAtItsTrueTimeAndNamesTheGaps(t *testing.T) {
	for _, slate := range []bool{false, true} {
		r := newRecording("-xx--xvxxxxx")
		ch := r.Channel
		ch.Slate = slate
		r.busy.Store(2)
		var file bytes.Buffer
		var progress []int
		req := r.request(t)
		req.Progress = func(done, _ int, _ int64) { progress = append(progress, done) }
		result, err := Export(t.Context(), req, &file)
		if err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(progress, []int{8, 12}) || result.Bytes != int64(file.Len()) {
			t.Errorf("progress %v, and %d of %d bytes", progress, result.Bytes, file.Len())
		}
		var gaps []string
		for _, gap := range result.Gaps {
			gaps = append(gaps, fmt.Sprint(gap.Track, " ", gap.Start.Sub(req.Start).Round(time.Second), gap.End.Sub(req.Start).Round(time.Second)))
		}
		if got, want := strings.Join(gaps, ", "), "1080p 0s 2s, 1080p 6s 10s, 1080p 12s 14s, audio 0s 2s, audio 6s 10s"; got != want {
			t.Errorf("gaps: %s; want %s", got, want)
		}
		for i, track := range []int{0, len(ch.Tracks) - 1} {
			expectFrames(t, file.Bytes(), i+1, r, track)
		}
	}
}

// expectFrames reads the file with an independent parser.
func expectFrames(t *testing.T, file []byte, id int, r *recording, track int) {
	t.Helper()
	var init fmp4.Init
	var parts fmp4.Parts
	if err := init.Unmarshal(bytes.NewReader(file)); err != nil || len(init.Tracks) != 2 || init.Tracks[id-1].ID != id {
		t.Fatalf("the header has tracks %+v: %v", init.Tracks, err)
	}
	if err := parts.Unmarshal(file[bytes.Index(file, []byte("moof"))-4:]); err != nil {
		t.Fatal(err)
	}
	var got, want []int64
	for _, part := range parts {
		for at, run := int64(part.Tracks[0].BaseTime), part.Tracks[0]; run.ID == id && len(run.Samples) > 0; run.Samples = run.Samples[1:] {
			got, at = append(got, at), at+int64(run.Samples[0].Duration)
		}
	}
	ch, first := r.Channel, r.Channel.First+1
	grid := ch.Tracks[track].Grid
	zero := min(startIn(grid.Timescale, ch.Tracks[0], first), startIn(grid.Timescale, ch.Tracks[len(ch.Tracks)-1], first))
	for _, row := range r.Rows {
		for k := grid.FirstFrame(row.From); k < grid.FirstFrame(row.To) && !row.Tracks[track].IsGap(); k++ {
			want = append(want, grid.DecodeTime(k)-zero)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("track %d has %d frames from %v, want %d from %v", id, len(got), got[:3], len(want), want[:3])
	}
}

// startIn returns when a track's slot starts, in another track's ticks.
func startIn(timescale int64, track config.Track, n int64) int64 {
	at, own := track.Grid.Name(n), track.Grid.Timescale
	return at/own*timescale + at%own*timescale/own
}

func TestMistakesAreNamed(t *testing.T) {
	for want, edit := range map[string]func(*Request){
		"no such channel":      func(r *Request) { r.Channel = "other" },
		`no such track "4k"`:   func(r *Request) { r.Video = "4k" },
		"must be after":        func(r *Request) { r.End = r.Start },
		"whole range is a gap": func(*Request) {},
	} {
		req := newRecording("--").request(t)
		edit(&req)
		if _, err := Export(t.Context(), req, io.Discard); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzMovie(f *testing.F) {
	ch := newRecording("").Channel
	audio := len(ch.Tracks) - 1
	f.Add(picture.Init(ch, audio), picture.Segment(ch, audio, ch.First, 1, 0))
	f.Fuzz(func(t *testing.T, init, segment []byte) {
		tracks := []*track{{init: init, timescale: 48000, entries: []entry{{}}}}
		_, zero := describe(tracks)
		m := &movie{w: io.Discard}
		if m.start(tracks, zero, time.Second) != nil {
			return
		}
		if header := m.bytes; m.add(0, segment) == nil && m.bytes-header > int64(len(segment)) {
			t.Error("it wrote more than it read")
		}
	})
}
