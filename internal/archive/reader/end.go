package reader

import (
	"context"
	"fmt"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// End returns what a region's note says of a channel's end.
func (s *Reader) End(ctx context.Context, ch *config.Channel) (timeline.Slot, error) {
	text, err := blob.Read(ctx, s, object.EndKey(ch), 0, object.MaxEndBytes)
	if err != nil {
		return 0, err
	}
	end, ok := object.ParseEndNote(text)
	if !ok {
		return 0, fmt.Errorf("%s: %w: it is not a slot's number", object.EndKey(ch), object.ErrDamaged)
	}
	return end, nil
}

// DecidedEnd returns the slot at which the stores ended a channel. That differs from the plan's end only if they had missed a
// change to it, so the plan's stands if no archive can tell. A note counts only if the plan or its archive's last index bears it out.
func (set Set) DecidedEnd(ctx context.Context, ch *config.Channel) (end timeline.Slot, noted bool) {
	end, err := First(ctx, set, func(ctx context.Context, s *Reader) (timeline.Slot, error) {
		end, err := s.End(ctx, ch)
		if err != nil || end == ch.End {
			return end, err
		}
		last, err := s.Newest(ctx, ch)
		if err == nil && (last == nil || last.To != end) {
			err = object.ErrDamaged
		}
		return end, err
	})
	if err != nil {
		return ch.End, false
	}
	return end, true
}

// LastPeriod returns the first region's note of an ended channel's last Period that is whole.
func (set Set) LastPeriod(ctx context.Context, ch *config.Channel) (outcome.Bookmark, error) {
	return First(ctx, set, func(ctx context.Context, s *Reader) (outcome.Bookmark, error) {
		text, err := blob.Read(ctx, s, object.LastPeriodKey(ch), 0, object.MaxLastPeriodBytes)
		mark, ok := object.ParseLastPeriodNote(text)
		if err == nil && !ok {
			err = fmt.Errorf("%s: %w", object.LastPeriodKey(ch), object.ErrDamaged)
		}
		return mark, err
	})
}
