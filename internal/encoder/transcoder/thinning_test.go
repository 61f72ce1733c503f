//go:build system

package transcoder_test

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// cuts is a process that only counts how often its input is ended.
type cuts struct{ count *int }

func (cuts) Write([]byte)     {}
func (cuts) Vet(func() error) {}
func (cuts) Kill()            {}
func (c cuts) Finish()        { *c.count++ }

// lossesIn plays the pictures that edit keeps to a site with tracks of 50 Hz, and counts the runs that end in the fifth to seventh second.
func lossesIn(t *testing.T, stream []byte, edit func(i int, u *mpegts.Unit) bool) (losses int) {
	var pictures []mpegts.Unit
	demuxer := mpegts.Demuxer{OnUnit: func(u mpegts.Unit) { pictures = append(pictures, u) }}
	_, _ = demuxer.Write(stream)
	var muxer mpegts.Muxer
	var runs int
	start, now := pictures[0].DTS, timeline.Instant{Mono: time.Hour, Wall: time.Unix(2*first, 0)}
	s := newSite(t, timeline.NewRatio(50, 1), (timeline.PTS(2*first*timeline.PTSRate)-start)&(timeline.PTSWrap-1), now,
		func(*site, *transcoder.Run) transcoder.Process { runs++; return cuts{&losses} })
	s.Receive(muxer.AppendTables(nil, []*mpegts.Stream{pictures[0].Stream}), now)
	for i, u := range pictures {
		if !edit(i, &u) {
			continue
		}
		at := mpegts.Between(start, u.DTS)
		if at < 4*time.Second {
			losses = 0
		} else if at > 7*time.Second {
			break
		}
		s.Receive(muxer.AppendUnit(nil, u, 0), timeline.Instant{Mono: now.Mono + at, Wall: now.Wall.Add(at)})
	}
	if runs == 0 {
		t.Fatalf("nothing is encoded: %s", &s.log)
	}
	return losses
}

func TestPicturesOwnNumbersTellAThinnedFeedFromASlowOne(t *testing.T) {
	const x264, x265 = "-c:v libx264 -preset veryfast -x264-params keyint=24:scenecut=0:", "-c:v libx265 -preset ultrafast -x265-params keyint=24:scenecut=0:open-gop=0:log-level=error:pools=none:"
	strict := []string{"-c:v mpeg2video -g 24", "-c:v mpeg2video -g 24 -bf 2", x264 + "bframes=0"}
	for _, options := range append(strict, x264+"bframes=1:b-adapt=0", x264+"bframes=3", x265+"bframes=0", x265+"bframes=3",
		x264+"pic-struct=1:nal-hrd=vbr:vbv-maxrate=900:vbv-bufsize=900") {
		stream := makeFeed(t, "50", "-an "+options)
		from := func(thinned int) int {
			return lossesIn(t, stream, func(i int, u *mpegts.Unit) bool { return i < thinned || i%2 == 0 })
		}
		if got := from(1000); got > 0 {
			t.Errorf("%s: the whole feed has %d losses", options, got)
		}
		if from(50) < 2 {
			t.Errorf("%s: a feed that loses every second picture from some time on passes", options)
		}
		if slices.Contains(strict, options) && from(0) < 2 {
			t.Errorf("%s: one that does so from its start passes", options)
		}
		for _, slowFrom := range []timeline.PTS{0, 3 * timeline.PTSRate} {
			slowed := func(_ int, u *mpegts.Unit) bool {
				u.PTS, u.DTS = u.PTS+max(u.PTS-slowFrom, 0), u.DTS+max(u.DTS-slowFrom, 0)
				return true
			}
			if got := lossesIn(t, stream, slowed); got > 0 {
				t.Errorf("%s: a whole feed that shows each picture twice from %d on has %d losses", options, slowFrom, got)
			}
		}
	}
}
