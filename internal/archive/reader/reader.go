// Package reader reads archives: one region's, trusting nothing that it has not checked, or whichever
// of several delivers first.
package reader

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/base/hedge"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// What a read can answer for certain. Any other error means "try again later".
var (
	ErrExpired     = errors.New("the archive's retention has deleted the slot")
	ErrNotArchived = errors.New("no region has archived the slot")
)

// ErrForeign marks an index that was written under another configuration.
var ErrForeign = errors.New("the archive does not match the configuration")

// IsHarm reports whether a read's error says that an object is missing or damaged.
func IsHarm(err error) bool {
	return errors.Is(err, blob.ErrNotFound) || errors.Is(err, object.ErrDamaged)
}

// NeedsRewrite reports whether a read's error is a reason to write the object again. Unlike IsHarm, it does
// not show that the bytes are gone.
func NeedsRewrite(err error) bool { return IsHarm(err) || errors.Is(err, blob.ErrUnreadable) }

// Reader is one way to one region's archive.
type Reader struct {
	blob.Reader
	Region string
}

// Slots returns up to limit slots of a series, newest first, starting at or before the given one.
func (s *Reader) Slots(ctx context.Context, series object.Series, atMost timeline.Slot, limit int) ([]timeline.Slot, error) {
	var slots []timeline.Slot
	for after := series.After(atMost); len(slots) < limit; {
		want := limit - len(slots)
		keys, err := s.List(ctx, series.Dir, after, want)
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			if key <= after {
				return nil, fmt.Errorf("the listing of %s is out of order at %s", series.Dir, key)
			}
			if slot, ok := series.Slot(key); ok {
				slots = append(slots, slot)
			}
			after = key
		}
		if len(keys) < min(want, blob.MaxList) {
			break
		}
	}
	return slots, nil
}

// Last returns the newest slot of a series at or before the given one.
func (s *Reader) Last(ctx context.Context, series object.Series, atMost timeline.Slot) (timeline.Slot, bool, error) {
	slots, err := s.Slots(ctx, series, atMost, 1)
	if len(slots) == 0 {
		return 0, false, err
	}
	return slots[0], true, nil
}

// IndexAt reads the index whose first slot is from.
func (s *Reader) IndexAt(ctx context.Context, ch *config.Channel, from timeline.Slot) (*object.Index, error) {
	key := object.Indexes(ch).Key(from)
	b, err := blob.Read(ctx, s.Reader, key, 0, object.MaxIndexBytes)
	if err != nil {
		return nil, err
	}
	x, rest, err := object.Decode(b)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", key, err)
	case x.Fingerprint != ch.Fingerprint():
		return nil, fmt.Errorf("%w: it holds a channel %s with another timeline or ladder; give the new one another name", ErrForeign, ch.Name)
	case x.Tracks() > len(ch.Tracks):
		return nil, fmt.Errorf("%w: %s has a track that this node's plan lacks", ErrForeign, ch.Name)
	case len(rest) > 0 || x.From != from:
		return nil, fmt.Errorf("%s: %w: it is not the index that its name says", key, object.ErrDamaged)
	}
	return x, nil
}

// IndexOver reads the index that covers a slot. guess is where it starts unless it is all gaps.
func (s *Reader) IndexOver(ctx context.Context, ch *config.Channel, slot, guess timeline.Slot) (*object.Index, error) {
	x, err := s.IndexAt(ctx, ch, guess)
	if errors.Is(err, blob.ErrNotFound) || err == nil && x.To <= slot {
		from, found, listErr := s.Last(ctx, object.Indexes(ch), slot)
		if listErr != nil {
			return nil, listErr
		}
		if found {
			x, err = s.IndexAt(ctx, ch, from)
		}
	}
	if err == nil && x.To <= slot {
		err = blob.ErrNotFound
	}
	return x, err
}

// IndexFrom reads the index that covers a slot, less any gaps before it. Regions that began their
// chains at different slots may have cut a run of gaps differently.
func (s *Reader) IndexFrom(ctx context.Context, ch *config.Channel, from timeline.Slot) (*object.Index, error) {
	x, err := s.IndexOver(ctx, ch, from, from)
	if err != nil {
		return nil, err
	}
	return x.Rest(from), nil
}

