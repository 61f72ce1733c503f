package ownership

import (
	"context"
	"errors"
	"reflect"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/plan/config"
)

// removedKey has the channels that have left the cluster file. The file's text does not list them, so a cluster that
// is rebuilt from its copy needs this too.
const removedKey = Dir + "/removed.json"

// ReadRemoved takes a missing or damaged note for one that says nothing.
func ReadRemoved(ctx context.Context, r blob.Reader) (removed []config.Removal, err error) {
	if err = ReadNote(ctx, r, removedKey, &removed); errors.Is(err, blob.ErrNotFound) || errors.Is(err, object.ErrDamaged) {
		return nil, nil
	}
	return removed, err
}

// NoteRemoved adds to the note, since a packager that started on an empty folder knows of no earlier removal.
func NoteRemoved(ctx context.Context, store blob.Store, cluster *config.Cluster, removed []config.Removal) error {
	noted, err := ReadRemoved(ctx, store)
	if err != nil {
		return err
	}
	if all := config.JoinRemovals(cluster, time.Now(), noted, removed); !reflect.DeepEqual(all, noted) {
		return writeNote(ctx, store.Replace, removedKey, all)
	}
	return nil
}
