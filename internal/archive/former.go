package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/record"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// When an archive is moved, the old place may have recordings that no other region has. So a packager remembers where it has
// found its region's archive, and for as long as that is still there, reads and copies from it as from another region's.

const (
	placesFile = "places.json"
	// maxPlaces is how many are remembered, with the one in use.
	maxPlaces = 8
	// lookAtFormerEvery is how often the earlier ones are looked for.
	lookAtFormerEvery = time.Minute
)

// notePlace is called when the archive has been found in a place. It returns the earlier ones.
func (a *Archive) notePlace(place config.Archive) (former []config.Archive) {
	if a.places == nil {
		a.readNote(placesFile, &a.places)
	}
	former = slices.DeleteFunc(slices.Clone(a.places), func(other config.Archive) bool { return samePlace(place, other) })
	former = former[max(0, len(former)+1-maxPlaces):]
	a.places = append(slices.Clone(former), place)
	a.writeNote(placesFile, a.places)
	return former
}

func samePlace(a, b config.Archive) bool {
	return a.Dir == b.Dir && a.Spread == b.Spread && reflect.DeepEqual(a.S3, b.S3)
}

// lookAtFormer finds which of the earlier places still have an archive of this region. One that does not answer is left
// out until it does, since it may have been done away with, and would keep every loss from being reported as one.
// It marks in the archive that it finds any before it uses them, so that `verify` asks about those.
func (t *session) lookAtFormer(ctx context.Context) error {
	var readers []*reader.Reader
	for i, place := range t.formerPlaces {
		store, err := t.open(place)
		if err != nil {
			continue
		}
		reading, cancel := context.WithTimeout(ctx, reader.ReadTimeout)
		c, err := ownership.Read(reading, store)
		cancel()
		if err == nil && c.Check(t.writer.Claim.Owner, t.config.Current()) == nil {
			readers = append(readers, &reader.Reader{Reader: store, Region: fmt.Sprintf("%s's former archive %d", t.region.Name, i+1)})
		}
	}
	if len(readers) > 0 {
		if err := t.markFormer(ctx, true); err != nil {
			return fmt.Errorf("noting that it has moved: %w", err)
		}
	}
	t.former.Store(&readers)
	return nil
}

func (t *session) markFormer(ctx context.Context, finds bool) error {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	return ownership.MarkFormer(ctx, t.writer.Store, t.packager, finds)
}

// watchFormer looks again from time to time, and takes the mark away once it finds none. That may be from before the packager lost its disk.
func (t *session) watchFormer(ctx context.Context) {
	for mayBeMarked := true; timeline.Sleep(ctx, lookAtFormerEvery); {
		err := t.lookAtFormer(ctx)
		switch {
		case err != nil || len(*t.former.Load()) > 0:
			mayBeMarked = true
		case mayBeMarked:
			mayBeMarked = t.markFormer(ctx, false) != nil // a mark that is left only makes `verify` ask
		}
		if err != nil && ctx.Err() == nil {
			t.complain("nothing is copied from its old place", err)
		}
	}
}

// leftBehind reads the former places as one.
type leftBehind struct{ *Archive }

func (l leftBehind) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if l.session.Load() == nil {
		return nil, errUnclaimed
	}
	for _, place := range *l.former.Load() {
		if body, err := place.Get(ctx, key, offset, length); !errors.Is(err, blob.ErrNotFound) {
			return body, err
		}
	}
	return nil, blob.ErrNotFound
}

func (l leftBehind) List(ctx context.Context, dir, after string, limit int) (all []string, err error) {
	if l.session.Load() == nil { // it may have yet to look
		return nil, errUnclaimed
	}
	for _, place := range *l.former.Load() {
		keys, err := place.List(ctx, dir, after, limit)
		if err != nil {
			return nil, err
		}
		all = append(all, keys...)
	}
	slices.Sort(all)
	all = slices.Compact(all)
	return all[:min(len(all), limit)], nil
}
