package ownership

import (
	"context"
	"errors"
	"strings"

	"lockstep/internal/archive/blob"
)

// lostDir has an empty file for each track object that was written with a filler for a lost segment, since no index shows those.
// It only says where to look: the segment may have been restored since, or have expired.
const lostDir = Dir + "/lost"

// MarkLost notes that a track object has, or is about to have, such a filler.
func MarkLost(ctx context.Context, put blob.PutFunc, trackKey string) error {
	if err := blob.Write(ctx, put, lostDir+"/"+trackKey, nil); !errors.Is(err, blob.ErrExists) {
		return err
	}
	return nil
}

// MarkedLost returns the keys of a channel's track objects that are so marked.
func MarkedLost(ctx context.Context, r blob.Reader, channel string) (map[string]bool, error) {
	marked := map[string]bool{}
	for after := ""; ; {
		keys, err := r.List(ctx, lostDir+"/"+channel, after, blob.MaxList)
		for _, after = range keys {
			marked[strings.TrimPrefix(after, lostDir+"/")] = true
		}
		if err != nil || len(keys) < blob.MaxList {
			return marked, err
		}
	}
}
