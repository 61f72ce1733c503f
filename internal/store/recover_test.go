package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// afterTwoLosses returns a trio in which b and c have lost their disks, and a alone has slots 101 to 109.
func afterTwoLosses(t *testing.T) *trio {
	r := afterOneSlot(t)
	for _, h := range r.hosts[1:] {
		h.saved = Saved{}
		h.mustOpen()
	}
	r.supply(101, 110, 1, r.hosts[0])
	return r
}

func TestARecoveryAsksOnceForSlotsInARow(t *testing.T) {
	r := afterTwoLosses(t)
	r.hosts[1].Recover(r.now)
	r.sent = nil
	r.run(2 * time.Second)
	wants := 0
	for _, item := range r.messagesSent() {
		if _, ok := item.Message.(*wire.Want); ok {
			wants++
		}
	}
	if most := int(2*time.Second/policy.Repeat) + 1; wants == 0 || wants > most {
		t.Errorf("it asked %d times; want at most %d", wants, most)
	}
}

// No encoder sends an ended channel's init segment again, and a packager that restarts asks only the stores for it.
func TestStoresThatRecallASlotFromAPackagerGetItsInitSegmentToo(t *testing.T) {
	r := afterOneSlot(t)
	known := r.hosts[0].channels[r.ch.ID()].tracks[0].Ledger().At(100).Val
	digest := outcome.DigestOf(initSegment)
	row := wire.Append(nil, wire.Topic{ID: r.ch.ID(), Fingerprint: r.ch.Fingerprint()},
		&wire.Row{Row: outcome.Row{From: 100, To: 101, Tracks: []outcome.Choice{{Value: known.Value}}}})
	for _, h := range r.hosts {
		h.saved = Saved{}
		h.mustOpen()
		h.Recover(r.now)
	}
	for range 2 * policy.RecoverAfter / TickEvery {
		for _, h := range r.hosts {
			r.check(h.Receive("p", wire.Seal(wire.Header{}, row), r.now))
		}
		r.run(TickEvery)
	}
	if r.hosts[0].channels[r.ch.ID()].tracks[0].Ledger().At(100) == nil {
		t.Fatal("the slot was not recalled")
	}
	if !slices.Contains(r.initsAsked, digest) {
		t.Error("the packager was not asked for the init segment")
	}
}

// Otherwise it could write the survivor off before that had repeated them.
func TestARecoveringStoreKeepsTheOffersThatItHears(t *testing.T) {
	r := afterTwoLosses(t)
	b := r.hosts[1]
	b.Recover(r.now)
	r.run(policy.RecoverAfter / 2)
	if open := b.channels[r.ch.ID()].tracks[0].Open().At(109); open == nil || !open.Val.Records[0].Offered() {
		t.Errorf("its range is %+v", open)
	}
}

// The old group is gone for good, so nobody is left to membership the new one.
func TestStoresThatRecoverTakeTheMembershipsThatTheFileGivesThem(t *testing.T) {
	r := afterOneSlot(t)
	late, old := r.addLateGroup(), r.hosts
	r.play(101, 145)
	r.hosts = nil
	r.join(late...)
	r.run(5 * time.Second)
	for _, h := range late {
		if !h.Status(r.now).LostState {
			t.Errorf("%s does not ask for `recover`", h.name)
		}
		h.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
		h.Recover(r.now)
	}
	r.run(2 * policy.RecoverAfter)
	unheld := r.firstUnvoted()
	r.expectVoters(unheld, "a2", "b2", "c2")

	// Stand-ins that went on would be a second set of voters.
	r.join(old...)
	r.run(5 * time.Second)
	r.expectVoters(unheld, "a2", "b2", "c2")
	for _, h := range old {
		if role, _ := h.news().voters.RoleAt(160); role == slots.Voter {
			t.Errorf("%s still votes", h.name)
		}
	}
}

// The same, but no encoder tells the new group the source's time. It too holds back for max_source_skew, and no longer.
func TestStoresThatRecoverWithNoInputTakeTheMembershipsThatTheFileGivesThem(t *testing.T) {
	r := afterOneSlot(t)
	late, old := r.addLateGroup(), r.hosts
	r.play(101, 145)
	r.hosts = nil
	r.join(late...)
	r.run(5 * time.Second)
	for _, h := range late {
		if !h.Status(r.now).LostState {
			t.Errorf("%s does not ask for `recover`", h.name)
		}
		h.Recover(r.now)
	}
	r.run(2 * policy.RecoverAfter)
	furthest := r.ch.SlotAt(r.now.Wall.Add(r.cluster.MaxSourceSkew))
	r.expectVoters(furthest-r.ch.Segment.Into(2*policy.RecoverAfter), "c2")
	r.expectVoters(furthest+2, "a2", "b2", "c2")

	// Stand-ins that went on would be a second set of voters.
	r.join(old...)
	r.run(5 * time.Second)
	r.expectVoters(furthest+2, "a2", "b2", "c2")
}

