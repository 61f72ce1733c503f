package claim

import (
	"context"
	"errors"
	"maps"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
)

// Known is the archives that a region has been seen to have, each with its last retention. Other regions keep
// it, since an empty place cannot tell whether its region is new or has lost an archive.
type Known map[ID]time.Duration

func knownKey(region string) string { return Dir + "/regions/" + region + ".json" }

// ReadKnown returns what an archive has noted of another region. A missing or damaged note says nothing.
func ReadKnown(ctx context.Context, r blob.Reader, region string) (Known, error) {
	var known Known
	err := readNote(ctx, r, knownKey(region), &known)
	if errors.Is(err, blob.ErrNotFound) || errors.Is(err, object.ErrDamaged) {
		return nil, nil
	}
	return known, err
}

// NoteKnown adds an archive to what is noted of its region.
func NoteKnown(ctx context.Context, store blob.Store, region string, id ID, retention time.Duration) error {
	known, err := ReadKnown(ctx, store, region)
	if noted, ok := known[id]; err != nil || ok && noted == retention {
		return err
	}
	next := Known{}
	maps.Copy(next, known)
	next[id] = retention
	return writeNote(ctx, store.Replace, knownKey(region), next)
}
