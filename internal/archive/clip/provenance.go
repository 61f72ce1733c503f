package clip

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// provenances keeps a clip's tracks in step. Each track's late copies come by themselves, so one may be from
// another input than the rest of its slot. The clip's tracks share one, and its zero value is ready.
type provenances struct {
	mu    sync.Mutex
	slots span.Map[outcome.Provenance] // that of the published media, or if there is none, of the first late copy that was admitted
}

// admit reports whether a late copy of slot n may be used.
func (p *provenances) admit(ctx context.Context, a Archives, n timeline.Slot, late outcome.Provenance) (bool, error) {
	if late.IsZero() {
		return true, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.slots.At(n) == nil {
		x, err := reader.First(ctx, a.Regions, func(ctx context.Context, r *reader.Reader) (*object.Index, error) {
			return r.IndexOver(ctx, a.Channel, n, n)
		})
		if err != nil {
			return false, fmt.Errorf("a late copy of slot %d can be used only once the rest of that slot is archived: %w", n, err)
		}
		for _, row := range x.Rows {
			p.addPublished(row)
		}
	}
	known := cmp.Or(p.slots.At(n).Val, late)
	p.slots.Set(n, n+1, known)
	return known == late, nil
}

// addPublished leaves alone the slots that are known, since regions may have cut a run of gaps differently.
func (p *provenances) addPublished(row outcome.Row) {
	for from, to := p.slots.Hole(row.From, row.To); from < to; from, to = p.slots.Hole(to, row.To) {
		p.slots.Set(from, to, row.Provenance())
	}
}
