// Package repair sees to what a listing does not show: it reads indexes and compares them with the outcomes and the other
// regions, rewrites what viewers have found damaged, and erases takedowns.
package repair

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/record"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Stats counts what repairing has done.
type Stats struct{ Indexes, Objects atomic.Uint64 }

// Repairer repairs single spans. It is safe for concurrent use.
type Repairer struct {
	*record.Writer
	Repaired *Stats
}

// Harm is an object that a viewer's read found missing or damaged in this region.
type Harm struct {
	Channel *config.Channel
	Slot    timeline.Slot     // the first of its span
	Track   int               // -1 for an index
	Init    *outcome.InitName // in place of Slot and Track
}

// ErrNoIndex says that Heal has done nothing, since the whole span needs to be seen to.
var ErrNoIndex = errors.New("the span has no index here")

// Heal repairs one Harm, unless it lies beyond the newest index: that is only yet to be recorded.
func (m Repairer) Heal(ctx context.Context, h Harm) error {
	ch := h.Channel
	reading, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	newest, found, err := m.Own.Last(reading, object.Indexes(ch), object.MaxSlot)
	switch {
	case !found || h.Slot > newest:
		return err
	case h.Init != nil:
		return m.init(ctx, ch, *h.Init)
	case h.Track < 0:
		return ErrNoIndex
	}
	x, err := m.Own.IndexFrom(reading, ch, h.Slot)
	if err != nil || x.Blank() || h.Track >= x.Tracks() {
		return ErrNoIndex
	}
	return m.rewrite(ctx, ch, x, h.Track)
}

func (m Repairer) rewrite(ctx context.Context, ch *config.Channel, x *object.Index, track int) error {
	err := m.Rewrite(ctx, ch, x, track)
	if err == nil {
		m.Repaired.Objects.Add(1)
	}
	return err
}

func (m Repairer) init(ctx context.Context, ch *config.Channel, name outcome.InitName) error {
	wrote, err := m.CheckInit(ctx, ch, name.Track, name.Digest)
	if wrote {
		m.Repaired.Objects.Add(1)
	}
	return err
}

func slotsError(from, to timeline.Slot, cause error) error {
	return fmt.Errorf("slots %d to %d: %w", from, to, cause)
}
