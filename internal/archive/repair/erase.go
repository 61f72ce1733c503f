package repair

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/record"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// windowSpans is how many spans one listing covers, with room to spare.
const windowSpans = blob.MaxList - 100

// Erase rewrites each track object that has bytes of a takedown, with fillers in their place. It goes by listings
// and by the objects' own indexes, so it also finds those that no index refers to. An object that fails does not
// stop the others. It returns how many it has rewritten.
func (m Repairer) Erase(ctx context.Context, ch *config.Channel, t config.Takedown) (erased int, failed error) {
	first, end := t.Slots(ch)
	for from := object.SpanStart(ch, m.Span, first); from < min(end, ch.End); {
		to := min(object.SpanEnd(ch, m.Span, from, windowSpans), object.SpanEnd(ch, m.Span, end-1, 1))
		for track := range ch.Tracks {
			keys, err := m.listTrack(ctx, ch, track, from)
			if err != nil {
				return erased, errors.Join(failed, err)
			}
			for at := from; at < to; at = object.SpanEnd(ch, m.Span, at, 1) {
				key, listed := objectAt(keys, ch, track, at)
				if !listed {
					continue
				}
				switch did, err := m.eraseObject(ctx, ch, key, track, at, first, end); {
				case did:
					erased++
				case failed == nil && !errors.Is(err, blob.ErrNotFound): // retention may have been quicker
					failed = err
				}
			}
		}
		from = to
	}
	return erased, failed
}

func (m Repairer) listTrack(ctx context.Context, ch *config.Channel, track int, from timeline.Slot) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	return m.Store.List(ctx, object.TrackDir(ch, track), object.TracksFrom(ch, track, from), blob.MaxList)
}

// objectAt finds a span's object in a track's listing by its first slot alone. The rest of the name depends on
// where the channel ended, which a packager that hears no store does not know.
func objectAt(keys []string, ch *config.Channel, track int, from timeline.Slot) (string, bool) {
	prefix := object.TracksFrom(ch, track, from)
	if i, _ := slices.BinarySearch(keys, prefix); i < len(keys) && strings.HasPrefix(keys[i], prefix) {
		return keys[i], true
	}
	return "", false
}

// eraseObject sees to the slots [first, end) in the object of the span at from.
func (m Repairer) eraseObject(ctx context.Context, ch *config.Channel, key string, track int, from, first, end timeline.Slot) (bool, error) {
	x, layout, err := m.layoutOf(ctx, ch, key, track, from)
	if err != nil {
		return false, err
	}
	within := slices.DeleteFunc(slices.Clone(layout.Segments), func(s object.Segment) bool { return s.Slot < first || s.Slot >= end })
	if clean, err := m.onlyFillers(ctx, key, within); clean || err != nil {
		return false, err
	}
	all := m.Others().After(m.Own)
	err = record.WriteTrack(ctx, m.Store.Replace, key, layout, record.Withholding(m.Takedowns, ch, func(ctx context.Context, seg object.Segment) ([]byte, error) {
		b, err := all.Segment(ctx, ch, x, track, seg)
		if errors.Is(err, reader.ErrNoWholeCopy) && seg.Slot < m.Live.LowWatermark(ch) {
			return nil, object.ErrLost // a neighbour that is whole nowhere must not keep the rest on disk
		}
		return b, err
	}))
	return err == nil, err
}

// layoutOf reads a track object's own index, or if that is damaged the span's.
func (m Repairer) layoutOf(ctx context.Context, ch *config.Channel, key string, track int, from timeline.Slot) (*object.Index, object.Track, error) {
	reading, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	head, err := blob.Read(reading, m.Store, key, 0, object.MaxHeaderBytes(ch.Slots(m.Span)))
	if err != nil {
		return nil, object.Track{}, err
	}
	if x, _, err := object.Decode(head); err == nil && x.From == from && x.Fingerprint == ch.Fingerprint() {
		return x, x.Track(0), nil
	}
	x, err := reader.First(reading, m.Others().After(m.Own), func(ctx context.Context, s *reader.Reader) (*object.Index, error) {
		return s.IndexAt(ctx, ch, from)
	})
	if err != nil || track >= x.Tracks() {
		return nil, object.Track{}, slotsError(from, object.SpanEnd(ch, m.Span, from, 1), errors.Join(errNoLayout, err))
	}
	return x, x.Track(track), nil
}

var errNoLayout = errors.New("a track object is damaged and no index describes it; delete it by hand")

// onlyFillers reports whether neighbouring segments of an object have all been erased.
func (m Repairer) onlyFillers(ctx context.Context, key string, segments []object.Segment) (bool, error) {
	if len(segments) == 0 {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	last := segments[len(segments)-1]
	body, err := m.Store.Get(ctx, key, segments[0].Offset, last.Offset+int64(last.Size)-segments[0].Offset)
	if err != nil {
		return false, err
	}
	defer func() { _ = body.Close() }()
	return takeFillers(body, segments)
}

func takeFillers(body io.Reader, segments []object.Segment) (bool, error) {
	for _, seg := range segments {
		switch _, err := seg.Take(body); {
		case errors.Is(err, object.ErrTakenDown):
		case err == nil || errors.Is(err, object.ErrLost) || errors.Is(err, object.ErrDamaged):
			return false, nil
		default:
			return false, err
		}
	}
	return true, nil
}
