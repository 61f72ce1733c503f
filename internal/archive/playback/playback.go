// Package playback reads history for viewers, from this region's archive or whichever other delivers.
package playback

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/repair"
	"lockstep/internal/base/weighted"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// ErrGap is the answer for a slot that has no segment.
var ErrGap = errors.New("the slot is a gap")

// ErrNotHere is a Nearby read's answer for what the region's own archive lacks.
var ErrNotHere = errors.New("this region's archive lacks the slot")

const (
	// MaxRows bounds what one call of Rows holds in memory. A run of gaps is one row.
	MaxRows = 1 << 20

	cachedSlots       = 150_000          // about 75 MB with six tracks
	cachedFor         = 10 * time.Minute // so that what retention deletes is not listed for ever
	cachedRecordBytes = 64 << 20         // each render of a long window needs the record of every key period in it
	readAhead         = 64               // indexes
)

type cacheKey struct {
	channel string
	span    timeline.Slot // first slot of a span that the index covers
}

type cachedIndex struct {
	*object.Index
	until   time.Duration
	widened uint64 // the catalog's, when it was read
	whole   bool   // an archive was seen to have all its objects, after it had expired
}

// Reader is safe for concurrent use.
type Reader struct {
	Stats struct{ Remote, Damaged atomic.Uint64 } // reads

	// Unowed may be set before the first read. It is told of a channel with a span that is found though no region owes it, and must not wait.
	Unowed func(channel string)

	own       *reader.Reader
	others    func() reader.Set
	catalogOf func(channel string) *catalog.State
	harmed    func(repair.Harm)
	span      int64
	indexes   *lru.Cache[cacheKey, cachedIndex]
	records   *weighted.LRU[outcome.Digest, []byte]
	offers    recentOffers
}

// NewReader returns a Reader that tells harmed of what another region delivered and its own lacks.
// catalogOf returns an empty catalog while there is none.
func NewReader(own *reader.Reader, others func() reader.Set, catalogOf func(channel string) *catalog.State, span int64, harmed func(repair.Harm)) *Reader {
	indexes, _ := lru.New[cacheKey, cachedIndex](int(max(cachedSlots/span, 2*readAhead))) // fails only for a size below 1
	records := weighted.New[outcome.Digest, []byte](cachedRecordBytes, nil)
	return &Reader{own: own, others: others, catalogOf: catalogOf, harmed: harmed, span: span, indexes: indexes, records: records}
}

type nearby struct{}

// Nearby returns a context whose reads fail with ErrNotHere as soon as the region's own archive says that it
// lacks something, so they wait for other regions only while that one is slow or sick.
func Nearby(ctx context.Context) context.Context { return context.WithValue(ctx, nearby{}, true) }

// Forget drops what has been read so far.
func (r *Reader) Forget() { r.indexes.Purge() }

// Rows returns the outcomes of exactly the slots [from, to), with neighbouring gaps merged.
func (r *Reader) Rows(ctx context.Context, ch *config.Channel, from, to timeline.Slot) ([]outcome.Row, error) {
	rows := make([]outcome.Row, 0, max(0, min(to-from, readAhead*r.span)))
	o := r.offerOf(ch.EndingAt(config.Forever)) // the stores may have ended it later than the plan
	for next, ahead := from, from; next < to; {
		x, err := r.index(ctx, ch, o, next, true)
		if err != nil {
			return nil, err
		}
		if rows = object.Append(rows, x.Rows, next, to); len(rows) > MaxRows {
			return nil, fmt.Errorf("slots %d to %d are more than %d rows", from, to, MaxRows)
		}
		if next = x.To; next >= ahead && !x.Blank() {
			ahead = min(to, next+readAhead*x.Span)
			r.prefetch(ctx, ch, o, next, ahead, x.Span)
		}
	}
	for i, row := range rows {
		rows[i] = row.Padded(len(ch.Tracks))
	}
	return rows, nil
}

// prefetch caches the indexes of the spans in [from, to) at once, to hide the round trips.
func (r *Reader) prefetch(ctx context.Context, ch *config.Channel, o offer, from, to timeline.Slot, span int64) {
	var reads errgroup.Group
	for slot := from; slot < to; slot += span {
		if r.cached(ch, o, slot, true) == nil {
			reads.Go(func() error {
				_, err := r.index(ctx, ch, o, slot, true)
				return err
			})
		}
	}
	_ = reads.Wait() // Rows meets the error again, in order
}

