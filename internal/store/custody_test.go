package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

func (h *host) expectCustody(n timeline.Slot, want wire.Custody) {
	h.tb.Helper()
	if got := h.CustodyOf(Ref{Channel: h.ch, Slot: n}, n+1); got != want {
		h.tb.Errorf("the custody of slot %d is %d; expected %d", n, got, want)
	}
}

func TestACopyIsCalledSavedOnlyOnceItsSlotIsDecided(t *testing.T) {
	r := afterOneSlot(t)
	a, all := r.hosts[0], r.hosts
	r.cutLinks([2]string{"a", "b"}, [2]string{"a", "c"})
	r.supply(101, 102, 1, a)
	r.run(200 * time.Millisecond)
	a.expectCustody(99, wire.Unneeded)
	a.expectCustody(100, wire.Saved)
	a.expectCustody(101, wire.Received)
	if both := a.CustodyOf(Ref{Channel: r.ch, Slot: 100}, 102); both != wire.Received {
		t.Errorf("that of both is %v", both)
	}
	r.cut, r.hosts = nil, all
	r.run(5 * time.Second)
	a.expectCustody(101, wire.Saved)
}

func TestALateCopyIsCalledSavedOnlyWhileASecondSiteHasIt(t *testing.T) {
	r := withGaps(t)
	a := r.hosts[0]
	a.expectCustody(105, wire.Lacked)
	a.sendLate(105, "late")
	a.expectCustody(105, wire.Received)
	r.feed(time.Second)
	a.expectCustody(105, wire.Saved)
	r.hosts = r.hosts[:1]
	r.feed(policy.PresumedDown + time.Second)
	a.expectCustody(105, wire.Received)
}

func TestAnEncoderIsToldOfALongBacklogWithNoPageRead(t *testing.T) {
	r, a, _ := withBacklogOnDisk(t, outcome.Newest)
	a.book.ReadLedger = func(Excerpt) []byte { panic("a page is read") }
	var reply wire.Reply
	a.AnswerKept(r.ch, [][]wire.Pending{{{From: 100, To: backlogEnd + 1}}}, &reply)
	if !slices.Equal(reply.Safe[0], []wire.Pending{{From: 100, To: 101}}) || !slices.Equal(reply.Lacked[0], []wire.Pending{{From: backlogEnd, To: backlogEnd + 1}}) {
		t.Errorf("it calls %v safe, and lacks %v", reply.Safe, reply.Lacked)
	}
}
