package membership

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
	"lockstep/internal/store/lease"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/slots/slotstest"
	"lockstep/internal/store/supply"
)

// newMember returns store a's part in a channel that edition 7 created.
func newMember(t *testing.T, memory voterset.Memory) (*slotstest.Rig, *Channel) {
	r := slotstest.New(t)
	r.Cfg.Creation = config.Creation{Edition: 7, Voters: config.VoterSet{"a", "b", "c"}}
	self := &Self{Memory: memory}
	self.Start("a", new(witness.History), 1)
	ch := New(supply.New(r.Channel, new(supply.Shared)), lease.New(r.Channel), self)
	ch.Agreed = true
	if do := ch.Follow(false); do != (Actions{Save: true, Reopen: true}) {
		t.Fatalf("a new channel asks for %+v", do)
	}
	return r, ch
}

func TestAFirstVoterVotesOnlyIfItWouldRememberHavingVoted(t *testing.T) {
	for memory, want := range map[voterset.Memory]slots.Role{0: slots.Voter, voterset.After(6): slots.Voter, voterset.After(7): slots.Learner, voterset.Lost: slots.Learner} {
		r, ch := newMember(t, memory)
		ch.PursueReconfiguration()
		role, _ := ch.RoleAt(slotstest.First)
		if told := r.Told(r.B); role != want || (len(told) > 0) != (want == slots.Learner) {
			t.Errorf("with the memory %d its role is %d, and it says %v", memory, role, told)
		}
	}
}

func TestEachPromiseAndTheSuccessorAreSaved(t *testing.T) {
	r, ch := newMember(t, 0)
	first := ch.VoterSets().Last()
	var leader voterset.Record
	leader.Prepare(r.B.Site, 110, voterset.Reach{})
	do := ch.Hear(r.B, &wire.Proposal{VoterSet: first.Number, Record: leader})
	if !do.Save || ch.ClosedFrom() != 110 {
		t.Fatalf("after a peer's ballot it asks for %+v, and is closed from %d", do, ch.ClosedFrom())
	}

	r.Run(5 * time.Second)
	if do = ch.PursueReconfiguration(); do.Save {
		t.Fatal("it outbids a ballot whose leader has yet to get its promise")
	}
	r.Sync()
	r.Run(5 * time.Second)
	do = ch.PursueReconfiguration()
	if !do.Save || ch.reconfiguration.Promised <= leader.Promised {
		t.Fatalf("once that has stalled it asks for %+v, and has promised %d", do, ch.reconfiguration.Promised)
	}
	r.Sync()
	r.Run(5 * time.Second)
	if do = ch.PursueReconfiguration(); do.Save {
		t.Fatal("it outbids its own ballot of the second round")
	}

	end := voterset.Set{Number: first.Number + 1, From: 110}
	do = ch.Hear(r.C, &wire.VoterSets{Chain: voterset.Chain{first, end}})
	if do != (Actions{Save: true, Reopen: true, EndedEarly: true}) || ch.End() != 110 {
		t.Errorf("after an end that it had not planned it asks for %+v, and ends at %d", do, ch.End())
	}
	if ch.LearnEnd(120).Halt == "" {
		t.Error("it takes a second end")
	}
}

func TestAStoreVouchesForItsPlansEndOnlyWhileItHasNotSealed(t *testing.T) {
	expect := func(ch *Channel, want voterset.Ending) {
		t.Helper()
		if ch.Ending() != want {
			t.Errorf("it says %+v, not %+v", ch.Ending(), want)
		}
	}
	_, forgetful := newMember(t, voterset.Lost)
	expect(forgetful, voterset.Ending{})

	r, ch := newMember(t, 0)
	expect(ch, voterset.Ending{NotBefore: config.Forever, Voters: [...]uint64{config.NameID("a"), config.NameID("b"), config.NameID("c")}})
	var leader voterset.Record
	leader.Prepare(r.B.Site, 110, voterset.Reach{})
	ch.Hear(r.B, &wire.Proposal{VoterSet: ch.VoterSets().Last().Number, Record: leader})
	expect(ch, voterset.Ending{})
	ch.LearnEnd(110)
	expect(ch, voterset.Ending{Decided: 110})
}
