package record

import (
	"context"
	"errors"
	"slices"

	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

var errOvertaken = errors.New("a takedown came while the object was being written")

// Withholding returns get for one track object, but for segments that are taken down: those it never asks for.
// It fails a write that already has one. So once a packager has known of a takedown for StallTimeout, none of
// its writes can bring those bytes back.
func Withholding(takedowns func() config.Takedowns, ch *config.Channel, get Fetch) Fetch {
	var given []timeline.Slot
	return func(ctx context.Context, seg object.Segment) ([]byte, error) {
		known := takedowns().Of(ch.Name)
		gone := func(n timeline.Slot) bool { return known.Touch(ch, n, n+1) }
		switch {
		case len(known) > 0 && slices.ContainsFunc(given, gone):
			return nil, errOvertaken
		case gone(seg.Slot):
			return nil, object.ErrTakenDown
		}
		given = append(given, seg.Slot)
		return get(ctx, seg)
	}
}
