package repair

import (
	"context"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Gleaner goes over the slots that an archive has marked as expired although its retention would keep them: it
// began later, gave them up, or kept less before. The mark says only that their absence is no loss. Whatever of
// them turns up in any region, as from a backup, is copied and kept whole.
type Gleaner struct {
	Repairer

	at timeline.Slot // where the next window ends
}

// Step checks the next window of [from, to) in which any region has an index, going from new to old.
func (g *Gleaner) Step(ctx context.Context, ch *config.Channel, from, to timeline.Slot) error {
	if from >= to {
		return nil
	}
	if g.at <= from || g.at > to {
		g.at = to
	}
	end := g.at
	// A silent region is asked again next lap.
	ends, _ := reader.Each(ctx, g.Others().After(g.Own), func(ctx context.Context, s *reader.Reader) (timeline.Slot, error) {
		newest, found, err := s.Last(ctx, object.Indexes(ch), end-1)
		if !found {
			return 0, err
		}
		return min(object.SpanEnd(ch, g.Span, newest, 1), end), nil
	})
	over := window{}
	for _, end := range ends {
		over.to = max(over.to, end)
	}
	if g.at = over.to; over.to <= from {
		return nil
	}
	over.from = object.SpanStart(ch, g.Span, max(from, over.to-ch.Slots((windowSpans-1)*g.Span)))
	g.at = over.from
	return (&Warden{Repairer: g.Repairer, gleans: true}).check(ctx, ch, over)
}
