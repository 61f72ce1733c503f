package repair

import (
	"context"

	"lockstep/internal/archive/record"
	"lockstep/internal/plan/config"
)

// Check looks at the next span that an earlier run, another packager or a restore has left in a chain, and
// reports whether more may follow. Only what the stores still have needs that, since they free it on this
// archive's word. A span that cannot be made whole becomes a hole.
func (m Repairer) Check(ctx context.Context, ch *config.Channel, chain *record.Chain) (more bool, err error) {
	over, _ := chain.Extent()
	if over.Unchecked == config.Forever {
		return false, nil
	}
	from := over.Unchecked
	if lowWatermark := m.Live.LowWatermark(ch); from < lowWatermark || from >= min(over.End, over.Filled) {
		chain.Check(over, max(from, lowWatermark))
		return true, nil
	}
	if _, told := m.Live.Rows(ch, from, from+1); !told {
		return false, nil // no store has been heard, so their low watermark is not known
	}
	p, err := m.span(ctx, ch, from)
	if err == nil && p.hole != nil && !p.final {
		err = chain.Skip(ctx, ch, from)
	}
	if err != nil {
		return false, err
	}
	chain.Check(over, max(p.next, from+1))
	return true, nil
}