// Site a has two stores, and one is gone for good. The other admits b, but only to its own channels.
func TestAStoreAsksForRecoveryUntilItHasEveryMembershipBack(t *testing.T) {
	r := newTrio(t)
	r.addChannels(7)
	r.cluster.Sites[0].Stores = []config.Store{{Name: "a"}, {Name: "a2"}}
	b := r.hosts[1]
	r.hosts = append(r.hosts, &host{trio: r, name: "a2"})
	for _, h := range r.hosts {
		h.saved = Saved{Batches: [][]byte{Format().Records}}
		h.mustOpen()
	}
	r.run(10 * time.Second)
	r.hosts = r.hosts[:3]
	b.loseDisk()
	r.run(10 * time.Second)
	status := b.Status(r.now)
	if !slices.ContainsFunc(status.Channels, func(ch ChannelStatus) bool { return ch.Voting }) || status.Voting {
		t.Fatalf("it should have some seats and lack others: %+v", status)
	}
	if !status.LostState {
		t.Fatal("it does not ask for `recover`")
	}
	b.Recover(r.now)
	r.run(2 * policy.RecoverAfter)
	if status = b.Status(r.now); status.LostState || !status.Voting {
		t.Fatalf("after `recover` it says %+v", status)
	}
}

// Stores a and b are gone for good, so c alone is left to membership a's successor.
func TestASuccessorThatNoTwoMembersCanMembershipAsksForRecovery(t *testing.T) {
	r := afterOneSlot(t)
	a2 := r.moveFirstSite(104)
	r.hosts = r.hosts[2:]
	r.join(a2)
	r.run(policy.StuckFor / 2)
	if a2.Status(r.now).LostState {
		t.Fatal("it asks for `recover` at once")
	}
	r.run(policy.StuckFor)
	if !a2.Status(r.now).LostState {
		t.Fatal("it does not ask for `recover`")
	}
	a2.Recover(r.now)
	r.run(2 * policy.RecoverAfter)
	n := r.firstUnvoted()
	r.play(n, n+3)
}

// Only c knows slot 101 once a and b have lost their disks, and it is away until they have recovered.
func TestARecoveryDecidesNothingAgainThatAStoreOutOfReachKnows(t *testing.T) {
	r := afterOneSlot(t)
	r.play(101, 102)
	c := r.hosts[2]
	r.hosts = r.hosts[:2]
	for _, h := range r.hosts {
		h.loseDisk()
		h.Recover(r.now)
	}
	r.run(config.DefaultWaitForSite + time.Minute)
	was, is := c.channels[r.ch.ID()].tracks[0].Ledger().At(101), r.hosts[0].channels[r.ch.ID()].tracks[0].Ledger().At(101)
	if is != nil && is.Val.Value != was.Val.Value {
		t.Error("slot 101 has two outcomes")
	}
}

// Store b is gone, and a loses its disk just before a2 takes over. Its last slots then have only c to vote on them.
func TestARetiredStoreWhoseLastSlotsLackAVoterAsksForRecovery(t *testing.T) {
	r := afterOneSlot(t)
	a, c, a2 := r.hosts[0], r.hosts[2], r.moveFirstSite(110)
	r.join(a2)
	r.play(101, 109)
	r.run(r.ch.Start(110).Sub(r.now.Wall) - policy.Repeat)
	r.expectVoters(110, "a2", "b", "c")
	r.hosts = []*host{c, a2}
	r.supply(109, 110, 1, c)
	r.supply(110, 115, 1, c, a2)
	a.saved = Saved{}
	r.join(a)
	if r.run(2 * policy.StuckFor); !a.Status(r.now).LostState {
		t.Fatal("it does not ask for `recover`")
	}
	for _, without := range [][]string{nil, {"b"}} {
		a.Recover(r.now, without...)
		r.run(config.DefaultWaitForSite + time.Minute)
		open, status := c.channels[r.ch.ID()].tracks[0].Ledger().At(109) == nil, a.Status(r.now)
		if held := without == nil; open != held || status.AwaitsWitness != held || status.LostState {
			t.Fatalf("after `recover` without %v, slot 109 is open: %t, and it says %+v", without, open, status)
		}
	}
}
