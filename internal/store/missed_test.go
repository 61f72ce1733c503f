package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/store/policy"
)

// afterOnlyOneRan returns a trio whose encoders differ, and in which one site has been alone and has offered slots 101 to 103.
func afterOnlyOneRan(t *testing.T, site int) *trio {
	r := newTrio(t)
	r.deliver(100, "a", "b", "c")
	r.run(time.Second)
	r.hosts[0].channelList[0].tracks[0].Differs = true // a sender learns that only from a later status
	all := r.hosts
	r.hosts = all[site : site+1]
	r.supply(101, 104, 1, r.hosts...)
	r.run(time.Second)
	r.hosts = all
	all[site].losing = true // until the others have met, and so agree on which of them fetches
	r.run(policy.Suspect / 2)
	all[site].losing = false
	return r
}

func TestASmallSlotOfAPauseCostsOneFetchAndNoBallot(t *testing.T) {
	r := afterOnlyOneRan(t, 1)
	r.run(policy.Repeat)
	a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
	b.expectMedia(101, 104)
	if fetches := slices.Concat(a.fetchedSlots(), c.fetchedSlots()); len(fetches) != 3 || b.counters.Ballots > 0 {
		t.Errorf("they fetched %v, and held %d ballots", fetches, b.counters.Ballots)
	}
}

// The first site fetches and offers the last one's slots. By the order of sites, the second would then be its receiver.
func TestASlotOfAPauseIsNotFetchedAgainWhileItsSecondVoteIsAwaited(t *testing.T) {
	r := afterOnlyOneRan(t, 2)
	a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
	a.stalled, b.fetched = true, nil
	r.run(policy.Repeat)
	c.hung = true
	for _, f := range a.fetched {
		a.finishFetch(f)
	}
	if r.run(policy.Suspect / 2); len(a.fetched) != 3 || len(b.fetched) > 0 {
		t.Errorf("a fetched %v, and b %v", a.fetchedSlots(), b.fetchedSlots())
	}
	c.hung = false
	c.Synced(r.now)
	r.run(TickEvery)
	b.expectMedia(101, 104)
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
