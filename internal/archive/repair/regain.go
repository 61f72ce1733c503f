package repair

import (
	"context"
	"errors"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/record"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// beginRegaining comes before anything is written of an expired span that has no index here. Only some of its tracks may
// come back, as from a packager's memory, and a Warden takes any one for proof that the span was kept. So the span is marked
// as emptied until it is whole, unless there is such proof already: an object here, or an index in another region.
func (m Repairer) beginRegaining(ctx context.Context, ch *config.Channel, x *object.Index) error {
	if x.Blank() {
		return nil
	}
	reading, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	for track := range x.Tracks() {
		if _, err := blob.Read(reading, m.Store, object.TrackKey(ch, track, x.From, x.To), 0, 1); errors.Is(err, blob.ErrUnreadable) {
			return nil
		} else if !errors.Is(err, blob.ErrNotFound) {
			return err
		}
	}
	if found, _ := m.Others().Indexes(reading, ch, x.From); len(found) > 0 { // a silent region reports its own losses
		return nil
	}
	return m.MarkEmptied(ctx, ch, x.From)
}

func (m Repairer) emptied(ctx context.Context, ch *config.Channel, from timeline.Slot) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	return m.Own.Emptied(ctx, ch, from)
}
