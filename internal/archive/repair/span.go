// Package repair keeps a region's archive whole. It fills the holes that recording has left, and keeps
// checking the rest against the outcomes and the other regions. A hole that cannot be filled is
// reported and tried again later, and never stops what lies behind it.
package repair

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/record"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
)

// Stats counts what repairing has done.
type Stats struct{ Indexes, Objects atomic.Uint64 }

// Repairer repairs single spans. It is safe for concurrent use.
type Repairer struct {
	*record.Writer
	Repaired *Stats
	// Wanted is set in a Repairer whose work the stores are told of. It returns the oldest slot that the region's
	// retention would keep. From there on, and inside holds, a mark of expiry, which may have come with a copy of another
	// region's archive, is no excuse for lacking what the stores still have.
	Wanted func(*config.Channel) timeline.Slot
}

// passage is what became of the slots from one that was looked at up to next.
type passage struct {
	next    timeline.Slot
	expired bool
	gaps    bool  // they have no track objects
	hole    error // why some of them are still not here
	final   bool  // the hole need not keep the archive from counting as a copy
}

// span makes whole the index over a slot, and all that it refers to. An error is the archive's own.
func (m Repairer) span(ctx context.Context, ch *config.Channel, slot timeline.Slot) (passage, error) {
	// An index may outlast its objects, so it does not show that they are still wanted.
	marked, err := m.oldest(ctx, ch)
	oldest := marked
	if m.Wanted != nil {
		oldest = min(oldest, m.owedFrom(ch, slot))
	}
	if err != nil || slot < oldest {
		return passage{next: oldest, expired: true}, err
	}
	reading, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	x, err := m.Own.IndexFrom(reading, ch, slot)
	lacksIndex := reader.NeedsRewrite(err) || errors.Is(err, reader.ErrExpired) && m.Wanted != nil
	switch {
	case errors.Is(err, reader.ErrExpired) && !lacksIndex: // retention has just come by
		oldest, err := m.oldest(ctx, ch)
		return passage{next: oldest, expired: true}, err
	case lacksIndex:
		if x, err = m.FindIndex(ctx, ch, slot); err != nil {
			return m.void(ctx, ch, slot, err)
		}
	case err != nil:
		return passage{}, err
	}

	// What the stores have freed is no safer for their keeping more, so only a hole above their low watermark,
	// or one that a silent region might fill, holds the archive back.
	p := passage{next: x.To, gaps: x.Blank(), final: x.To <= m.Live.LowWatermark(ch)}
	if m.Wanted != nil {
		if p.hole = m.Contradiction(ch, x); p.hole != nil {
			return p, nil
		}
	}
	if lacksIndex && x.To <= marked {
		if err := m.beginRegaining(ctx, ch, x); err != nil {
			return passage{}, err
		}
	}
	// The low watermark never passes an ended channel's last slots. There only the stores' own word shows that they are freed.
	freed := true
	err = m.Objects(ctx, ch, x, priorOf(lacksIndex), func(cause error) error {
		p.hole, p.final = cause, p.final && reader.Lacking(cause)
		freed = freed && reader.Lacking(cause) && errors.Is(cause, segments.ErrNotHeld)
		return nil
	})
	if gone := err == nil && m.Wanted != nil && p.hole != nil && (p.final || freed); gone && x.To <= marked {
		return passage{next: x.To, expired: true}, nil
	} else if gone && slot <= marked && errors.Is(p.hole, reader.ErrExpired) {
		// A new archive starts where the others' media does, and an ended channel's last index outlasts that.
		if start, err := m.startAt(ctx, ch, slot, x.To); err != nil || start > slot {
			return passage{next: start, expired: true}, err
		}
	}
	if err == nil && lacksIndex && p.hole != nil {
		if emptied, err := m.emptied(ctx, ch, x.From); emptied || err != nil {
			return p, err // an index would list what is gone
		}
	}
	if err == nil && lacksIndex {
		if err = blob.Write(ctx, m.Store.Replace, object.Indexes(ch).Key(x.From), x.Encode()); err == nil {
			m.Repaired.Indexes.Add(1)
		}
	}
	return p, err
}

// owedFrom returns the first slot, from the given one on, that the stores still have and the region is to keep.
func (m Repairer) owedFrom(ch *config.Channel, slot timeline.Slot) timeline.Slot {
	from, wanted := max(slot, m.Live.LowWatermark(ch)), m.Wanted(ch)
	if held := object.HeldBy(ch, m.Span, ch.Holds).Within(from, config.Forever); len(held) > 0 {
		wanted = min(wanted, held[0].From)
	}
	return max(from, wanted)
}

func (m Repairer) oldest(ctx context.Context, ch *config.Channel) (timeline.Slot, error) {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	return m.Own.Oldest(ctx, ch)
}

func priorOf(lacksIndex bool) record.Prior {
	if lacksIndex {
		return record.Unindexed
	}
	return record.Indexed
}

// Harm is an object that a viewer's read found missing or damaged in this region.
type Harm struct {
	Channel *config.Channel
	Slot    timeline.Slot     // the first of its span
	Track   int               // -1 for an index
	Init    *outcome.InitName // in place of Slot and Track
}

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
	}
	if h.Track >= 0 {
		if x, err := m.Own.IndexFrom(reading, ch, h.Slot); err == nil && !x.Blank() && h.Track < x.Tracks() {
			return m.rewrite(ctx, ch, x, h.Track)
		}
	}
	p, err := m.span(ctx, ch, h.Slot)
	return errors.Join(err, p.hole)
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
