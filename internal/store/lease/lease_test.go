package lease

import (
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/slots/slotstest"
)

const first = slotstest.First

func ask(ch *Channel, abstainsUntil timeline.Slot) wire.Answer {
	return ch.Testify(wire.Answer{Question: wire.Question{Next: first, Lease: true}}, abstainsUntil)
}

func TestALeaseHoldsBackVotesFromItsSlotOnUntilItEnds(t *testing.T) {
	r := slotstest.New(t)
	ch := New(r.Channel)
	given := ask(ch, 0).Leases[0]
	if given <= 0 || ch.LeasedFor(first) != given || ch.LeasedFor(first+9) < given || ch.LeasedFor(first-1) > 0 {
		t.Fatalf("it gave a lease of %v, and holds the slot for %v", given, ch.LeasedFor(first))
	}
	r.Run(given)
	if ch.LeasedFor(first) > 0 {
		t.Error("the lease outlasts its time")
	}
}

func TestASlotThatIsOpenIsNotLeased(t *testing.T) {
	r := slotstest.New(t)
	r.Track.RangeOf(first)
	if leases := ask(New(r.Channel), 0).Leases; leases[0] != 0 || leases[1] == 0 {
		t.Errorf("the leases are %v", leases)
	}
}

func TestAnAnswerCountsVotesAndHeldSlots(t *testing.T) {
	r := slotstest.New(t)
	ch := New(r.Channel)
	r.Track.NoteVoted(first + 2)
	voted, held := ask(ch, 0).Clear[0], ask(ch, first+5).Clear[0]
	if voted != first+2 || held != first+5 {
		t.Errorf("it is clear from %d, and with slots held from %d", voted, held)
	}
}

func TestAStoreThatHasJustStartedAssumesALease(t *testing.T) {
	r := slotstest.New(t)
	r.Clock.StartedAt = r.Clock.Now.Mono
	if New(r.Channel).LeasedFor(first) <= 0 {
		t.Error("it may vote at once")
	}
}
