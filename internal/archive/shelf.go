package archive

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// maxInitBytes is more than any store accepts.
const maxInitBytes = 4 << 20

// errForeign marks an index that was written under another configuration.
var errForeign = errors.New("the archive does not match the configuration")

// shelf reads one region's archive, and trusts nothing that it has not checked.
type shelf struct {
	blob.Reader
	region  string
	avoided atomic.Int64 // timeline.Mono until which other shelves are tried first
}

// list returns up to limit slots of a series, newest first, starting at or before the given one.
func (s *shelf) list(ctx context.Context, series object.Series, atMost timeline.Slot, limit int) ([]timeline.Slot, error) {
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

// last returns the newest slot of a series at or before the given one.
func (s *shelf) last(ctx context.Context, series object.Series, atMost timeline.Slot) (timeline.Slot, bool, error) {
	slots, err := s.list(ctx, series, atMost, 1)
	if len(slots) == 0 {
		return 0, false, err
	}
	return slots[0], true, nil
}

// oldest returns the first slot that retention has not deleted.
func (s *shelf) oldest(ctx context.Context, ch *config.Channel) (timeline.Slot, error) {
	mark, _, err := s.last(ctx, object.Expiries(ch), object.MaxSlot)
	return max(mark, ch.First), err
}

// indexAt reads the index whose first slot is from.
func (s *shelf) indexAt(ctx context.Context, ch *config.Channel, from timeline.Slot) (*object.Index, error) {
	key := object.Indexes(ch).Key(from)
	b, err := blob.Read(ctx, s, key, 0, object.MaxIndexBytes)
	if err != nil {
		return nil, err
	}
	x, rest, err := object.Decode(b)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", key, err)
	case x.Fingerprint != ch.Fingerprint():
		return nil, fmt.Errorf("%w: it holds a channel %s with another timeline or ladder; give the new one another name", errForeign, ch.Name)
	case len(rest) > 0 || x.From != from || x.Tracks() != len(ch.Tracks):
		return nil, fmt.Errorf("%s: %w: it is not the index that its name says", key, object.ErrDamaged)
	}
	return x, nil
}

// indexOver reads the index that covers a slot. guess is where it starts unless it is all gaps.
func (s *shelf) indexOver(ctx context.Context, ch *config.Channel, slot, guess timeline.Slot) (*object.Index, error) {
	x, err := s.indexAt(ctx, ch, guess)
	if errors.Is(err, blob.ErrNotFound) || err == nil && x.To <= slot {
		from, found, listErr := s.last(ctx, object.Indexes(ch), slot)
		if listErr != nil {
			return nil, listErr
		}
		if found {
			x, err = s.indexAt(ctx, ch, from)
		}
	}
	if err == nil && x.To <= slot {
		err = blob.ErrNotFound
	}
	return x, s.explain(ctx, ch, slot, err)
}

// indexFrom reads the index that starts at from. Regions that began their chains at different
// slots may have cut a run of gaps differently, so it also takes the rest of such a run.
func (s *shelf) indexFrom(ctx context.Context, ch *config.Channel, from timeline.Slot) (*object.Index, error) {
	x, err := s.indexOver(ctx, ch, from, from)
	if err != nil || x.From == from {
		return x, err
	}
	if !x.Blank() {
		return nil, fmt.Errorf("%w: slot %d is inside a span of %d slots", errForeign, from, x.Span)
	}
	rest := *x
	rest.From, rest.Rows = from, object.Append(nil, x.Rows, from, x.To)
	return &rest, nil
}

// following returns the first slot of the oldest index after the given slot. newest is known to be
// one. Listings run from new to old, so it bisects.
func (s *shelf) following(ctx context.Context, ch *config.Channel, after, newest timeline.Slot) (timeline.Slot, error) {
	for none := after; newest-none > 1; {
		middle := none + (newest-none)/2
		from, found, err := s.last(ctx, object.Indexes(ch), middle)
		if err != nil {
			return 0, err
		}
		if found && from > after {
			newest = from
		} else {
			none = middle
		}
	}
	return newest, nil
}

// explain turns "not found" into ErrExpired where retention is the cause.
func (s *shelf) explain(ctx context.Context, ch *config.Channel, slot timeline.Slot, err error) error {
	if !errors.Is(err, blob.ErrNotFound) {
		return err
	}
	oldest, listErr := s.oldest(ctx, ch)
	switch {
	case listErr != nil:
		return listErr
	case slot < oldest:
		return ErrExpired
	}
	return err
}

// segment reads one segment of a span.
func (s *shelf) segment(ctx context.Context, ch *config.Channel, x *object.Index, track int, seg object.Segment) ([]byte, error) {
	key := object.TrackKey(ch, track, x.From, x.To)
	body, err := s.Get(ctx, key, seg.Offset, int64(seg.Size))
	if err != nil {
		return nil, s.explain(ctx, ch, seg.Slot, err)
	}
	defer func() { _ = body.Close() }()
	b, err := seg.Take(body)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	return b, nil
}

// init reads a track's init segment.
func (s *shelf) init(ctx context.Context, ch *config.Channel, track int) ([]byte, error) {
	digest, err := s.initDigest(ctx, ch, track)
	if err != nil {
		return nil, err
	}
	key := object.InitKey(ch, track)
	b, err := blob.Read(ctx, s, key, 0, maxInitBytes)
	if err != nil {
		return nil, err
	}
	if outcome.Of(b).Digest != digest {
		return nil, fmt.Errorf("%s: %w: it does not match its digest", key, object.ErrDamaged)
	}
	return b, nil
}

func (s *shelf) initDigest(ctx context.Context, ch *config.Channel, track int) (outcome.Digest, error) {
	key := object.InitDigestKey(ch, track)
	text, err := blob.Read(ctx, s, key, 0, 64)
	if err != nil {
		return outcome.Digest{}, err
	}
	digest, err := outcome.ParseDigest(strings.TrimSpace(string(text)))
	if err != nil {
		return digest, fmt.Errorf("%s: %w: %w", key, object.ErrDamaged, err)
	}
	return digest, nil
}
