package store

import (
	"testing"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
)

func TestAnOverloadedStoreGivesEachPackagerThatHasJustStartedItsWindow(t *testing.T) {
	r := filled(t, 3)
	ch := r.hosts[0].news()
	ch.Clock.Saturated = true
	now := ch.Clock.Now
	now.Mono++
	ch.Clock.Advance(now)
	ch.Clock.Tick()
	getsRows := func(p *health.Peer, boot uint64) (got bool) {
		ch.hearPackager(p, &wire.Question{Boot: boot})
		ch.hearPackager(p, &wire.Want{Newest: true})
		for _, body := range p.Next.Take() {
			_, items, err := wire.Open(wire.Seal(wire.Header{}, body))
			r.check(err)
			for _, item := range items {
				_, isRow := item.Message.(*wire.Row)
				got = got || isRow
			}
		}
		return got
	}
	north, south := &health.Peer{Present: true}, &health.Peer{Present: true}
	if !getsRows(north, 1) || !getsRows(south, 1) {
		t.Error("one region's request shut out the other's")
	}
	if getsRows(north, 1) || getsRows(south, 1) {
		t.Error("a repeated request was answered at once")
	}
	if !getsRows(south, 2) {
		t.Error("a packager that had restarted got no window")
	}
}
