package ownership

import (
	"context"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// filled is the note of how far a channel's chain of indexes can be trusted.
type filled struct {
	ID        ID             `json:"id"`
	HolesFrom *timeline.Slot `json:"holes_from,omitempty"`
}

func filledKey(ch *config.Channel) string { return Dir + "/filled/" + ch.Name + ".json" }

// Filled returns the slot below which a channel's chain lacks nothing that this archive could get:
// config.Forever if that is true of all of it, and the channel's first slot if there is no word.
func (c Claim) Filled(ctx context.Context, r blob.Reader, ch *config.Channel) (timeline.Slot, error) {
	var note filled
	switch err := readNote(ctx, r, filledKey(ch), &note); {
	case err != nil && !reader.IsHarm(err):
		return 0, err
	case err != nil || note.ID != c.ID:
		return ch.First, nil
	case note.HolesFrom == nil:
		return config.Forever, nil
	}
	return max(*note.HolesFrom, ch.First), nil
}

// SetFilled changes what Filled returns.
func (c Claim) SetFilled(ctx context.Context, store blob.Store, ch *config.Channel, below timeline.Slot) error {
	note := filled{ID: c.ID}
	if below != config.Forever {
		note.HolesFrom = &below
	}
	return writeNote(ctx, store.Replace, filledKey(ch), note)
}
