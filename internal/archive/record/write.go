// Package record writes a region's archive.
//
// A channel's archive is a chain of indexes, each starting where the one before ends. An index is
// written only after the objects that it refers to are durable, so the newest alone is all that a
// packager needs in order to resume. The one exception is noted in the archive beforehand: where
// recording must go on past something that it cannot get, the chain is marked as having holes from
// there (see Chain), and package mend fills them.
package record

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/claim"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/shelf"
	"lockstep/internal/cluster/config"
	"lockstep/internal/cluster/outcome"
	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/segments"
)

// StallTimeout ends a write that has not moved on by one segment for this long.
const StallTimeout = blob.WriteTimeout

// Live is what the packager knows from the stores. It is called from many goroutines.
type Live interface {
	// Rows returns the outcomes of [from, to), or false unless all are decided and none is below Floor.
	Rows(ch *config.Channel, from, to timeline.Slot) ([]outcome.Row, bool)
	// Floor returns the slot below which only archives know the outcomes.
	Floor(ch *config.Channel) timeline.Slot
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
	Own    *shelf.Shelf // reads Store
	Claim  claim.Claim
	Others func() shelf.Set
	Span   int64
	Live   Live
	Pace   *Pace
	Stats  *Stats
	// Takedowns returns those that are decided. Their segments are written as fillers.
	Takedowns func() config.Takedowns

	inits sync.Map // keys of the init segments that are known to be archived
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

// Objects archives all that an index refers to, but not the index. With lookFirst it asks for each
// object before it writes it, which is cheaper if some are there. An object that is Unobtainable is
// given to pass, and the rest go on if that returns nil.
func (w *Writer) Objects(ctx context.Context, ch *config.Channel, x *object.Index, lookFirst bool, pass func(error) error) error {
	if x.Blank() {
		return nil
	}
	settle := func(err error) error {
		if errors.As(err, new(Unobtainable)) && ctx.Err() == nil {
			return pass(err)
		}
		return err
	}
	stored := w.newStoreCopy(ch, x)
	defer func() { stored.scratch.Release() }()
	for track := range x.Tracks() {
		if err := settle(w.EnsureInits(ctx, ch, track, x, lookFirst)); err != nil {
			return err
		}
		if err := settle(w.ensureTrack(ctx, ch, x, track, stored, lookFirst)); err != nil {
			return err
		}
	}
	return nil
}

// ensure makes an object that starts with head durable, by calling write unless it is there
// already. wrote is false if another packager, or an earlier try, wrote it.
func (w *Writer) ensure(ctx context.Context, key string, head []byte, lookFirst bool, write func() error) (wrote bool, err error) {
	if lookFirst {
		if err := w.adopt(ctx, key, head); !errors.Is(err, blob.ErrNotFound) {
			return false, err
		}
	}
	switch err := write(); {
	case errors.Is(err, blob.ErrExists):
		return false, w.adopt(ctx, key, head)
	case errors.As(err, new(Unobtainable)):
		return false, err
	case err != nil:
		return false, fmt.Errorf("writing %s: %w", key, err)
	}
	w.Stats.Objects.Add(1)
	return true, nil
}

// ErrDiffers marks an object that is not what was decided.
var ErrDiffers = errors.New("it exists and differs from what was decided")

// adopt accepts an object that exists as the one that starts with head. A track object's head
// holds the digest of every segment in it.
func (w *Writer) adopt(ctx context.Context, key string, head []byte) error {
	ctx, cancel := context.WithTimeout(ctx, StallTimeout)
	defer cancel()
	found, err := blob.Read(ctx, w.Store, key, 0, int64(len(head)))
	if err != nil {
		return err
	}
	if !bytes.Equal(found, head) {
		return Unobtainable{fmt.Errorf("%s: %w; move it away, or run lockstep archive repair", key, ErrDiffers)}
	}
	return w.Store.Settle(ctx, key)
}

func (w *Writer) ensureSmall(ctx context.Context, key string, b []byte) (wrote bool, err error) {
	return w.ensure(ctx, key, b, false, func() error { return blob.Write(ctx, w.Store.Put, key, b) })
}

// ensureTrack archives one track of a span: from the stores, or else from another region.
func (w *Writer) ensureTrack(ctx context.Context, ch *config.Channel, x *object.Index, track int, stored *storeCopy, lookFirst bool) error {
	t, key := x.Track(track), object.TrackKey(ch, track, x.From, x.To)
	own := stored.handOver() // a write that has failed may still read its body
	wrote, err := w.ensure(ctx, key, t.Header, lookFirst, func() error {
		copied := &regionCopy{others: w.Others(), ch: ch, index: x, track: track}
		fromStores := x.From >= w.Live.Floor(ch)
		return WriteTrack(ctx, w.Store.Put, key, t, Withholding(w.Takedowns, ch, func(ctx context.Context, seg object.Segment) ([]byte, error) {
			var storeErr error
			if fromStores {
				b, err := own.next(ctx, track, seg)
				if storeErr = err; err == nil {
					return b, nil
				}
			}
			if err := w.Pace.wait(ctx, 1); err != nil {
				return nil, err
			}
			b, err := copied.next(ctx, seg)
			if err != nil {
				if storeErr != nil {
					err = fmt.Errorf("%w; %w (if its stores' disks are lost, see lockstep archive salvage)", storeErr, err)
				}
				return nil, err
			}
			fromStores = false
			w.Stats.CopiedBytes.Add(uint64(len(b)))
			return b, nil
		}))
	})
	if wrote {
		*stored = own
		w.Stats.Bytes.Add(uint64(t.Size))
	}
	return err
}
