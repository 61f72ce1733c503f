package synthetic_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
)

const ms = time.Millisecond

func TestASegmentEndsWithItsLastFrame(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(4*segment + 200*ms)
	w.expect("C", "C", "C", "C")
	for track := range w.ch.Tracks {
		r := w.taken(track, 2)[0]
		if latest := 3*segment + delay + jitter + step; r.ended > latest {
			t.Errorf("track %d ended at %s, want by %s", track, r.ended, latest)
		}
		if large := len(r.body) > 3*synthetic.DefaultMinPart/2; large && r.parts == 1 || len(r.body) < synthetic.DefaultMinPart && r.parts > 1 {
			t.Errorf("track %d sent %d bytes in %d parts", track, len(r.body), r.parts)
		}
	}
	if w.log.Len() > 0 {
		t.Errorf("a healthy encoder logged:\n%s", &w.log)
	}
}

func TestEveryRateAcrossATimestampWrap(t *testing.T) {
	const turn = time.Duration(timeline.PTSWrap) * time.Second / timeline.PTSRate
	for i := range 10 {
		for _, offset := range []int64{0, 1_700_000_001} {
			shift := time.Duration(offset) * time.Second
			wrap := time.Unix(0, 0).Add(shift + 30_000*turn)
			at := wrap.Truncate(segment).Add(-segment)
			w := newWorld(t, at, func(c *config.Cluster) {
				c.Channels[0] = local.ReferenceChannel(i, 0.01, at)
				c.Channels[0].Offset = timeline.NewRatio(offset, 1)
			})
			w.run(3*segment + 200*ms)
			w.expect("C", "C", "C")
		}
	}
}

func TestReorderedAndDoubledFramesChangeNothing(t *testing.T) {
	w := newWorld(t, start, func(c *config.Cluster) { c.Source.Inputs[0].Reorder, c.Source.Inputs[0].Duplicate = 0.3, 0.3 })
	w.inject(source.Fault{Action: source.Double, For: 3 * segment, By: 1500 * ms})
	w.run(5*segment + 200*ms)
	w.expect("C", "C", "C", "C", "C")
}

func TestPatienceGrowsWithJitter(t *testing.T) {
	w := newWorld(t, start, func(c *config.Cluster) { c.Source.Inputs[0].Jitter = 400 * ms })
	w.run(20*segment + 500*ms)
	w.expect(strings.Split(strings.Repeat("C", 20), "")...)
}

func TestARestartRejoinsAtTheNextSlot(t *testing.T) {
	for _, skew := range []time.Duration{0, 1500 * ms, -90 * time.Second, 90 * time.Second} {
		for _, back := range []time.Duration{2*segment + 300*ms, 3*segment + delay - step} {
			w := newWorld(t, start, nil)
			w.skew = skew
			w.run(segment + 700*ms)
			w.encoder = nil
			w.run(back)
			w.restart()
			w.run(5*segment + 200*ms)
			for track := range w.ch.Tracks {
				for i := int64(3); i < 5; i++ {
					got := w.taken(track, i)
					if len(got) != 1 || !bytes.Equal(got[0].body, picture.Segment(w.ch, track, got[0].Slot, seed, 0)) {
						t.Errorf("skew %s, back at %s: track %d has no exact copy of slot %d", skew, back, track, i)
					}
				}
			}
		}
	}
}

func TestADropMakesExactlyItsSlotsShort(t *testing.T) {
	for name, c := range map[string]struct {
		at, lasts time.Duration
		want      string
		closedBy  time.Duration // slot 1 is
	}{
		"middle":     {2500 * ms, 300 * ms, "CSCC", 2*segment + 100*ms},
		"first":      {2000 * ms, 300 * ms, "CSCC", 2*segment + 100*ms},
		"last":       {3700 * ms, 300 * ms, "CSCC", 2*segment + 120*ms},
		"boundary":   {3900 * ms, 300 * ms, "CSSC", 2*segment + 320*ms},
		"whole slot": {3000 * ms, 3500 * ms, "CS-S", 3*segment + 150*ms},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, start, nil)
			w.run(c.at)
			w.inject(source.Fault{Action: source.Drop, For: c.lasts})
			w.run(5*segment + 200*ms)
			w.expect(strings.Split(c.want+"C", "")...)
			for track := range w.ch.Tracks {
				if ended := w.taken(track, 1)[0].ended; ended < 2*segment || ended > c.closedBy {
					t.Errorf("track %d closed at %s, want from %s to %s", track, ended, 2*segment, c.closedBy)
				}
			}
		})
	}
}

func TestLostAudioLeavesVideoComplete(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(2500 * ms)
	w.inject(source.Fault{Action: source.Drop, Kind: config.Audio, For: 300 * ms})
	w.run(3*segment + 200*ms)
	w.expectTrack(0, "C", "C", "C")
	w.expectTrack(w.ch.Track("audio"), "C", "S", "C")
}

