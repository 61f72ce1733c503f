package audience

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
)

// LostPart is a low-latency HLS origin that loses the first part of one segment on every track.
type LostPart struct {
	// Retuned has the encoder come back for the next part with pictures that do not decode under its earlier init segment.
	Retuned bool

	ch   *config.Channel // its slots are parts
	lost timeline.Slot

	listedAlone atomic.Bool // a viewer was given a playlist that ended with the lost part
}

// segmentsAhead is how long a viewer plays before the lost part, so that it has reached its distance from live.
const segmentsAhead = 4

// AcrossLostPart plays until a segment's worth of pictures from after the lost part's segment has been on the screen.
// It reports whether the viewer got that far. The viewer sees the lost part listed before any that follows it.
func (b *Browser) AcrossLostPart(ctx context.Context, p Player, s *LostPart) (r Record, crossed bool, err error) {
	s.ch, err = NewChannel().InParts(timeline.NewRatio(1, 2))
	if err != nil {
		return Record{}, false, err
	}
	join := sync.OnceFunc(func() { s.lost = s.ch.SegmentStart(s.edge()) + s.ch.Slots(segmentsAhead) })
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		join()
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Cache-Control", "no-store")
		body := s.answer(r)
		if body == nil {
			w.WriteHeader(http.StatusGone)
		}
		_, _ = w.Write(body) // a player may hang up
	}))
	defer origin.Close()
	v, err := b.Watch(p, origin.URL+"/live/"+s.ch.Name+"/")
	if err != nil {
		return Record{}, false, err
	}
	if v.UntilPlaying(ctx) == nil {
		join()
		crossed = v.UntilFrame(ctx, s.ch.Tracks[0].Grid.FirstFrame(s.lost+s.ch.Slots(2))) == nil
	}
	r, err = v.Stop()
	return r, crossed && r.endsWithSound(), err
}

func (s *LostPart) edge() timeline.Slot { return s.ch.SlotAt(time.Now().Add(-publishLag)) - 1 }

// await holds a request until part n is listed, and returns the edge that it is answered with.
func (s *LostPart) await(n timeline.Slot) timeline.Slot {
	time.Sleep(time.Until(s.ch.Start(min(n, s.edge()+s.ch.Slots(2)) + 1).Add(publishLag)))
	return s.edge()
}

func (s *LostPart) coder(track int, n timeline.Slot) *picture.Coder {
	var setup picture.Setup
	if s.Retuned && n > s.lost {
		setup.Tuning = 1
	}
	return picture.NewCoder(s.ch, track, 0).With(setup)
}

func (s *LostPart) listing(edge timeline.Slot) manifest.Listing {
	l := manifest.Listing{Channel: s.ch.Joined(), Parts: &manifest.Parts{Channel: s.ch}}
	for n := s.ch.SegmentStart(edge) - s.ch.Slots(config.DefaultWindow); n <= edge; n++ {
		row := outcome.Row{From: n, To: n + 1, Tracks: make([]outcome.Choice, len(s.ch.Tracks))}
		for i := range row.Tracks {
			init := s.coder(i, n).Init()
			name := outcome.InitName{Track: i, Digest: outcome.DigestOf(init)}
			if l.Inits[name] == nil {
				l.Inits = l.Inits.With(name, init)
			}
			if n != s.lost {
				row.Tracks[i].Value = outcome.Value{Size: 1, Init: name.Digest}
			}
		}
		l.Parts.Rows = append(l.Parts.Rows, inNewestVersion(&l, row))
	}
	l.Rows = manifest.Join(s.ch, l.Parts.Rows)
	return l
}

func (s *LostPart) answer(r *http.Request) []byte {
	path := strings.TrimPrefix(r.URL.Path, "/live/"+s.ch.Name+"/")
	name, file, _ := strings.Cut(path, "/")
	track := s.ch.Track(name)
	switch {
	case path == "master.m3u8":
		return manifest.Master(s.listing(s.edge()))
	case track < 0:
		return nil
	case file == "media.m3u8":
		return s.playlist(r, track)
	case strings.HasPrefix(file, "init-"):
		digest, _ := outcome.ParseInitFile(file)
		return s.listing(s.edge()).Inits[outcome.InitName{Track: track, Digest: digest}]
	}
	file, isPart := strings.CutPrefix(file, manifest.PartFolder)
	decodeTime, _ := strconv.ParseInt(strings.TrimSuffix(file, ".m4s"), 10, 64)
	from, _ := s.ch.Tracks[track].Grid.SlotNamed(decodeTime)
	to := from + s.ch.Slots(1)
	if isPart {
		to = from + 1
	}
	if s.await(to - 1); from == s.lost {
		return nil
	}
	var parts [][]byte
	for n := from; n < to; n++ {
		parts = append(parts, s.coder(track, n).AppendFrames(nil, n, 0, feed.SlotTokens(1, s.ch, track, n)))
	}
	return bytes.Join(parts, nil)
}

func (s *LostPart) playlist(r *http.Request, track int) []byte {
	edge := s.edge()
	if segment, err := strconv.ParseInt(r.FormValue("_HLS_msn"), 10, 64); err == nil {
		part, err := strconv.ParseInt(r.FormValue("_HLS_part"), 10, 64)
		if err != nil {
			part = s.ch.Parts - 1
		}
		edge = s.await(s.ch.Slots(segment) + part)
	}
	if edge >= s.lost && s.ch.Tracks[track].Kind == config.Video && !s.listedAlone.Swap(true) {
		edge = s.lost // however late the viewer asks
	}
	return manifest.Media(s.listing(edge), track, r.FormValue("_HLS_skip") != "")
}
