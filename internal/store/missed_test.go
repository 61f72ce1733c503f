package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/store/policy"
)

// afterOnlyBRan returns a trio whose encoders differ, and in which b, the receiver, has been alone and has offered slots 101 to 103.
func afterOnlyBRan(t *testing.T) *trio {
	r := newTrio(t)
	r.deliver(100, "a", "b", "c")
	r.run(time.Second)
	r.hosts[0].channelList[0].tracks[0].Differs = true // a sender learns that only from a later status
	all := r.hosts
	r.hosts = all[1:2]
	r.supply(101, 104, 1, r.hosts...)
	r.run(time.Second)
	r.hosts = all
	all[1].losing = true // until the others have met, and so agree on which of them fetches
	r.run(policy.Suspect / 2)
	all[1].losing = false
	return r
}

func TestASmallSlotOfAPauseCostsOneFetchAndNoBallot(t *testing.T) {
	r := afterOnlyBRan(t)
	r.run(policy.Repeat)
	a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
	b.expectMedia(101, 104)
	if fetches := slices.Concat(a.fetchedSlots(), c.fetchedSlots()); len(fetches) != 3 || b.counters.Ballots > 0 {
		t.Errorf("they fetched %v, and held %d ballots", fetches, b.counters.Ballots)
	}
}

func TestAStoreWithNoPeerLeavesItsOffersAlone(t *testing.T) {
	r := newTrio(t)
	r.addChannels(1)
	for _, h := range r.hosts {
		h.Reconfigure(r.cluster, r.now)
		h.putInits()
	}
	r.deliver(100)
	a := r.hosts[0]
	r.hosts = r.hosts[:1]
	a.complete(r.cluster.Channels[1], 100, 1)
	r.run(time.Minute)
	offered, steps := a.channelList[1].tracks[0], 0
	for range policy.IdleRecheck / TickEvery {
		before := offered.Open().At(100).Val.DueAt
		r.run(TickEvery)
		if offered.Open().At(100).Val.DueAt != before {
			steps++
		}
	}
	if steps > 1 {
		t.Errorf("it stepped the slot %d times in %v", steps, policy.IdleRecheck)
	}
}

func TestEncodersThatStallTogetherAreAllWaitedFor(t *testing.T) {
	r := waitingAfterOneSlot(t)
	for _, h := range r.hosts {
		h.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{{{From: 101, To: 102}}}}, r.now)
	}
	r.run(9 * time.Second)
	ref := Ref{Channel: r.ch, Slot: 101}
	for _, h := range r.hosts[:2] {
		_, err := h.Begin(ref, r.now)
		r.check(err)
		h.Short(ref, r.now)
	}
	c := r.hosts[2]
	c.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{{{From: 101, To: 106}}}}, r.now)
	r.run(time.Second / 2)
	c.complete(r.ch, 101, 1)
	r.run(time.Second)
	c.expectMedia(101, 102)
}
