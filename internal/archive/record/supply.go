package record

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// supply writes the track objects of one span, in order, from wherever their segments are whole.
type supply struct {
	*Writer
	ch     *config.Channel
	index  *object.Index
	stored *storeCopy

	// regionsFirst is set once the stores have been silent on the span, so that it costs one wait and not one a track.
	regionsFirst atomic.Bool
}

func (w *Writer) newSupply(ch *config.Channel, x *object.Index) *supply {
	rows, told := w.Live.Rows(ch, x.From, x.To)
	s := &supply{Writer: w, ch: ch, index: x, stored: w.newStoreCopy(ch, x, rows)}
	silentAt, wereSilent := w.storesSilent.Load(ch.Name)
	s.regionsFirst.Store(!told || wereSilent && x.To <= silentAt.(timeline.Slot))
	return s
}

func (s *supply) close() { s.stored.scratch.Release() }

// write writes one track's object. With reuse it takes what it can from the object that is there.
func (s *supply) write(ctx context.Context, put blob.PutFunc, track int, reuse bool) error {
	var (
		t, key = s.index.Track(track), object.TrackKey(s.ch, track, s.index.From, s.index.To)
		stored = s.stored.handOver() // a write that has failed may still read its body
		copied = &regionCopy{others: s.Others(), ch: s.ch, index: s.index, track: track}
	)
	err := WriteTrack(ctx, put, key, t, Withholding(s.Takedowns, s.ch, func(ctx context.Context, seg object.Segment) ([]byte, error) {
		var kept error
		if reuse {
			b, err := s.Own.Segment(ctx, s.ch, s.index, track, seg)
			if kept = err; err == nil || errors.Is(err, object.ErrTakenDown) {
				return b, err
			}
		}
		b, err := s.fetch(ctx, &stored, copied, seg)
		if err != nil && errors.Is(kept, object.ErrLost) && !errors.Is(err, object.ErrTakenDown) {
			return nil, kept
		}
		return b, err
	}))
	if err == nil {
		*s.stored = stored
		s.Stats.Bytes.Add(uint64(t.Size))
	}
	return err
}

// fetch asks the stores and the other regions. Its error is the regions', since only theirs can be a verdict.
func (s *supply) fetch(ctx context.Context, stored *storeCopy, copied *regionCopy, seg object.Segment) (b []byte, err error) {
	var storeErr error
	fromStores := func() bool {
		if storeErr != nil || !stored.hasReady() && !s.Live.Stored(s.ch).Has(seg.Slot) {
			return false
		}
		b, storeErr = stored.next(ctx, copied.track, seg)
		s.regionsFirst.Store(storeErr != nil)
		if storeErr == nil {
			s.storesSilent.Delete(s.ch.Name)
		}
		return storeErr == nil
	}
	if !s.regionsFirst.Load() && fromStores() {
		return b, nil
	}
	if err := s.Pace.wait(ctx, 1); err != nil {
		return nil, err
	}
	mayBeMoving := storeErr == nil && s.Live.Stored(s.ch).Has(seg.Slot)
	b, err = copied.next(ctx, seg)
	if reader.Lacking(err) && mayBeMoving {
		if fromStores() {
			return b, nil
		}
		b, err = copied.next(ctx, seg) // a segment goes from the stores to the regions, so only in that order can it not be missed
	}
	switch {
	case err == nil:
		s.Stats.CopiedBytes.Add(uint64(len(b)))
		if storeErr != nil {
			s.storesSilent.Store(s.ch.Name, s.ch.SlotAt(timeline.Now().Wall))
		}
		return b, nil
	case errors.Is(err, object.ErrTakenDown):
		return nil, err
	case fromStores():
		return b, nil
	case storeErr != nil:
		return nil, fmt.Errorf("%w; %w (if its stores' disks are lost, see lockstep archive salvage)", storeErr, err)
	}
	return nil, err
}