func TestLateFramesCompleteAShortCopy(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(3700 * ms)
	w.inject(source.Fault{Action: source.Late, For: 100 * ms, By: 900 * ms})
	w.run(3*segment + 200*ms)
	w.expect("C", "SC", "C")
}

func TestAStalledSourceLosesNothing(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(3800 * ms)
	for ; w.now < 4700*ms; w.now += synthetic.TickEvery {
		w.encoder.Tick(w.instant())
	}
	w.run(3*segment + 200*ms)
	w.expect("C", "C", "C")
}

func TestAPausedEncoderUsesTheFramesThatWaited(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(2500 * ms)
	paused := w.encoder
	w.encoder = nil
	w.run(6500 * ms)
	w.encoder = paused
	paused.Tick(w.instant())
	paused.Receive(w.unread, 0, w.instant())
	w.run(8*segment + 200*ms)
	w.expect("C", "C", "C", "C", "C", "C", "C", "C")
	if got := paused.Count(synthetic.Wild); got > 0 {
		t.Errorf("%d frames were called wild", got)
	}
}

func TestAPathThatIsSlowForAWhileLosesNothing(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(segment)
	w.inject(source.Fault{Action: source.Late, For: 3 * segment, By: 3 * time.Second})
	w.run(7*segment + 200*ms)
	w.expect("C", "C", "C", "C", "C", "C", "C")
}

func TestFramesOnTimeAfterADelayOfAboutASegmentAreKept(t *testing.T) {
	for by := segment - 2*jitter; by <= segment+2*jitter; by += 2 * ms {
		w := newWorld(t, start, nil)
		w.run(segment)
		w.inject(source.Fault{Action: source.Late, By: by, For: 3 * segment})
		w.run(7*segment + 200*ms)
		for track := range w.ch.Tracks {
			if copies := w.taken(track, 4); len(copies) == 0 || copies[len(copies)-1].verdict != ingest.Complete {
				t.Errorf("after a delay of %v, track %d has no complete copy of the first slot that came on time", by, track)
			}
		}
	}
}

func TestWildTimestampsAreLostAndReported(t *testing.T) {
	for _, f := range []source.Fault{{By: time.Hour}, {By: 30 * time.Second}, {By: 30 * time.Second, For: segment}, {By: -time.Minute, For: segment}} {
		w := newWorld(t, start, nil)
		w.run(2500 * ms)
		f.Action = source.Wild
		w.inject(f)
		w.run(8*segment + 200*ms)
		w.expect("C", "C", "C", "C", "C", "C", "C", "C")
		if w.encoder.Count(synthetic.Wild) == 0 || w.encoder.Count(synthetic.Jumped) > 0 || !strings.Contains(w.log.String(), "count as lost") {
			t.Errorf("%+v logged:\n%s", f, &w.log)
		}
	}
}

func TestAJumpIsFollowed(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(3 * time.Second)
	w.inject(source.Fault{Action: source.Jump, By: 5 * time.Second}) // to the start of slot 4
	w.run(7*time.Second + 200*ms)
	w.expect("C", "S", "-", "-", "C", "C")

	w.inject(source.Fault{Action: source.Jump, By: -4200 * ms})
	w.run(13*time.Second + 400*ms)
	w.expect("C", "S", "-", "-", "CC", "CC", "C")
}

func TestASlowSourceIsNeverCutShort(t *testing.T) {
	w := newWorld(t, start, nil)
	w.inject(source.Fault{Action: source.Drift, PPM: -200_000})
	w.run(20*segment + 200*ms)
	w.expect(strings.Split(strings.Repeat("C", 16)+"-", "")...)
}

func TestAnOffGridSourceIsSnappedAndReported(t *testing.T) {
	w := newWorld(t, start, nil)
	w.inject(source.Fault{Action: source.Shift, Kind: config.Video, For: time.Minute, By: 4 * ms})
	w.run(2*segment + 200*ms)
	w.expect("C", "C")
	if log := w.log.String(); !strings.Contains(log, "phase_that_fits=1/250") || strings.Count(log, "\n") != 1 {
		t.Errorf("logged:\n%s", log)
	}
}

func TestStrayFramesHarmNothing(t *testing.T) {
	w := newWorld(t, start, nil)
	w.encoder.Receive([]feed.Frame{{Channel: 1, Token: 1}, {Channel: w.ch.ID(), Stream: 2, Token: 1}}, 0, w.instant())
	w.run(segment + 200*ms)
	w.expect("C")
	if got := w.encoder.Count(synthetic.Stray); got != 2 {
		t.Errorf("counted %d stray frames, want 2", got)
	}
}

func TestDifferChangesMediaAndInits(t *testing.T) {
	w := newWorld(t, start, func(c *config.Cluster) { c.Sites[0].Encoders[0].Differ = true })
	w.run(segment + 200*ms)
	w.expect("?")
	for _, r := range w.requests {
		if r.Init && bytes.Equal(r.body, picture.Init(w.ch, r.Track)) {
			t.Errorf("track %d has no init segment of its own", r.Track)
		}
	}
}
