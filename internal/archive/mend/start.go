package mend

import (
	"context"
	"errors"

	"lockstep/internal/archive/expire"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/record"
	"lockstep/internal/cluster/config"
	"lockstep/internal/media/timeline"
)

// unbegun reports whether the archive is known never to have had the span at a slot, and has none before it. A new
// archive copies first what the others delete next, so its start must be able to move until it has got one span.
func (m Mender) unbegun(ctx context.Context, ch *config.Channel, slot timeline.Slot) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	at, awaited, err := m.Claim.Start(ctx, m.Store, ch)
	if !awaited || slot > at {
		return false, err
	}
	_, earlier, err := m.Own.Last(ctx, object.Indexes(ch), slot)
	return err == nil && !earlier, err
}

// markBelow moves the mark of expiry up, and takes an awaited start along. That goes first, so that a restart
// never finds it left behind.
func (m Mender) markBelow(ctx context.Context, ch *config.Channel, to timeline.Slot) error {
	if err := m.carryStart(ctx, ch, to); err != nil {
		return err
	}
	return expire.Mark(ctx, m.Store, ch, to)
}

func (m Mender) carryStart(ctx context.Context, ch *config.Channel, to timeline.Slot) error {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	at, awaited, err := m.Claim.Start(ctx, m.Store, ch)
	if !awaited || to <= at {
		return err
	}
	marked, badMark := m.Own.Oldest(ctx, ch)
	_, earlier, badEarlier := m.Own.Last(ctx, object.Indexes(ch), to)
	if err := errors.Join(badMark, badEarlier); err != nil {
		return err
	}
	if marked > at || earlier {
		return m.Claim.FixStart(ctx, m.Store, ch)
	}
	return m.Claim.AwaitStart(ctx, m.Store, ch, to)
}

// fixStart ends the wait once the archive has an index at its start or before it, whoever wrote that.
func (m Mender) fixStart(ctx context.Context, ch *config.Channel) error {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	at, awaited, err := m.Claim.Start(ctx, m.Store, ch)
	if !awaited {
		return err
	}
	if _, begun, err := m.Own.Last(ctx, object.Indexes(ch), at); !begun {
		return err
	}
	return m.Claim.FixStart(ctx, m.Store, ch)
}
