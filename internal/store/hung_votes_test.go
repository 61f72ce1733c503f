package store

import (
	"testing"
	"time"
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