// Following returns the first slot of the oldest span after the given slot of which the reader has an index, or
// the objects to rebuild one from. It is config.Forever if there is none.
func (s *Reader) Following(ctx context.Context, ch *config.Channel, after timeline.Slot) (timeline.Slot, error) {
	next, found, err := s.Last(ctx, object.Indexes(ch), object.MaxSlot)
	if err != nil {
		return 0, err
	} else if !found || next <= after {
		next = config.Forever
	}
	media, err := s.MediaFrom(ctx, ch, after+1)
	if err != nil {
		return 0, err
	}
	next = min(next, media)
	for none := after; next != config.Forever && next-none > 1; { // indexes are listed from new to old, so it bisects
		middle := none + (next-none)/2
		from, found, err := s.Last(ctx, object.Indexes(ch), middle)
		if err != nil {
			return 0, err
		}
		if found && from > after {
			next = from
		} else {
			none = middle
		}
	}
	return next, nil
}

// MediaFrom returns the first slot of the first track's oldest object that starts at or after a slot, or config.Forever.
func (s *Reader) MediaFrom(ctx context.Context, ch *config.Channel, slot timeline.Slot) (timeline.Slot, error) {
	keys, err := s.List(ctx, object.TrackDir(ch, 0), object.TracksFrom(ch, 0, slot), 1)
	for _, key := range keys {
		if from, _, ok := object.TrackSlots(ch, 0, key); ok && from >= slot {
			return from, err
		}
	}
	return config.Forever, err
}

// Segment reads one segment of a span.
func (s *Reader) Segment(ctx context.Context, ch *config.Channel, x *object.Index, track int, seg object.Segment) ([]byte, error) {
	key := object.TrackKey(ch, track, x.From, x.To)
	body, err := s.Get(ctx, key, seg.Offset, int64(seg.Size))
	if err != nil {
		return nil, err
	}
	defer func() { _ = body.Close() }()
	hedge.Answering(ctx)
	b, err := seg.Take(body)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	return b, nil
}

// Sample reads and checks one of an index's segments, at random, and returns its track. A filler passes.
func (s *Reader) Sample(ctx context.Context, ch *config.Channel, x *object.Index) (int, error) {
	for _, track := range rand.Perm(x.Tracks()) {
		if all := x.Track(track).Segments; len(all) > 0 {
			if _, err := s.Segment(ctx, ch, x, track, all[rand.N(len(all))]); !errors.Is(err, object.ErrLost) {
				return track, err
			}
		}
	}
	return 0, nil
}

// Newest reads the index that ends a channel's chain. It is nil if there is none.
func (s *Reader) Newest(ctx context.Context, ch *config.Channel) (*object.Index, error) {
	from, found, err := s.Last(ctx, object.Indexes(ch), object.MaxSlot)
	if !found {
		return nil, err
	}
	return s.IndexAt(ctx, ch, from)
}

// Rebuild makes the index of the span at from out of the indexes that its track objects start with.
func (s *Reader) Rebuild(ctx context.Context, ch *config.Channel, span int64, from timeline.Slot) (*object.Index, error) {
	var parts []*object.Index
	for track := range ch.Tracks {
		key := object.TrackKey(ch, track, from, object.SpanEnd(ch, span, from, 1))
		b, err := blob.Read(ctx, s.Reader, key, 0, object.MaxHeaderBytes(ch.Slots(span)))
		if errors.Is(err, blob.ErrNotFound) && track > ch.Lead() && !hasAnyFrom(ch, track, parts[ch.Lead()]) {
			break
		} else if err != nil {
			return nil, err
		}
		part, _, err := object.Decode(b)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", key, err)
		}
		if part.From != from || part.Fingerprint != ch.Fingerprint() {
			return nil, fmt.Errorf("%s: %w: it is not the object that its name says", key, object.ErrDamaged)
		}
		parts = append(parts, part)
	}
	return object.Join(parts)
}

// hasAnyFrom reports whether a span has the given track or a later one, as its lead track's index tells.
func hasAnyFrom(ch *config.Channel, track int, lead *object.Index) bool {
	for ; track < len(ch.Tracks); track++ {
		if slices.ContainsFunc(lead.Rows, func(row outcome.Row) bool { return ch.Has(track, row.Tracks[0].Marks) }) {
			return true
		}
	}
	return false
}
