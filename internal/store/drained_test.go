package store

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// The stores have measured c's routes as slow while all three were fed, and measure nothing once b is not.
func TestASiteThatIsKnownToBeSlowStillComesBeforeADrainedOne(t *testing.T) {
	for _, spread := range []bool{false, true} {
		r := newTrio(t)
		if spread {
			clear(r.ch.Order[:])
		}
		delays := map[string]time.Duration{"c": 600 * time.Millisecond}
		r.lagged(100, 110, delays)
		r.replan(func(c *config.Cluster) { c.Sites[0].DrainFrom = r.ch.Start(114) })
		delays["b"] = encoderDown
		r.lagged(110, 115, delays)
		chosen := r.lagged(115, 130, delays)
		if len(chosen) < 13 || strings.Trim(chosen, "c") != "" {
			t.Errorf("with spread %v, slots are %q's", spread, chosen)
		}
	}
}

// c's encoder keeps the source's time, and its uploads queue. So c ejects itself as a sender.
func TestASiteWhoseUploadsQueueStillComesBeforeADrainedOne(t *testing.T) {
	for _, late := range []time.Duration{700 * time.Millisecond, 1500 * time.Millisecond, 2600 * time.Millisecond} {
		r := newTrio(t)
		r.lagged(100, 104, nil)
		r.replan(func(c *config.Cluster) { c.Sites[0].DrainFrom = r.ch.Start(112) })
		a, c := r.hosts[0], r.hosts[2]
		for ; r.now.Wall.Before(r.ch.Start(127)); r.run(TickEvery) {
			now := r.now.Wall.Sub(r.ch.Epoch)
			for i, h := range []*host{a, c} {
				at := now - time.Duration(i)*late
				h.State(r.ch, ProgressReport{Now: now}, r.now)
				if n := r.ch.Segment.Into(at - TickEvery); n >= 104 && n < r.ch.Segment.Into(at) {
					_, err := h.Begin(Ref{Channel: r.ch, Slot: n}, r.now)
					r.check(err)
					r.check(h.Complete(Ref{Channel: r.ch, Slot: n}, Copy{Value: outcome.Of([]byte(h.name)), At: Location{First: 1, File: 2, Offset: uint32(n)}}, initSegment, r.now))
				}
			}
		}
		for _, slot := range a.Slots(r.ch, 112, 125) {
			if slot.Tracks[0].Digest != outcome.Of([]byte(c.name)).Digest {
				t.Errorf("with c %v late, slot %d is not c's", late, slot.Slot)
			}
		}
	}
}

// The drained site has another picture only so that its copies can be told apart, and the second site has no input.
func TestADrainedSiteAirsOnlyIfTheOtherIsTooLateForLive(t *testing.T) {
	for late := 2200 * time.Millisecond; late < 8*time.Second; late += 400 * time.Millisecond {
		r := afterOneSlot(t)
		r.replan(func(c *config.Cluster) { c.Sites[0].DrainFrom = r.ch.Start(110) })
		shown, worst := r.playInputs(func(site int, _ timeline.Slot) siteInput {
			return [...]siteInput{{shows: 'o', unmeasured: true}, {}, {shows: 'p', late: late, unmeasured: true}}[site]
		})
		if late < 4250*time.Millisecond && strings.Trim(shown[110-101:], "p") != "" || strings.Contains(shown, "-") || worst > 5*time.Second {
			t.Errorf("with the other site %v late, slots show %q within %v", late, shown, worst)
		}
	}
}
