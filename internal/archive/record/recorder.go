package record

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

const (
	// Recording goes on without an object after this many tries, once as many later spans are decided.
	triesBeforeHole = 2

	// minPatience is added to two spans to give how long the stores may be silent before other regions are asked.
	minPatience = 3 * time.Second
)

// Recorder extends one channel's chain as its slots are decided. It keeps to the present: what the
// stores have freed, or nobody delivers, it leaves to a repairer. One goroutine takes its turns.
type Recorder struct {
	writer *Writer
	wrote  func(*object.Index)
	end    atomic.Pointer[timeline.Slot] // nil until it has been read from the archive
	wait   time.Duration                 // from a span being settled to writing it

	head       *object.Index // the newest index; nil if there is none
	current    bool          // nobody else is known to have written since head was read
	readySince time.Duration // when the next index was first seen to be settled; 0 if it is not
	readyTo    timeline.Slot // where that index ends
	putOff     time.Duration // how much longer than wait it waits, for its stores' sake
	askedAt    time.Duration // when other regions last had nothing to add
	hurrying   bool          // it wrote head itself and has not been idle since
	ended      bool          // the archive has the channel's end
	hasPeriod  bool          // and its last Period
	tries      int           // that have failed, on the next index
	paced      float64       // its part of the load that sets the pace
}

// NewRecorder returns a Recorder that writes each span a while after it is settled, and tells wrote of those that are whole.
func (w *Writer) NewRecorder(wait time.Duration, wrote func(*object.Index)) *Recorder {
	return &Recorder{writer: w, wrote: wrote, wait: wait}
}

// End returns where recording goes on, or false until that has been read from the archive. Any goroutine may call it.
func (r *Recorder) End() (timeline.Slot, bool) {
	end := r.end.Load()
	if end == nil {
		return 0, false
	}
	return *end, true
}

func (r *Recorder) extend(end timeline.Slot) { r.end.Store(&end) }

// Close gives up the Recorder's part of the pace.
func (r *Recorder) Close() { r.writer.Pace.claim(&r.paced, 0) }

// Head returns the newest index, or nil if there is none.
func (r *Recorder) Head() *object.Index { return r.head }

// Due returns when, by timeline.Mono, the next span is to be written; 0 if none is settled.
func (r *Recorder) Due() time.Duration {
	if r.readySince == 0 {
		return 0
	}
	return r.readySince + r.wait + r.putOff
}

// Turn does the next piece of work, and reports whether more may be waiting.
func (r *Recorder) Turn(ctx context.Context, ch *config.Channel) (more bool, err error) {
	r.writer.Pace.claim(&r.paced, float64(len(ch.Tracks))/ch.Duration().Seconds())
	if !r.current {
		if err := r.resume(ctx, ch); err != nil {
			return false, err
		}
	}
	if more, err = r.step(ctx, ch); err != nil {
		r.current = false // the other owner may get further meanwhile
		r.tries++
	}
	r.hurrying = r.hurrying && more
	return more, err
}

func (r *Recorder) step(ctx context.Context, ch *config.Channel) (more bool, err error) {
	w, from := r.writer, *r.end.Load()
	if from >= ch.End {
		return false, errors.Join(r.noteLastPeriod(ctx, ch), r.noteEnd(ctx, ch))
	}
	if lowWatermark := min(w.Live.LowWatermark(ch), ch.End); from < lowWatermark {
		return true, r.leap(ctx, ch, from, lowWatermark)
	}
	if r.readySince != 0 && !r.hasWaited(ch, r.readyTo) {
		return false, nil
	}
	x, err := plan(ch, w.Span, from, r.head, w.rowsToIndex)
	switch {
	case err != nil:
		return false, err
	case x == nil:
		r.readySince = 0
		return r.followOthers(ctx, ch, from)
	case !r.hasWaited(ch, x.To):
		return false, nil
	}
	later := min(x.To+ch.Slots(triesBeforeHole*w.Span), ch.End) - 1
	_, leftBehind := w.Live.Rows(ch, later, later+1)
	return true, r.write(ctx, ch, x, leftBehind)
}

// noteEnd archives that the channel has ended, which its last index does not show. A note that differs from
// both that index and the stores is damaged.
func (r *Recorder) noteEnd(ctx context.Context, ch *config.Channel) error {
	if r.ended {
		return nil
	}
	key, note := object.EndKey(ch), object.EndNote(ch.End)
	_, err := r.writer.ensureSmall(ctx, key, note)
	if errors.Is(err, ErrDiffers) && r.head != nil && r.head.To == ch.End {
		err = blob.Write(ctx, r.writer.Store.Replace, key, note)
	}
	r.ended = err == nil
	return err
}

// noteLastPeriod archives where the first Period of the last MPD starts, which its rows cannot tell once that slot has expired.
func (r *Recorder) noteLastPeriod(ctx context.Context, ch *config.Channel) error {
	if r.hasPeriod {
		return nil
	}
	mark, known := r.writer.Live.LastPeriod(ch)
	if !known {
		r.hasPeriod = !r.ended && r.writer.copyLastPeriod(ctx, ch)
		return nil
	}
	key, note := object.LastPeriodKey(ch), object.LastPeriodNote(mark)
	_, err := r.writer.ensureSmall(ctx, key, note)
	if errors.Is(err, ErrDiffers) { // it is damaged, or the cluster's window has changed
		err = blob.Write(ctx, r.writer.Store.Replace, key, note)
	}
	r.hasPeriod = err == nil
	return err
}

