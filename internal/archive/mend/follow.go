package mend

import (
	"context"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/record"
	"lockstep/internal/cluster/config"
	"lockstep/internal/media/timeline"
)

// Run is the slots [From, To), all of which were found whole.
type Run struct{ From, To timeline.Slot }

// Follower finds how much of the newest end of a chain with holes is whole, on the same proof as Check. Filling
// a history takes days, and the stores' disks last minutes.
type Follower struct {
	Mender
	Run Run

	stopped bool // by what lies before the Run; that is looked at again when the Run has grown
}

// Step checks the span after the Run or else the one before it, and reports whether more may follow at once.
func (f *Follower) Step(ctx context.Context, ch *config.Channel, over record.Extent) (more bool) {
	run, floor := &f.Run, f.Live.Floor(ch)
	if run.To > over.End || run.To < max(floor, over.Held()) {
		*run, f.stopped = Run{over.End, over.End}, false
	}
	slot, forward := run.To, run.To < over.End
	if !forward {
		if f.stopped || run.From <= max(floor, over.Held()) {
			return false
		}
		slot = max(object.SpanStart(ch, f.Span, run.From-1), floor)
	}
	if _, told := f.Live.Rows(ch, slot, slot+1); !told {
		return false // there is nothing to compare the index with
	}
	p, err := f.span(ctx, ch, slot)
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
