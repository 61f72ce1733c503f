package store

import (
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
)

func TestAPackagerIsToldTheNewestMarkBehindTheLiveWindow(t *testing.T) {
	r := filled(t, 3)
	for _, below := range []timeline.Slot{110, 130, filledTo - 2} {
		r.archive("north", below, 1)
	}
	p := &health.Peer{Present: true}
	r.hosts[0].news().hearWant(p, &wire.Want{Newest: true})
	var told []timeline.Slot
	for _, body := range p.Next.Take() {
		_, items, err := wire.Open(wire.Seal(wire.Header{}, body))
		r.check(err)
		for _, item := range items {
			if m, ok := item.Message.(*wire.Waypoint); ok {
				told = append(told, m.Below)
			}
		}
	}
	if len(told) != 1 || told[0] != 130 {
		t.Errorf("it was told of %v", told)
	}
}
