package audit

import (
	"context"
	"errors"
	"fmt"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/record"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// recoverIndex finds a lost index in another region, or else rebuilds it from the track objects. If the two
// differ, only an operator can tell which is right.
func (a *audit) recoverIndex(ctx context.Context, from timeline.Slot) (*object.Index, error) {
	theirs, elsewhere := reader.First(ctx, a.others, func(ctx context.Context, s *reader.Reader) (*object.Index, error) {
		return s.IndexFrom(ctx, a.ch, from)
	})
	rebuilt, err := a.own.Rebuild(ctx, a.ch, a.cluster.ArchiveSpan, from)
	switch {
	case elsewhere != nil && err != nil:
		return nil, fmt.Errorf("from other regions: %w; from the track objects: %w", elsewhere, err)
	case elsewhere != nil:
		return rebuilt, nil
	case err == nil:
		if _, slot, differ := rebuilt.Compare(theirs.Rows); differ {
			return nil, fmt.Errorf("the track objects and another region disagree on slot %d; move away those that are wrong", slot)
		}
	}
	return theirs, nil
}

// repairTrack rewrites a track object, taking each segment from wherever it is whole: the damaged
// object itself, another region or a store. If one is whole nowhere, the object stays as it was.
func (a *audit) repairTrack(ctx context.Context, x *object.Index, track int) error {
	key := object.TrackKey(a.ch, track, x.From, x.To)
	return record.WriteTrack(ctx, a.store.Replace, key, x.Track(track), func(ctx context.Context, seg object.Segment) ([]byte, error) {
		return a.fromAnywhere(ctx, x, track, seg)
	})
}

func (a *audit) fromAnywhere(ctx context.Context, x *object.Index, track int, seg object.Segment) ([]byte, error) {
	if a.takedowns.Touch(a.ch, seg.Slot, seg.Slot+1) {
		return nil, object.ErrTakenDown
	}
	b, err := a.others.After(a.own).Segment(ctx, a.ch, x, track, seg)
	if err == nil || errors.Is(err, object.ErrTakenDown) {
		return b, err
	}
	b, storeErr := a.segmentFromStores(ctx, track, seg)
	if storeErr != nil {
		b = a.segmentFromPackagers(ctx, track, seg)
	}
	if b == nil {
		return nil, fmt.Errorf("%w; %w", err, storeErr)
	}
	return b, nil
}

// repairInit rewrites an init segment from another region, or else from a store.
func (a *audit) repairInit(ctx context.Context, name outcome.InitName) error {
	init, err := a.others.InitFor(ctx, a.own, a.ch, name.Track, name.Digest)
	if err != nil {
		var storeErr error
		if init, storeErr = a.initFromStores(ctx, name); storeErr != nil {
			return fmt.Errorf("%w; %w", err, storeErr)
		}
	}
	return record.WriteInit(ctx, a.store, a.ch, name.Track, name.Digest, init)
}

// initFromStores fetches an init segment.
func (a *audit) initFromStores(ctx context.Context, name outcome.InitName) ([]byte, error) {
	matches := func(b []byte) bool { return outcome.DigestOf(b) == name.Digest }
	files := []string{outcome.InitFile(name.Digest)}
	if name.Digest.IsZero() {
		matches, _ = a.own.FitsFirstInit(ctx, a.ch, name.Track)
		files = append(files, outcome.InitFile(a.oldestInit[name.Track]))
	}
	var err error
	for _, file := range files {
		var init []byte
		if init, err = a.fromStores(ctx, name.Track, file, reader.MaxInitBytes, matches); err == nil {
			return init, nil
		}
	}
	return nil, err
}
