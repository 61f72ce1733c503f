// Package record writes a region's archive.
//
// A channel's archive is a chain of indexes, each starting where the one before ends. An index is
// written only after the objects that it refers to are durable, so the newest alone is all that a
// packager needs in order to resume. Where recording must go on past something that it cannot get, it leaves a hole, which
// package worker fills. The stores are told of nothing that a packager has not written or checked itself.
package record

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
)

// StallTimeout ends a write that has not moved on by one segment for this long.
const StallTimeout = blob.WriteTimeout

// Live is what the packager knows from the stores. It is called from many goroutines.
type Live interface {
	// Rows returns the outcomes of [from, to), or false unless all are decided and known.
	Rows(ch *config.Channel, from, to timeline.Slot) ([]outcome.Row, bool)
	// LowWatermark returns the slot below which the stores no longer vote.
	LowWatermark(ch *config.Channel) timeline.Slot
	// Stored returns the slots of which a store may have a copy: all from there on, and any that one has kept.
	Stored(ch *config.Channel) span.Set[timeline.Slot]
	// LastPeriod returns the bookmark of an ended channel's last window, if that is known.
	LastPeriod(ch *config.Channel) (outcome.Bookmark, bool)
	// Init returns an init segment, or nil. The zero digest stands for the track's first.
	Init(ch *config.Channel, name outcome.InitName) []byte
	// Segments fetches a segments.Run at the lowest priority: its first at least, and maybe not all.
	Segments(ctx context.Context, run []segments.Decided, scratch *segments.Scratch) ([][]byte, error)
}

// Stats counts what Writers have done.
type Stats struct{ Objects, Bytes, CopiedBytes atomic.Uint64 }

// Writer puts objects into one claimed archive, from the stores or else from other regions. It is
// safe for concurrent use, and two that write the same span at once do no harm.
type Writer struct {
	Store  blob.Store
	Own    *reader.Reader // reads Store
	Claim  ownership.Claim
	Others func() reader.Set
	Span   int64
	Live   Live
	Pace   *Pace
	Stats  *Stats
	// Takedowns returns those that are decided. Their segments are written as fillers.
	Takedowns func() config.Takedowns
	// HoldersBehind, if set, reports whether every store that could give a slot is late with live work.
	HoldersBehind func(*config.Channel, timeline.Slot) bool

	// storesSilent has, by channel, the slot that was on air when the stores last failed to give what another region had.
	// The spans before it are asked of the regions first, so that a backlog costs one wait and not one a span.
	storesSilent sync.Map

	once  sync.Once
	fresh *lru.Cache[string, struct{}] // see whole
	inits *lru.Cache[string, struct{}] // see archivedInits
}

// whole returns the keys of the track objects that were last written, or checked in full.
func (w *Writer) whole() *lru.Cache[string, struct{}] {
	w.once.Do(w.makeCaches)
	return w.fresh
}

// archivedInits returns the keys of init segments that are known to be archived. Each change of a channel's keys adds one.
func (w *Writer) archivedInits() *lru.Cache[string, struct{}] {
	w.once.Do(w.makeCaches)
	return w.inits
}

func (w *Writer) makeCaches() {
	w.fresh, _ = lru.New[string, struct{}](1 << 13) // fails only for a size below 1
	w.inits, _ = lru.New[string, struct{}](1 << 17)
}

// Unobtainable is the error of an object whose bytes no source gave, as opposed to one that the
// archive would not take.
type Unobtainable struct{ Cause error }

func (u Unobtainable) Error() string { return u.Cause.Error() }
func (u Unobtainable) Unwrap() error { return u.Cause }

// Fetch returns one segment of a track, from wherever the caller can get it.
type Fetch func(ctx context.Context, seg object.Segment) ([]byte, error)

// WriteTrack streams a track object. It takes as long as it needs while segments keep flowing.
func WriteTrack(ctx context.Context, put blob.PutFunc, key string, t object.Track, get Fetch) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(StallTimeout, cancel)
	defer watchdog.Stop()
	var lacked atomic.Pointer[error] // a write that has failed may still read its body
	err := put(ctx, key, t.Size, t.Body(func(seg object.Segment) ([]byte, error) {
		watchdog.Reset(StallTimeout)
		b, err := get(ctx, seg)
		if errors.Is(err, object.ErrLost) && !errors.Is(err, object.ErrTakenDown) {
			return nil, cmp.Or(ownership.MarkLost(ctx, put, key), err)
		}
		if err != nil && !errors.Is(err, object.ErrLost) {
			lacked.Store(&err)
		}
		return b, err
	}))
	if cause := lacked.Load(); err != nil && cause != nil {
		return Unobtainable{fmt.Errorf("%s: %w", key, *cause)}
	}
	return err
}

// Objects archives all that an index refers to, but not the index. An object that is Unobtainable is
// given to pass, and the rest go on if that returns nil.
func (w *Writer) Objects(ctx context.Context, ch *config.Channel, x *object.Index, prior Prior, pass func(error) error) error {
	settle := func(err error) error {
		if errors.As(err, new(Unobtainable)) && ctx.Err() == nil {
			return pass(err)
		}
		return err
	}
	from := w.newSupply(ch, x)
	defer from.close()
	for track := range x.Tracks() {
		if err := settle(w.EnsureInits(ctx, ch, track, x, prior != Absent)); err != nil {
			return err
		}
		if x.Blank() {
			continue // it has no track objects
		}
		if err := settle(w.ensureTrack(ctx, from, track, prior)); err != nil {
			return err
		}
	}
	return nil
}

// ensureTrack archives one track of a span. One that this Writer has just seen whole is not read again in
// full while the rest of its span is retried.
func (w *Writer) ensureTrack(ctx context.Context, from *supply, track int, prior Prior) error {
	key, exists := object.TrackKey(from.ch, track, from.index.From, from.index.To), false
	check := func() error {
		err := w.checkTrack(ctx, key, from.index.Track(track), prior != Indexed && !w.whole().Contains(key))
		exists = !errors.Is(err, blob.ErrNotFound)
		return err
	}
	_, err := w.ensure(ctx, key, prior != Absent, check, func(put blob.PutFunc) error { return from.write(ctx, put, track, exists) })
	if err == nil && prior != Indexed {
		w.whole().Add(key, struct{}{})
	}
	return err
}

// Rewrite replaces a track object, taking each segment from wherever it is whole, the damaged object
// included. If one is whole nowhere, the object stays as it was.
func (w *Writer) Rewrite(ctx context.Context, ch *config.Channel, x *object.Index, track int) error {
	from := w.newSupply(ch, x)
	defer from.close()
	return from.write(ctx, w.Store.Replace, track, true)
}
