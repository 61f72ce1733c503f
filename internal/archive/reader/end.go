package reader

import (
	"context"
	"fmt"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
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
