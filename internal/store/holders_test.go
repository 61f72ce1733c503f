package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// Sites a and b hold slot 100. Site a's entry names c in place of b, as it does once c has held the
// bytes and forgotten them, and c's entry counts on a and b.
func TestAStoreThatLostStateTakesNoPeersWordForTheOtherHolder(t *testing.T) {
	for _, how := range []string{"empty disk", "restart during the refill", "archived", "old disk"} {
		t.Run(how, func(t *testing.T) {
			r := newTrio(t)
			a, b := r.hosts[0], r.hosts[1]
			entryAt := func(h *host) *slots.Entry { return &h.channels[r.ch.ID()].tracks[0].Ledger().At(100).Val }
			r.supply(100, 101, 1, a, b)
			r.run(5 * TickEvery)
			r.supply(101, 103, 1, r.hosts...)
			r.run(time.Second)
			entryAt(a).Holders = 0b101

			if how == "old disk" {
				*entryAt(b) = slots.Entry{Choice: entryAt(a).Choice, File: entryAt(b).File}
				b.forget(b.history.Now, "a test")
			} else {
				b.saved = Saved{}
				b.mustOpen()
			}
			switch how {
			case "restart during the refill":
				b.stalled = true
				r.run(policy.MaxLease + time.Second)
				b.stalled = false
				b.mustOpen()
			case "archived":
				b.channels[r.ch.ID()].hearRegion("north", archivedTo(102, 1))
			}
			if r.run(policy.MaxLease + time.Second); !entryAt(b).Held() {
				t.Fatalf("only site a holds the segment; b has %+v", entryAt(b))
			}
		})
	}
}

func TestOnlyAStoreThatLostStateFetchesWhatBothPeersHoldAndOnlyOnce(t *testing.T) {
	r := newTrio(t)
	c := r.hosts[2]
	r.supply(100, 105, 1, r.hosts[:2]...)
	restart := func(want int) {
		t.Helper()
		c.fetched = nil
		c.mustOpen()
		if r.run(policy.MaxLease + time.Second); len(c.fetched) != want || c.Status(r.now).Channels[0].Unrepaired > 0 {
			t.Fatalf("it fetched %v, and has %d to repair", c.fetchedSlots(), c.Status(r.now).Channels[0].Unrepaired)
		}
	}
	restart(0)
	c.saved = Saved{}
	restart(5)
	n := r.ch.SlotAt(r.now.Wall) + 1
	r.supply(n, n+5, 1, r.hosts[:2]...)
	r.run(TickEvery * 3) // it may fetch a slot that is still open, to vote on it
	restart(0)
}

func TestWhichOutcomesAStoreCountsItselfAHolderOf(t *testing.T) {
	r := newTrio(t)
	c := r.hosts[2]
	c.stalled = true
	track := func() *track { return c.channels[r.ch.ID()].tracks[0] }
	named := func(n timeline.Slot) bool { return track().Ledger().At(n).Val.Holders.Has(c.site) }
	elsewhere := outcome.Choice{Value: outcome.Of([]byte("x")), Holders: 0b011}
	r.supply(100, 101, 1, r.hosts[:2]...)
	r.run(time.Second)
	if track().ch.mayHaveForgotten(200) || named(100) {
		t.Fatal("a store that never forgot counts itself in")
	}

	c.forget(c.history.Now, "a test")
	r.run(policy.MaxLease)
	if c.mustOpen(); !named(100) {
		t.Fatal("a restart undid it")
	}
	track().ch.applyVoters(track().ch.voters.LoseState())
	next := track().ch.voters.VoterSets().Last()
	next.Number, next.From, next.Members[c.site].Token = next.Number+1, 350, track().ch.voters.Token()
	track().ch.hearStore(c.peers.Named("a"), &wire.VoterSets{Chain: voterset.Chain{next}})
	track().learn(349, 350, elsewhere)
	track().learn(350, 351, elsewhere)
	if !named(349) || named(350) {
		t.Fatalf("below its votes: %t; from there on: %t", named(349), named(350))
	}
}

func TestAStoreThatForgetsRestoresArchivedSegmentsWhileTheirHolderIsAway(t *testing.T) {
	r := newTrio(t)
	c := r.hosts[2]
	r.supply(100, 101, 1, r.hosts[:2]...)
	r.run(time.Second)
	ch := c.channels[r.ch.ID()]
	ch.hearRegion("north", archivedTo(101, 1))
	r.hosts = r.hosts[1:]
	r.run(policy.PresumedDown + time.Second)
	c.forget(c.history.Now, "a test")
	if r.run(time.Second); !ch.tracks[0].Ledger().At(100).Val.Held() {
		t.Fatal("it counts itself a holder, and has not fetched the segment")
	}
}

func TestOnlyOtherBytesHaltAChannel(t *testing.T) {
	r := newTrio(t)
	tr := r.hosts[0].channels[r.ch.ID()].tracks[0]
	for _, c := range []struct {
		bytes         string
		paused, halts bool
	}{{"x", false, false}, {"x", true, false}, {"y", false, true}} {
		if tr.learn(100, 101, outcome.Choice{Value: outcome.Of([]byte(c.bytes)), Marks: outcome.Paused.If(c.paused)}); tr.ch.Active() == c.halts {
			t.Fatalf("after %+v, the channel is halted for %q", c, tr.ch.Halted)
		}
	}
}
