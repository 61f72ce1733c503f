package ownership

import (
	"context"
	"errors"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/plan/config"
)

// RemovedKey is where 01d3ce3 listed the channels that had left the cluster file. An upgrade imports them.
const RemovedKey = Dir + "/removed.json"

// ReadRemoved takes a missing or damaged note for one that says nothing.
func ReadRemoved(ctx context.Context, r blob.Reader) (removed []config.Removal, err error) {
	if err = ReadNote(ctx, r, RemovedKey, &removed); errors.Is(err, blob.ErrNotFound) || errors.Is(err, object.ErrDamaged) {
		return nil, nil
	}
	return removed, err
}
