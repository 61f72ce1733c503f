package ownership

import (
	"context"
	"errors"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
)

// Sighting is what an archive has noted of the order in which another region has had its archives. Times are in POSIX seconds.
type Sighting struct {
	Last   ID    `json:"last"` // 0 if the order was never noted
	Staked int64 `json:"staked,omitzero"`
	// Since is when the last one took another's place, at the latest, or 0 if it is the only one.
	Since int64 `json:"since,omitzero"`

	known Known
}

func sightingKey(region string) string { return Dir + "/sighted/" + region + ".json" }

// Then returns what follows if the region is now found with an ownership record. An archive that was claimed after the last one
// took its place has come next. Any other has come back, and hides one that may have been in use until now.
func (s Sighting) Then(c Claim, now time.Time) Sighting {
	next, others := Sighting{Last: c.ID, Staked: c.Staked}, len(s.known)
	if _, ok := s.known[c.ID]; ok {
		others--
	}
	switch {
	case s.Last != 0 && s.Last == c.ID:
		next.Since = s.Since
	case s.Last != 0 && c.Staked > max(s.Staked, s.Since):
		next.Since = c.Staked
	case s.Last != 0 || others > 0:
		next.Since = now.Unix()
	}
	return next
}

// ReadSighting returns what an archive has noted of another region.
func ReadSighting(ctx context.Context, r blob.Reader, region string) (s Sighting, err error) {
	if err = readNote(ctx, r, sightingKey(region), &s); errors.Is(err, blob.ErrNotFound) || errors.Is(err, object.ErrDamaged) {
		s = Sighting{}
		s.known, err = ReadKnown(ctx, r, region)
	}
	return s, err
}

// NoteSighting records that a region has been found with an ownership record.
func NoteSighting(ctx context.Context, store blob.Store, region string, c Claim) error {
	s, err := ReadSighting(ctx, store, region)
	if err != nil || s.Last == c.ID {
		return err
	}
	return writeNote(ctx, store.Replace, sightingKey(region), s.Then(c, time.Now()))
}
