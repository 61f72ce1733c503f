package store

import (
	"testing"
	"time"

	"lockstep/internal/cluster/config"
	"lockstep/internal/media/timeline"
	"lockstep/internal/standin/courier"
	"lockstep/test/openbug"
)

// cutOff has each site's encoder make its last statement, and returns the trio once slot 101 is being made.
func cutOff(t *testing.T) *trio {
	r := afterOneSlot(t)
	for _, h := range r.hosts {
		h.State(r.ch, Statement{Now: r.now.Wall.Sub(r.ch.Epoch), Owed: [][]Slots{{{101, 103}}}, From: "encoder"}, r.now)
	}
	return r
}

func TestALongCutLosesOnlyWhatTheEncodersHaveDropped(t *testing.T) {
	for _, keep := range []time.Duration{courier.DefaultKeep, 5 * time.Minute} {
		r := cutOff(t)
		if keep != courier.DefaultKeep {
			for i := range r.cluster.Sites {
				r.cluster.Sites[i].Encoders = []config.Encoder{{Name: "encoder", Keep: keep}}
			}
		}
		r.run(6 * time.Minute)
		now := r.ch.SlotAt(r.now.Wall)
		oldest := now - timeline.Slot(keep/r.ch.Duration()) - 1
		for n := timeline.Slot(101); n < now; n++ {
			if isGap := r.stateOf(n) == "gap"; isGap && n >= oldest || !isGap && n < oldest-3 {
				t.Fatalf("the encoders keep slots from %d, and slot %d is %s", oldest, n, r.stateOf(n))
			}
		}
		r.feed(StateEvery, Slots{oldest, now})
		for _, h := range r.hosts {
			h.complete(r.ch, oldest, 1)
		}
		r.feed(time.Second, Slots{oldest + 1, now})
		r.hosts[0].expectMedia(oldest, oldest+1)
		if r.feed(10 * time.Second); r.stateOf(now) != "gap" {
			t.Errorf("a slot that the encoders no longer owe is %s", r.stateOf(now))
		}
	}
}

func TestEncodersThatHaveGoneForGoodHoldUpNoSlotOnceAnotherIsOnTime(t *testing.T) {
	r := cutOff(t)
	r.run(6 * time.Minute)
	back := r.ch.SlotAt(r.now.Wall)
	for range 30 * time.Second / StateEvery {
		r.hosts[0].State(r.ch, Statement{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
		r.run(StateEvery)
		if n := r.ch.SlotAt(r.now.Wall) - 4; n > back+1 && r.stateOf(n) != "gap" {
			t.Fatalf("three segments after its end, slot %d is %s", n, r.stateOf(n))
		}
	}
}

func TestEncodersThatAreCutOffAreWaitedForWithoutTheirConnections(t *testing.T) {
	for name, lose := range map[string]func(*host){
		"a proxy closes them": func(h *host) { h.Dismiss("encoder") },
		"the stores restart":  func(h *host) { h.mustOpen() },
	} {
		r := cutOff(t)
		for _, h := range r.hosts {
			lose(h)
		}
		if r.run(30 * time.Second); r.stateOf(102) == "gap" {
			openbug.Expect(t, "closed-cut-taken-for-death", "given up").Errorf("%s: a slot was given up that the encoders still have", name)
		}
	}
}
