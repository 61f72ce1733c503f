package store

import (
	"slices"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// A store may claim a hole exactly when no window above the edge is whole, as far as one comb of
// slots can show. Gaps far ahead are what a source leaves when it jumps forward and back.
func TestGapsFarAheadHideAHoleOnlyIfTheyFillAWindow(t *testing.T) {
	const next = 101
	for from := timeline.Slot(next + 1); from < next+20; from++ {
		for length := timeline.Slot(1); length < 9; length++ {
			r := afterOneSlot(t)
			b, window := r.hosts[1], r.cluster.Window
			ch := b.channels[r.ch.ID()]
			ch.tracks[0].learn(from, from+length, outcome.Choice{})
			ch.voters.Answer(b.peers.Named("a"), wire.Question{Next: next})
			r.sent = nil
			r.run(TickEvery)
			items := r.messagesSent()
			a := items[slices.IndexFunc(items, func(item wire.Item) bool { _, ok := item.Message.(*wire.Answer); return ok })].Message.(*wire.Answer)
			if (a.Holes == 1) != (length < window) {
				t.Fatalf("with %d gaps from slot %d it answers %+v", length, from, a)
			}
			for n := from; n < from+length && a.Holes == 1; n++ {
				if (n-next+a.Shift)%window == 0 {
					t.Fatalf("it claims to have left out slot %d: %+v", n, a)
				}
			}
		}
	}
}
