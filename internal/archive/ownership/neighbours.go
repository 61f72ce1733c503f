package ownership

import (
	"context"
	"errors"
	"maps"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Known is the archives that a region has been seen to have, each with its last retention. Other regions keep
// it, since an empty place cannot tell whether its region is new or has lost an archive.
type Known map[ID]time.Duration

// Lapsed is, for each of a region's archives, the slot below which it was seen to have expired one channel. Its last
// retention does not show that, if an earlier one was shorter.
type Lapsed map[ID]timeline.Slot

func knownKey(region string) string { return Dir + "/regions/" + region + ".json" }

func lapsedKey(region string, ch *config.Channel) string {
	return Dir + "/lapsed/" + region + "/" + ch.Name + ".json"
}

// ReadKnown returns what an archive has noted of another region.
func ReadKnown(ctx context.Context, r blob.Reader, region string) (Known, error) {
	return readByID[time.Duration](ctx, r, knownKey(region))
}

// NoteKnown adds an archive to what is noted of its region.
func NoteKnown(ctx context.Context, store blob.Store, region string, id ID, retention time.Duration) error {
	return noteByID(ctx, store, knownKey(region), id, retention)
}

// ReadLapsed returns what an archive has noted of a channel in another region.
func ReadLapsed(ctx context.Context, r blob.Reader, region string, ch *config.Channel) (Lapsed, error) {
	return readByID[timeline.Slot](ctx, r, lapsedKey(region, ch))
}

// NoteLapsed adds to that.
func NoteLapsed(ctx context.Context, store blob.Store, region string, ch *config.Channel, id ID, below timeline.Slot) error {
	return noteByID(ctx, store, lapsedKey(region, ch), id, below)
}

// readByID takes a missing or damaged note for one that says nothing.
func readByID[T any](ctx context.Context, r blob.Reader, key string) (map[ID]T, error) {
	var note map[ID]T
	err := readNote(ctx, r, key, &note)
	if errors.Is(err, blob.ErrNotFound) || errors.Is(err, object.ErrDamaged) {
		return nil, nil
	}
	return note, err
}

func noteByID[T comparable](ctx context.Context, store blob.Store, key string, id ID, value T) error {
	note, err := readByID[T](ctx, store, key)
	if noted, ok := note[id]; err != nil || ok && noted == value {
		return err
	}
	next := map[ID]T{}
	maps.Copy(next, note)
	next[id] = value
	return writeNote(ctx, store.Replace, key, next)
}
