package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// afterAnOutage returns stores that have just started after a minute, and the first slot of their live window.
// Each site's channel is cut by the first of the encoders, and the others have lost it.
func afterAnOutage(t *testing.T, encoders ...string) (r *trio, window timeline.Slot) {
	r = afterOneSlot(t)
	for i := range r.cluster.Sites {
		r.ch.Assigned.Encoders[i] = encoders[0]
		for _, name := range encoders {
			r.cluster.Sites[i].Encoders = append(r.cluster.Sites[i].Encoders, config.Encoder{Name: name})
		}
		for _, name := range encoders[1:] {
			r.ch.Assigned.Former = append(r.ch.Assigned.Former, config.Former{Site: outcome.Site(i), Node: name, To: config.Forever})
		}
	}
	r.restartAllAfter(time.Minute)
	return r, r.ch.SlotAt(r.now.Wall) - r.cluster.Window
}

// post has encoders report to every store for a while. The one named "old" no longer has the channel, and is the last to speak.
func (r *trio) post(d time.Duration, pending map[string][]Slots) {
	for end := r.now.Mono + d; r.now.Mono < end; r.run(StateEvery) {
		for _, h := range r.hosts {
			for _, name := range [...]string{"new", "old"} {
				if owed, speaks := pending[name]; speaks {
					h.BeginPost(name)
					h.State(r.ch, Stated(name, wire.ProgressReport{Timed: name == "new", Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{owed}, Former: name == "old"}), r.now)
				}
			}
		}
	}
}

func (r *trio) expectStates(want string, slots ...timeline.Slot) {
	r.tb.Helper()
	for _, n := range slots {
		if got := r.stateOf(n); got != want {
			r.tb.Fatalf("slot %d is %s, and should be %s", n, got, want)
		}
	}
}

func TestAFormerEncodersBacklogIsWaitedFor(t *testing.T) {
	r, window := afterAnOutage(t, "new", "old")
	r.post(time.Second, map[string][]Slots{"new": nil})
	r.post(5*time.Second, map[string][]Slots{"new": nil, "old": {{From: 102, To: window + 2}}})
	r.expectStates("open", 102, window-1, window+1)
	r.expectStates("gap", r.ch.SlotAt(r.now.Wall)-3)
	for n := timeline.Slot(102); n < window+2; n++ {
		r.hosts[0].complete(r.ch, n, 1)
	}
	r.post(10*time.Second, map[string][]Slots{"new": nil, "old": nil})
	r.hosts[0].expectMedia(102, window+2)
	r.expectStates("gap", 101, window+2)
}

func TestAFormerEncoderThatHasYetToStartIsWaitedForAsAnAbsentSite(t *testing.T) {
	for _, returns := range []bool{true, false} {
		r, window := afterAnOutage(t, "new", "old")
		r.post(30*time.Second, map[string][]Slots{"new": nil})
		r.expectStates("open", 101, window-1)
		r.expectStates("gap", window+1, r.ch.SlotAt(r.now.Wall)-3)
		if returns {
			r.post(2*time.Second, map[string][]Slots{"new": nil, "old": nil})
		} else {
			r.post(r.cluster.WaitForSite, map[string][]Slots{"new": nil})
		}
		r.expectStates("gap", 101, window-1)
	}
}

func TestAnEncoderThatCrashesWithABacklogIsWaitedForAsAnAbsentSite(t *testing.T) {
	for _, returns := range []bool{true, false} {
		r, window := afterAnOutage(t, "new")
		r.post(time.Second, map[string][]Slots{"new": {{From: 102, To: window + 2}}})
		r.run(30 * time.Second)
		r.expectStates("open", 102, window-1)
		r.expectStates("gap", window+1, r.ch.SlotAt(r.now.Wall)-3)
		if returns {
			r.post(2*time.Second, map[string][]Slots{"new": nil}) // it has lost its disk
		} else {
			r.run(r.cluster.WaitForSite)
		}
		r.expectStates("gap", 102, window-1)
	}
}

func TestAnEncoderThatLostAChannelBeforeTheGateOpenedKeepsItsBacklog(t *testing.T) {
	r, window := afterAnOutage(t, "new", "old")
	r.replan(func(*config.Cluster) { r.ch.Assigned.Former, r.ch.Gate = nil, config.GateAt(outcome.Corrected) })
	r.post(30*time.Second, map[string][]Slots{"new": nil})
	r.expectStates("open", 101, window-1)
	r.post(6*time.Second, map[string][]Slots{"new": nil, "old": {{From: 101, To: 103}}})
	r.hosts[0].complete(r.ch, 101, 1)
	r.hosts[0].complete(r.ch, 102, 1)
	r.post(5*time.Second, map[string][]Slots{"new": nil, "old": nil})
	r.hosts[0].expectMedia(101, 103)
	r.expectStates("gap", 103, window-1)
}

// release records in the plan that the encoder named "old" has nothing from a slot on.
func (r *trio) release(from timeline.Slot) {
	r.replan(func(*config.Cluster) { r.ch.Assigned = r.ch.Assigned.Released(config.Release{Node: "old", From: from}) })
}

func TestAnEncoderThatHasBeenReleasedHoldsUpNoOutput(t *testing.T) {
	r, window := afterAnOutage(t, "new", "old")
	r.release(0)
	r.post(6*time.Second, map[string][]Slots{"new": nil})
	r.expectStates("gap", 101, window-1)
}

func TestAnEncoderThatCrashesWhileItsStoreIsPausedIsWaitedFor(t *testing.T) {
	r, _ := afterAnOutage(t, "old", "new")
	for _, h := range r.hosts {
		h.BeginPost("new")
	}
	r.runOnTime(20*time.Second, nil, nil, nil)
	first := r.ch.SlotAt(r.now.Wall)
	r.now = timeline.Instant{Mono: r.now.Mono + time.Minute, Wall: r.now.Wall.Add(time.Minute)}
	window := r.ch.SlotAt(r.now.Wall) - r.cluster.Window
	for _, h := range r.hosts {
		h.BeginPost("old")
	}
	r.post(30*time.Second, map[string][]Slots{"new": nil})
	r.expectStates("open", first, window-1)
	r.expectStates("gap", window+1, r.ch.SlotAt(r.now.Wall)-3)
	for _, h := range r.hosts {
		h.BeginPost("encoder")
	}
	r.post(2*time.Second, map[string][]Slots{"new": nil})
	r.expectStates("gap", first, window-1)
}

func TestADeadFormerEncoderHoldsUpNoOutput(t *testing.T) {
	r, window := afterAnOutage(t, "new", "old")
	r.release(101) // by its successor's word
	r.post(6*time.Second, map[string][]Slots{"new": nil})
	r.expectStates("gap", 101, window-1)
}

func TestADrainedEncoderThatStartsLateKeepsItsBacklog(t *testing.T) {
	r, _ := afterAnOutage(t, "new", "old")
	for i := range r.cluster.Sites {
		r.cluster.Encoder(outcome.Site(i), "old").Drain = true
	}
	r.release(103)
	r.post(time.Minute, map[string][]Slots{"new": nil})
	r.post(time.Second, map[string][]Slots{"new": nil, "old": {{From: 101, To: 103}}})
	r.expectStates("open", 101, 102)
	r.hosts[0].complete(r.ch, 101, 1)
	r.hosts[0].complete(r.ch, 102, 1)
	r.post(5*time.Second, map[string][]Slots{"new": nil, "old": nil})
	r.hosts[0].expectMedia(101, 103)
	r.expectStates("gap", 103)
}