// hasWaited reports whether it is time to write the index that ends at a slot. Nobody waits with a backlog.
//
// One that falls due while its holders are behind is put off, once, by half a span. Waiting for them to catch up would bring
// all their channels' spans back at one moment, and would have no bound.
func (r *Recorder) hasWaited(ch *config.Channel, to timeline.Slot) bool {
	w := r.writer
	if r.readyTo = to; r.readySince == 0 {
		r.readySince, r.putOff = timeline.Mono(), 0
	}
	if !r.isDue(ch) {
		return false
	}
	if mayPutOff := r.putOff == 0 && w.HoldersBehind != nil; mayPutOff && w.HoldersBehind(ch, *r.end.Load()) {
		r.putOff = ch.Segment.Times(ch.Slots(w.Span)) / 2
		return r.isDue(ch)
	}
	return true
}

func (r *Recorder) isDue(ch *config.Channel) bool {
	if r.hurrying || timeline.Mono() >= r.Due() {
		return true
	}
	later := r.readyTo + ch.Segment.Into(r.wait+r.putOff) + 1
	_, overdue := r.writer.Live.Rows(ch, later, later+1)
	return overdue
}

// leap takes the chain to the stores' low watermark. Where a run of gaps is cut depends on the index before it,
// so it copies the one that ends there. While a region that may have it is silent, it leaps to the next
// media instead, and leaves the gaps to the repairer too.
func (r *Recorder) leap(ctx context.Context, ch *config.Channel, from, lowWatermark timeline.Slot) error {
	w := r.writer
	x, lacking := w.borrow(ctx, ch, from, lowWatermark-1)
	if lacking == nil && x.From >= from {
		return r.write(ctx, ch, x, true)
	}
	if silent := lacking != nil && !reader.Lacking(lacking); silent {
		var found bool
		if lowWatermark, found = nextMedia(ch, w.Span, lowWatermark, w.Live.Rows); !found {
			return fmt.Errorf("the stores have freed slot %d: %w", from, lacking)
		}
	}
	r.extend(lowWatermark)
	return nil
}

// followOthers records from another region while the stores say nothing of slots that are long over.
func (r *Recorder) followOthers(ctx context.Context, ch *config.Channel, from timeline.Slot) (more bool, err error) {
	w := r.writer
	patience := r.wait + ch.Segment.Times(ch.Slots(2*w.Span)) + minPatience
	over := min(ch.SlotAt(timeline.Now().Proven().Add(-patience)), ch.End)
	if over < object.SpanEnd(ch, w.Span, from, 1) || r.askedAt != 0 && timeline.Mono()-r.askedAt < patience {
		return false, nil
	}
	if _, known := w.Live.Rows(ch, from, over); known {
		return false, nil // a run of gaps that has not ended
	}
	x, _ := w.borrow(ctx, ch, from, from) // the stores may still come back
	if x == nil || x.From != from {
		r.askedAt = timeline.Mono()
		return false, nil
	}
	return true, r.write(ctx, ch, x, true)
}

// write archives the slots of x, the index last. With mayPass, an object that has stayed
// Unobtainable becomes a hole.
func (r *Recorder) write(ctx context.Context, ch *config.Channel, x *object.Index, mayPass bool) error {
	w := r.writer
	whole := true
	pass := func(cause error) error {
		if !mayPass || r.tries < triesBeforeHole {
			return cause
		}
		whole = false
		return nil
	}
	prior := Absent
	if r.tries > 0 {
		prior = Unindexed
	}
	if err := w.Objects(ctx, ch, x, prior, pass); err != nil {
		return err
	}
	wrote, err := w.ensureSmall(ctx, object.Indexes(ch).Key(x.From), x.Encode())
	if err != nil {
		return err
	}
	if whole {
		r.wrote(x)
	}
	r.head, r.readySince, r.tries, r.hurrying, r.current = x, 0, 0, wrote, wrote
	if wrote {
		r.extend(x.To)
	}
	return nil
}

// resume reads the end of the chain, at the same cost however old the channel is.
func (r *Recorder) resume(ctx context.Context, ch *config.Channel) error {
	ctx, cancel := context.WithTimeout(ctx, StallTimeout)
	defer cancel()
	w, end := r.writer, ch.First
	from, found, err := w.Own.Last(ctx, object.Indexes(ch), object.MaxSlot)
	if err != nil {
		return err
	}
	var head *object.Index
	if found {
		if head, err = w.Own.IndexAt(ctx, ch, from); reader.NeedsRewrite(err) {
			head, err = r.restore(ctx, ch, from)
		}
		if err != nil {
			return err
		}
		if end = object.SpanEnd(ch, w.Span, from, 1); head != nil {
			end, err = head.To, w.checkSpan(ch, head)
		}
		if err = errors.Join(err, w.Store.Settle(ctx, object.Indexes(ch).Key(from))); err != nil {
			return err
		}
	}
	before, _ := r.End()
	r.extend(end)
	if end > before {
		r.readySince, r.tries = 0, 0
	}
	r.head, r.current = head, true
	return nil
}

// restore replaces a damaged or unreadable newest index. If none is to be had, its span becomes a hole.
func (r *Recorder) restore(ctx context.Context, ch *config.Channel, from timeline.Slot) (*object.Index, error) {
	w := r.writer
	if x, err := w.FindIndex(ctx, ch, from); err == nil && x.From == from {
		return x, blob.Write(ctx, w.Store.Replace, object.Indexes(ch).Key(from), x.Encode())
	}
	return nil, nil
}
