package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/outcome"
)

func TestAStoreWhoseWriteHangsLendsItsOnlyCopy(t *testing.T) {
	for where, take := range map[string]func(*host){
		"in memory":         func(b *host) { b.sendToFullStore(102, "only copy") },
		"on its media disk": func(b *host) { b.complete(b.ch, 102, 1) },
	} {
		r := afterOneSlot(t)
		b := r.hosts[1]
		r.deliver(101)
		b.hung = true
		r.deliver(101, "same", "same", "same")
		r.run(2 * TickEvery)
		r.sent = nil
		r.deliver(102)
		take(b)
		r.feed(12 * time.Second)
		if r.stateOf(101) != "media" || r.stateOf(102) != "media" || r.stateOf(103) != "gap" {
			t.Errorf("a slot that all have is %s, one that it has %s is %s, and one that none has is %s", r.stateOf(101), where, r.stateOf(102), r.stateOf(103))
		}
		r.expectNothingBinding()

		b.hung = false
		b.Synced(r.now)
		r.hosts = r.hosts[:2]
		r.supply(111, 114, 1, r.hosts...)
		if r.run(time.Second); r.stateOf(113) != "media" {
			t.Errorf("once the write has landed, a slot that needs its vote is %s", r.stateOf(113))
		}
	}
}

func TestAStoreWhoseWriteHangsIsSilentWithNothingToLend(t *testing.T) {
	r := afterOneSlot(t)
	b := r.hosts[1]
	b.hung = true
	r.deliver(101, "same", "same", "same")
	r.feed(4 * time.Second)
	r.sent = nil
	for range 3 {
		b.AnnounceInit(r.ch, 0, initSegment, r.now)
		r.feed(2 * time.Second)
	}
	if len(r.sent) > 0 {
		t.Errorf("it sent a peer %d envelopes, with %d messages", len(r.sent), len(r.messagesSent()))
	}
}

func TestAStoreWhoseWriteHangsLendsACopyWithANewInitSegment(t *testing.T) {
	r := afterOneSlot(t)
	b, ref := r.hosts[1], Ref{Channel: r.ch, Slot: 103}
	b.hung = true
	r.deliver(101, "same", "same", "same")
	r.deliver(102, "same", "same", "same")
	r.deliver(103)
	init := append(slices.Clone(initSegment), "\x00\x00\x00\x08free"...)
	r.check(b.PutInit(r.ch, 0, init, r.now))
	r.check(b.Lend(ref, Loan{Value: outcome.Of([]byte("only copy")), Body: []byte("only copy")}, init, r.now))
	if r.feed(12 * time.Second); r.stateOf(103) != "media" {
		t.Errorf("the slot is %s", r.stateOf(103))
	}
}
