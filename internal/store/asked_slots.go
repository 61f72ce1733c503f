package store

import (
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// AnswerAsks adds to a reply what became of slots that an encoder has input for. The encoder forgets the input of those that
// have aired, so an old slot of which this store no longer knows counts as lost.
func (s *Store) AnswerAsks(cfg *config.Channel, asks []wire.Pending, reply *wire.Reply) {
	if len(asks) == 0 {
		return
	}
	ch, err := s.channelOf(cfg)
	if err != nil {
		return
	}
	asked := wire.SetOf(asks)
	for _, t := range ch.tracks {
		decided := asked.Intersect(span.Range(0, t.ch.LowWatermark.Below))
		lost := decided.Intersect(span.Range(0, t.GapsKnownFrom()))
		for from, to := range asked.Ranges() {
			var entered span.Set[timeline.Slot]
			for _, e := range t.Ledger().Within(from, to) {
				entered = entered.Union(span.Range(max(e.From, from), min(e.To, to)))
			}
			decided, lost = decided.Union(entered), lost.Union(t.GapsWithin(from, to))
		}
		reply.Aired, reply.Lost = append(reply.Aired, wire.RangesOf(decided.Minus(lost))), append(reply.Lost, wire.RangesOf(lost))
	}
}
