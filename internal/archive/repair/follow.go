package repair

import (
	"context"
	"slices"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/record"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Run is the slots [From, To), all of which were found whole.
type Run struct{ From, To timeline.Slot }

// Follower finds how much of the newest end of a chain with holes is whole, on the same proof as Check. Filling
// a history takes days, and the stores' disks last minutes.
type Follower struct {
	Repairer
	Run Run

	stopped bool // by what lies before the Run; that is looked at again when the Run has grown
}

// Step checks the span after the Run or else the one before it, and reports whether more may follow at once.
func (f *Follower) Step(ctx context.Context, ch *config.Channel, over record.Extent) (more bool) {
	run, lowWatermark := &f.Run, f.Live.LowWatermark(ch)
	if run.To > over.End || run.To < max(lowWatermark, over.Held()) {
		*run, f.stopped = Run{over.End, over.End}, false
	}
	slot, forward := run.To, run.To < over.End
	if !forward {
		if f.stopped || run.From <= max(lowWatermark, over.Held()) {
			return false
		}
		slot = max(object.SpanStart(ch, f.Span, run.From-1), lowWatermark)
	}
	rows, told := f.Live.Rows(ch, slot, min(object.SpanEnd(ch, f.Span, slot, 1), over.End))
	if !told {
		return false // there is nothing to compare the index with
	}
	p, err := f.pass(ctx, ch, slot, rows)
	if err != nil {
		return false
	}
	whole, next := p.hole == nil && !p.expired, min(max(p.next, slot+1), over.End)
	switch {
	case forward && whole:
		run.To, f.stopped = next, false
	case forward:
		*run, f.stopped = Run{next, next}, true
	case whole && next >= run.From:
		run.From = slot
	default:
		f.stopped = true
	}
	return true
}

// pass is Mender.span, but leaves a run of gaps that has no index to the Filler. Where such a run is cut depends on
// the index before it, so one that is entered from its end or its middle would get other indexes than in other regions.
func (f *Follower) pass(ctx context.Context, ch *config.Channel, slot timeline.Slot, rows []outcome.Row) (passage, error) {
	if !slices.ContainsFunc(rows, func(r outcome.Row) bool { return !object.Blank(r) }) {
		reading, cancel := context.WithTimeout(ctx, record.StallTimeout)
		defer cancel()
		if _, err := f.Own.IndexFrom(reading, ch, slot); reader.Lacking(err) || reader.NeedsRewrite(err) {
			return passage{next: rows[len(rows)-1].To, hole: err}, nil
		} else if err != nil {
			return passage{}, err
		}
	}
	return f.span(ctx, ch, slot)
}
