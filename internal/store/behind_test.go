package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// Site a sends every slot. No encoder's copy of slot 101 gets to its store.
func TestOnlyTheStoreThatASlotWaitsForIsBehind(t *testing.T) {
	r := afterOneSlot(t)
	r.deliver(101)
	const waited = 600 * time.Millisecond
	r.run(waited)
	for _, h := range r.hosts {
		h.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{{{From: 101, To: 103}}}}, r.now)
	}
	r.run(2 * policy.Heartbeat)
	a, b := r.hosts[0], r.hosts[1]
	if a.Behind(r.now) != waited || b.Behind(r.now) != 0 || b.peers.Named("a").Behind != waited {
		t.Errorf("a is behind by %v, b by %v, and b has heard %v of a", a.Behind(r.now), b.Behind(r.now), b.peers.Named("a").Behind)
	}
	if r.run(policy.BehindMemory); a.Behind(r.now) != 0 {
		t.Errorf("a is still behind by %v", a.Behind(r.now))
	}
}

func TestAStoreThatStallsIsBehindByItsStall(t *testing.T) {
	r := afterOneSlot(t)
	all, stalled := r.hosts, r.hosts[0]
	const stall = 400 * time.Millisecond
	r.hosts = all[1:]
	r.run(stall)
	r.hosts = all
	r.run(time.Second)
	if stalled.Behind(r.now) != stall || all[1].Behind(r.now) != 0 {
		t.Errorf("it is behind by %v, and its peer by %v", stalled.Behind(r.now), all[1].Behind(r.now))
	}
}

func TestAQueueOnTheLinksPutsNoStoreBehind(t *testing.T) {
	r := afterOneSlot(t)
	a := r.hosts[0]
	for end := r.now.Mono + 2*time.Second; r.now.Mono < end; {
		r.now = timeline.Instant{Mono: r.now.Mono + TickEvery, Wall: r.now.Wall.Add(TickEvery)}
		for _, h := range r.hosts {
			h.Tick(r.now)
		}
		for ; len(r.queue) > 20; r.queue = r.queue[1:] {
			r.queue[0]()
		}
	}
	if queue := a.peers.Named("b").InboundQueue(); queue < policy.Quiet || a.Behind(r.now) != 0 {
		t.Errorf("with a queue of %v on its link, it is behind by %v", queue, a.Behind(r.now))
	}
	if a.Waited(time.Second, r.now); a.Behind(r.now) != time.Second {
		t.Errorf("after a wait in its host, it is behind by %v", a.Behind(r.now))
	}
}
