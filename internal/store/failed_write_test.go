package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
)

// failVotes has b vote on slot 101 in a write that fails.
func failVotes(t *testing.T) (r *trio, b *host) {
	r = afterOneSlot(t)
	b = r.hosts[1]
	r.deliver(101)
	onDisk := slices.Clone(b.saved.Batches)
	b.hung = true
	r.deliver(101, "same", "same", "same")
	r.run(2 * TickEvery)
	b.WriteFailed(r.now)
	b.saved.Batches, b.hung, r.sent = onDisk, false, nil
	return r, b
}

func TestAStoreWhoseWriteHasFailedLendsAndSaysNothingThatBindsIt(t *testing.T) {
	r, b := failVotes(t)
	written, released, fetched := len(b.saved.Batches), len(b.released), len(b.fetched)
	r.deliver(102)
	b.sendToFullStore(102, "only copy")
	r.feed(12 * time.Second)
	if r.stateOf(102) != "media" || r.stateOf(103) != "gap" {
		t.Fatalf("the slot that it lent is %s, and one that nobody has is %s", r.stateOf(102), r.stateOf(103))
	}
	b.sendToFullStore(103, "late")
	r.feed(15 * time.Second)
	b.expectLate(103, "late")
	if len(b.saved.Batches) != written || len(b.released) != released || len(b.fetched) != fetched {
		t.Error("it has gone on using its disk")
	}
	r.expectNothingBinding()
}

// expectNothingBinding checks that b has sent only what a loan needs.
func (r *trio) expectNothingBinding() {
	for _, item := range r.messagesSent() {
		binds := true
		switch m := item.Message.(type) {
		case *wire.Part:
			binds = m.Record != paxos.Record{}
		case *wire.Init, *wire.WantInit, *wire.Evidence:
			binds = false
		}
		if binds {
			r.tb.Fatalf("it has sent %#v", item.Message)
		}
	}
}

func TestLoansOutlastTheReopeningOfTheVotesLog(t *testing.T) {
	r, b := failVotes(t)
	r.deliver(102)
	b.sendToFullStore(102, "only copy")
	failed := b.Store
	b.mustOpen()
	b.InheritLoans(failed, r.now)
	_, kept := b.Lent(Ref{Channel: r.ch, Slot: 102}, outcome.DigestOf([]byte("only copy")))
	r.feed(10 * time.Second)
	if !kept || r.stateOf(102) != "media" || !b.Status(r.now).Voting {
		t.Errorf("the slot is %s, and the store says %q", r.stateOf(102), b.Status(r.now).Reason)
	}
}

func TestAStoresStatusCountsEachChannelsUnarchivedLateCopies(t *testing.T) {
	r := afterOneSlot(t)
	r.feed(12 * time.Second)
	r.hosts[0].sendLate(101, "late")
	r.feed(15 * time.Second)
	if counts := r.hosts[0].Status(r.now).LateCopies; counts[r.ch.Name] != 1 {
		t.Errorf("it says %v", counts)
	}
}

func TestAnOutsideEncodersCopiesOutlastALongShortageOfRoom(t *testing.T) {
	for _, votesFail := range []bool{false, true} {
		r := afterOneSlot(t)
		r.ch.External = true
		for n := timeline.Slot(101); n < 121; n++ {
			for _, h := range r.hosts {
				h.fill(wire.Shut)
				if votesFail && n == 101 {
					h.WriteFailed(r.now)
				}
			}
			r.deliver(n)
			for _, h := range r.hosts {
				h.sendToFullStore(n, "sent once, to "+h.name)
			}
		}
		for _, h := range r.hosts {
			if votesFail {
				failed := h.Store
				h.mustOpen()
				h.InheritLoans(failed, r.now)
			}
			h.fill(wire.Roomy)
			r.feed(300 * time.Millisecond)
		}
		r.feed(20 * time.Second)
		for n := timeline.Slot(101); n < 121; n++ {
			if r.stateOf(n) != "media" {
				t.Errorf("votes fail too: %t; slot %d is %s", votesFail, n, r.stateOf(n))
			}
		}
	}
}

func TestALoanOutlastsTheReopeningThoughTheSourceHasJumpedMeanwhile(t *testing.T) {
	r, b := failVotes(t)
	r.deliver(102)
	b.State(r.ch, ProgressReport{Now: r.ch.Segment.Times(111)}, r.now)
	b.sendToFullStore(110, "only copy")
	failed := b.Store
	b.mustOpen()
	b.InheritLoans(failed, r.now)
	_, kept := b.Lent(Ref{Channel: r.ch, Slot: 110}, outcome.DigestOf([]byte("only copy")))
	if !kept {
		t.Error("the loan is lost")
	}
}
