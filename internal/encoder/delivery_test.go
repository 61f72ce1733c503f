package encoder_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/encoder"
	"lockstep/internal/local"
)

func answerAll(status int) func(*encoder.Upload) (int, bool) {
	return func(*encoder.Upload) (int, bool) { return status, true }
}

func TestInitGoesBeforeTheChannelStarts(t *testing.T) {
	w := newWorld(t, start, func(c *config.Cluster) { c.Channels[0].First += 100 })
	w.run(3 * segment)
	if len(w.requests) != len(w.ch.Tracks) || len(w.inits) != len(w.ch.Tracks) {
		t.Errorf("%d requests and %d init segments, want one for each track", len(w.requests), len(w.inits))
	}
}

func TestInitIsSentAgainAfter412(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(3 * time.Second)
	clear(w.inits)
	w.run(2*segment + 150*ms)
	w.expect("C", "C")
}

func TestRecentSegmentsAreResentNewestFirst(t *testing.T) {
	for _, status := range []int{encoder.NoAnswer, http.StatusServiceUnavailable} {
		w := newWorld(t, start, nil)
		w.run(segment + 500*ms)
		w.refuse = answerAll(status)
		before := len(w.requests)
		w.run(14*segment + 100*ms)
		if tries, most := len(w.requests)-before, 13*25; tries > most {
			t.Errorf("status %d: %d tries in 13 slots, want at most %d", status, tries, most)
		}
		w.refuse = nil
		w.run(16*segment + 200*ms)
		if status == encoder.NoAnswer {
			w.expect(strings.Split("C---CCCCCCCCCCCC", "")...)
		}
		for track := range w.ch.Tracks {
			for i := int64(5); i < 13; i++ {
				if older, newer := w.taken(track, i), w.taken(track, i+1); len(older) != 1 || len(newer) != 1 || older[0].began < newer[0].began {
					t.Errorf("status %d, track %d: slot %d did not go once, after slot %d", status, track, i, i+1)
				}
			}
		}
		if w.encoder.Count(encoder.Abandoned) == 0 {
			t.Errorf("status %d: no segment was reported as given up", status)
		}
	}
}

func TestBacklogNeverCrowdsOutLiveSegments(t *testing.T) {
	t.Run("small", func(t *testing.T) { checkBacklog(t, 0.001, 96) })
	t.Run("real size", func(t *testing.T) { checkBacklog(t, 1, 48) })
}

func checkBacklog(t *testing.T, scale float64, most int) {
	w := newWorld(t, start, func(c *config.Cluster) {
		for i := 1; i < 20; i++ {
			c.Channels = append(c.Channels, local.ReferenceChannel(i, scale, start))
		}
	})
	w.run(500 * ms)
	w.refuse = answerAll(encoder.NoAnswer)
	w.run(6*segment + time.Second)
	w.refuse = nil
	before := len(w.requests)
	w.run(6*segment + 1800*ms)

	old, lastLive, firstOld := map[time.Duration]int{}, time.Duration(0), time.Hour
	for _, r := range w.requests[before:] {
		if !r.Init && r.Slot < w.ch.First+5 {
			old[r.began]++
			firstOld = min(firstOld, r.began)
		} else if r.Slot == w.ch.First+5 {
			lastLive = r.began
		}
	}
	total := 0
	for at, count := range old {
		if total += count; count > most {
			t.Errorf("%d old segments went at once at %s", count, at)
		}
	}
	if total != 20*6*5 || lastLive > firstOld {
		t.Errorf("%d old segments from %s, and live ones until %s", total, firstOld, lastLive)
	}
}

func TestARefusedTrackHarmsNoOther(t *testing.T) {
	w := newWorld(t, start, nil)
	w.refuse = func(u *encoder.Upload) (int, bool) { return http.StatusPreconditionFailed, u.Track == 0 }
	w.run(3*segment + 200*ms)
	w.expectTrack(0, "-", "-", "-")
	w.expectTrack(1, "C", "C", "C")
	if log := w.log.String(); !strings.Contains(log, "status=412") || strings.Count(log, "\n") != 1 {
		t.Errorf("logged:\n%s", log)
	}
}

func (w *world) change(edit func(*config.Cluster)) {
	next := *w.cluster
	next.Channels = nil
	for _, ch := range w.cluster.Channels {
		clone := *ch
		next.Channels = append(next.Channels, &clone)
	}
	edit(&next)
	w.cluster = &next
	w.source.Reconfigure(&next, w.start.Add(w.now))
	w.encoder.Reconfigure(&next)
}

func TestEachSlotGoesToTheStoreThatOwnsIt(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(1500 * ms)
	handover := start.Add(3 * segment)
	w.change(func(c *config.Cluster) {
		c.Sites[0].Stores = []config.Store{{Name: "s", Until: handover}, {Name: "next", From: handover}}
	})
	w.run(5*segment + 200*ms)
	w.expect("C", "C", "C", "C", "C")
	for _, r := range w.requests {
		if r.status == http.StatusPreconditionFailed || !r.Init && (r.Store == "next") != (r.Slot >= w.ch.First+3) {
			t.Errorf("%s went to %s, which answered %d", r.AppendPath(nil), r.Store, r.status)
		}
	}
}

func TestChannelsComeAndGo(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(1500 * ms)
	added := local.ReferenceChannel(1, 0.05, start.Add(2*segment))
	w.change(func(c *config.Cluster) {
		c.Channels[0].End = c.Channels[0].First + 3
		c.Channels = append(c.Channels, added)
	})
	w.run(4*segment + 1500*ms)
	w.expect("C", "C", "C", "-")

	w.change(func(c *config.Cluster) { c.Channels = slices.Delete(c.Channels, 1, 2) })
	w.run(6 * segment)
	if len(w.open) > 0 {
		t.Errorf("%d uploads of a removed channel were never ended", len(w.open))
	}
	w.ch = added
	w.expectTrack(0, "-", "-", "C", "C", "S", "-")
}
