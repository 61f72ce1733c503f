package upgrade

import (
	"context"
	"errors"
	"fmt"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// This file reads the notes that releases up to 01d3ce3 kept in their archives. Nothing writes them any more.

const (
	retentionKey = ownership.Dir + "/retention.json"
	termsKey     = ownership.Dir + "/terms.json"

	// RememberedFile is where a packager kept an Account of its own region, in its data folder.
	RememberedFile = "terms.json"
	// RememberedPath is where it serves that for the import.
	RememberedPath = "/archive/v1/remembered"
)

// Record is how long an archive kept things.
type Record struct {
	Own catalog.InForce `json:"own"`
	// Channels has those that had a retention or holds of their own.
	Channels map[string]Terms `json:"channels"`
}

// Terms is a channel's retention and holds, with those that were waiting to lapse.
type Terms struct {
	catalog.InForce

	Holds []config.Hold `json:"holds,omitempty"`
}

// Account is a Record as it was kept outside its archive: by the region's packagers, and in the other regions' archives.
type Account struct {
	Record

	ID ownership.ID `json:"id"` // 0 if nothing was known
}

// ReadRecord returns what a claimed archive has noted of itself. A damaged note of its retention counts as for ever.
func ReadRecord(ctx context.Context, archive blob.Reader, c ownership.Claim) (Record, error) {
	var retention struct {
		catalog.InForce

		ID ownership.ID `json:"id"`
	}
	err := ownership.ReadNote(ctx, archive, retentionKey, &retention)
	switch {
	case errors.Is(err, object.ErrDamaged):
		retention.InForce = catalog.InForce{}
	case errors.Is(err, blob.ErrNotFound), err == nil && retention.ID != c.ID:
		retention.InForce = catalog.InForce{Keeps: c.FirstRetention}
	case err != nil:
		return Record{}, err
	}

	record := Record{Own: retention.InForce}
	err = ownership.ReadNote(ctx, archive, termsKey, &record)
	switch {
	case errors.Is(err, blob.ErrNotFound):
		return record, nil
	case errors.Is(err, object.ErrDamaged):
		return Record{}, fmt.Errorf("%w; delete it to go by the plan, and by what the packagers and other regions have noted", err)
	}
	return record, err
}

// readAccount returns what an archive has noted of another region's.
func readAccount(ctx context.Context, archive blob.Reader, region string) (account Account, err error) {
	err = ownership.ReadNote(ctx, archive, ownership.Dir+"/abroad/"+region+".json", &account)
	return account, err
}

// ExpiredBelow returns the slot below which an archive had deleted a channel, or given it up.
func ExpiredBelow(ctx context.Context, archive *reader.Reader, ch *config.Channel) (timeline.Slot, error) {
	mark, _, err := archive.Last(ctx, object.Expiries(ch), object.MaxSlot)
	return max(mark, ch.First), err
}
