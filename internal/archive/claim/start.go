package claim

import (
	"context"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/shelf"
	"lockstep/internal/cluster/config"
	"lockstep/internal/media/timeline"
)

// start is the note of an archive that has yet to get the first span of a channel's history. A mark of expiry alone
// does not tell such an archive from one that has lost its oldest span.
type start struct {
	ID ID             `json:"id"`
	At *timeline.Slot `json:"at,omitempty"` // nil once the start is fixed
}

func startKey(ch *config.Channel) string { return Dir + "/start/" + ch.Name + ".json" }

// Start returns the slot at which a channel's history is to start, if the archive has never had the span there.
func (c Claim) Start(ctx context.Context, r blob.Reader, ch *config.Channel) (at timeline.Slot, awaited bool, err error) {
	var note start
	if err = readNote(ctx, r, startKey(ch), &note); shelf.NeedsRewrite(err) {
		return 0, false, nil
	} else if err != nil || note.ID != c.ID || note.At == nil {
		return 0, false, err
	}
	return *note.At, true, nil
}

// AwaitStart changes what Start returns.
func (c Claim) AwaitStart(ctx context.Context, store blob.Store, ch *config.Channel, at timeline.Slot) error {
	return writeNote(ctx, store.Replace, startKey(ch), start{c.ID, &at})
}

// FixStart ends the wait. From then on, what the archive lacks at its start is missing.
func (c Claim) FixStart(ctx context.Context, store blob.Store, ch *config.Channel) error {
	return writeNote(ctx, store.Replace, startKey(ch), start{ID: c.ID})
}