// Segment returns a slot's bytes, checked against their checksum.
func (r *Reader) Segment(ctx context.Context, ch *config.Channel, track int, slot timeline.Slot) ([]byte, error) {
	o := r.offerOf(ch.EndingAt(config.Forever))
	x, err := r.index(ctx, ch, o, slot, false)
	if err != nil {
		return nil, err
	}
	if track >= x.Tracks() {
		return nil, ErrGap
	}
	seg, ok := x.Track(track).Find(slot)
	if !ok {
		return nil, ErrGap
	}
	body, err := readAnywhere(ctx, r, repair.Harm{Channel: ch, Slot: x.From, Track: track}, func(ctx context.Context, s *reader.Reader) ([]byte, error) {
		return s.Segment(ctx, ch, x, track, seg)
	})
	return body, r.explain(ctx, ch, o, slot, err)
}

// Init returns an init segment, checked against its digest.
func (r *Reader) Init(ctx context.Context, ch *config.Channel, name outcome.InitName) ([]byte, error) {
	coded, cached := r.records.Get(name.Digest)
	if cached {
		return coded, nil
	}
	coded, err := readAnywhere(ctx, r, repair.Harm{Channel: ch, Init: &name}, func(ctx context.Context, s *reader.Reader) ([]byte, error) {
		return s.Init(ctx, ch, name.Track, name.Digest)
	})
	if err == nil && !name.Digest.IsZero() && presentation.Is(coded) {
		r.records.Put(name.Digest, coded, int64(cap(coded)))
	}
	return coded, err
}

func (r *Reader) keyOf(ch *config.Channel, slot timeline.Slot) cacheKey {
	return cacheKey{ch.Name, object.SpanStart(ch, r.span, slot)}
}

func (r *Reader) cached(ch *config.Channel, o offer, slot timeline.Slot, toList bool) *object.Index {
	c, ok := r.indexes.Get(r.keyOf(ch, slot))
	if !ok || slot < c.From || slot >= c.To || timeline.Mono() >= c.until || c.widened != o.widened {
		return nil
	}
	if toList && !c.whole && !o.unexpired.Overlaps(slot, slot+1) {
		return nil
	}
	return c.Index
}

// index returns the index that covers a slot. A span that has expired and is wanted again may have come back in part, so toList
// needs an archive to have all of it.
func (r *Reader) index(ctx context.Context, ch *config.Channel, o offer, slot timeline.Slot, toList bool) (*object.Index, error) {
	if slot < ch.First || slot >= object.MaxSlot {
		return nil, reader.ErrNotArchived
	}
	if !o.offered.Overlaps(slot, slot+1) {
		return nil, reader.ErrExpired
	}
	if x := r.cached(ch, o, slot, toList); x != nil {
		return x, nil
	}
	key, whole := r.keyOf(ch, slot), toList && !o.unexpired.Overlaps(slot, slot+1)
	x, err := readAnywhere(ctx, r, repair.Harm{Channel: ch, Slot: key.span, Track: -1}, func(ctx context.Context, s *reader.Reader) (*object.Index, error) {
		if whole {
			return wholeIndex(ctx, s, ch, slot, key.span)
		}
		return s.IndexOver(ctx, ch, slot, key.span)
	})
	if err != nil {
		return nil, r.explain(ctx, ch, o, slot, err)
	}
	if r.Unowed != nil && !o.unexpired.Has(slot) {
		r.Unowed(ch.Name)
	}
	r.indexes.Add(key, cachedIndex{x, timeline.Mono() + cachedFor, o.widened, whole})
	return x, nil
}

// readAnywhere reads an object from this region or else another, and notes what it meets.
func readAnywhere[T any](ctx context.Context, r *Reader, what repair.Harm, read func(context.Context, *reader.Reader) (T, error)) (T, error) {
	var harmed atomic.Bool
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	answer, err := reader.First(ctx, r.others().After(r.own), func(ctx context.Context, s *reader.Reader) (T, error) {
		answer, err := read(ctx, s)
		switch {
		case s == r.own && ctx.Value(nearby{}) != nil && reader.Lacking(err):
			giveUp(ErrNotHere)
		case s == r.own && reader.NeedsRewrite(err):
			if harmed.Store(true); !errors.Is(err, blob.ErrNotFound) {
				r.Stats.Damaged.Add(1)
			}
		case s != r.own && err == nil:
			r.Stats.Remote.Add(1)
		}
		return answer, err
	})
	if err != nil && errors.Is(context.Cause(ctx), ErrNotHere) {
		return answer, ErrNotHere
	}
	if harmed.Load() && (err == nil || errors.Is(err, reader.ErrNoWholeCopy)) {
		r.harmed(what)
	}
	return answer, err
}
