package ownership

import (
	"context"
	"errors"
	"path"
	"slices"

	"lockstep/internal/archive/blob"
)

const (
	// FormerPath is where a packager serves the places that its archive has moved from, as the URL of a blob.Remote.
	FormerPath = "/archive/v1/former"

	// formerDir has an empty file for each packager that still finds such a place. No span's index names its late copies,
	// so only that packager can show that none is left behind.
	formerDir = Dir + "/former"
)

// MarkFormer notes in an archive whether a packager finds a place that it has moved from.
func MarkFormer(ctx context.Context, store blob.Store, packager string, finds bool) error {
	marked, err := FindFormer(ctx, store)
	switch key := formerDir + "/" + packager; {
	case err != nil || slices.Contains(marked, packager) == finds:
		return err
	case finds:
		if err := blob.Write(ctx, store.Put, key, nil); !errors.Is(err, blob.ErrExists) {
			return err
		}
		return nil
	default:
		return store.Delete(ctx, key)
	}
}

// FindFormer returns the packagers that are so marked.
func FindFormer(ctx context.Context, r blob.Reader) (packagers []string, err error) {
	for after := ""; ; {
		keys, err := r.List(ctx, formerDir, after, blob.MaxList)
		for _, after = range keys {
			packagers = append(packagers, path.Base(after))
		}
		if err != nil || len(keys) < blob.MaxList {
			return packagers, err
		}
	}
}
