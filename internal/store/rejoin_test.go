package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
)

// Only b has the last slots before its return. With a backlog its repeats are 8 s apart, and the pair would give them up sooner.
func TestAReturningStoreThatHasAskedTellsItsOfferOnceAPeerLacksTheSlot(t *testing.T) {
	r := afterOneSlot(t)
	b := r.hosts[1]
	r.cut = map[[2]string]bool{{"a", "b"}: true, {"b", "a"}: true, {"c", "b"}: true, {"b", "c"}: true}
	r.supply(101, 110, 1, r.hosts...)
	r.supply(110, 111, 1, b)
	r.cut = nil
	ch, a := b.channels[r.ch.ID()], b.peers.Named("a")
	for i := 0; !a.Live() || ch.lead().Open().At(110).Val.ToldAt[a.Site] < a.LiveSince; i++ {
		if r.run(TickEvery); time.Duration(i)*TickEvery > time.Second {
			t.Fatal("b has not asked")
		}
	}
	offers := func() (count int) {
		for _, item := range r.messagesSent() {
			if part, ok := item.Message.(*wire.Part); ok && part.From == 110 && part.Record.Offered() {
				count++
			}
		}
		return count
	}
	r.sent = nil
	ch.lead().hearPart(a, &wire.Part{From: 110, To: 111, VoterSet: ch.MembershipAt(110).VoterSet, Record: paxos.Record{Stage: paxos.NoCopy}})
	if r.run(2 * TickEvery); offers() == 0 {
		t.Error("b keeps its offer to itself")
	}
}

func TestAReturningStoreAnnouncesOnlyTheNewestOfWhatItMissed(t *testing.T) {
	r := afterOneSlot(t)
	r.cut = map[[2]string]bool{{"a", "b"}: true, {"b", "a"}: true, {"a", "c"}: true, {"c", "a"}: true}
	r.supply(101, 111, 1, r.hosts...)
	r.cut, r.listed = nil, nil
	r.check(r.hosts[0].Receive("p", wire.Seal(wire.Header{}, nil), r.now))
	r.run(time.Second)
	if r.stateOf(101) == "open" || !slices.Contains(r.listed, 110) || slices.Min(r.listed) < 109 {
		t.Errorf("slot 101 is %s, and it has announced %v", r.stateOf(101), r.listed)
	}
}
