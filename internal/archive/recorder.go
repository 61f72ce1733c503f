package archive

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"lockstep/internal/archive/object"
	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// recorder extends one channel's chain of indexes. Every packager runs one for every channel. They
// differ only in how long they wait before they write, and two that write at once do no harm.
type recorder struct {
	archive   *Archive
	assigned  atomic.Pointer[assignment] // nil once the channel has left the configuration
	turnBegan atomic.Int64               // timeline.Mono, from when a turn is queued until it ends; else 0

	// Used only by the recorder's own goroutine.
	head       *object.Index // the newest index in this region; nil if there is none
	planned    *object.Index // the one after it, once that is settled
	plannedFor *config.Channel
	givenUp    timeline.Slot // an operator has abandoned the slots below
	resumed    bool          // head has been read from the archive
	readySince time.Duration // when the next index was first seen to be settled; 0 if it is not
	movedAt    time.Duration // when head last changed, or other regions were last asked
	headAt     time.Duration // when head last changed
	deferUntil time.Duration // it has left the next index to another packager until then
	leading    bool          // it wrote head itself and has not been idle since
	wroteHead  bool
	paced      float64       // its part of the load that sets the pace
	hasInit    map[int]bool  // tracks whose init segment is known to be archived
	expiredAt  time.Duration // when retention last finished
	failures   int

	status ChannelStatus // guarded by archive.mu
}

// turn does the next piece of work, and reports whether more is waiting.
func (r *recorder) turn(ctx context.Context, ch *config.Channel, place placing) (more bool, err error) {
	if !r.resumed {
		if _, err := r.refresh(ctx, ch); err != nil {
			return false, err
		}
	}
	now, from := timeline.Mono(), r.below(ch)
	if from >= ch.End || now < r.deferUntil {
		return false, nil
	}
	live := r.archive.live
	freed := from < live.Floor(ch)
	if r.planned == nil || r.planned.From != from || r.plannedFor != ch || freed {
		r.plannedFor = ch
		if r.planned, err = plan(ch, r.archive.span, from, r.head, func(from, to timeline.Slot) ([]outcome.Row, bool) { return live.Rows(ch, from, to) }); err != nil {
			return false, err
		}
	}
	x := r.planned
	if x == nil && !freed {
		// Nothing to write. If that lasts, the stores may be out of reach while another region is not.
		if r.readySince = 0; now-r.movedAt < place.patience {
			r.leading = false
			return false, nil
		}
		r.movedAt = now
	} else if !r.hasWaited(ch, x, place, now) {
		return false, nil
	}

	// The archive is the truth: another packager may have moved on, or the disk may be a new one.
	if changed, err := r.refresh(ctx, ch); changed || err != nil {
		return changed, err
	}
	if !place.owner && !r.mayTakeOver(ctx, ch, place) {
		r.leading, r.deferUntil = false, now+place.wait
		return false, nil
	}
	borrowing := x == nil
	if borrowing {
		if moved, err := r.skipUnwanted(ctx, ch, place.retention); moved || err != nil {
			return moved, err
		}
		if x, err = r.borrow(ctx, ch, from); err != nil && !freed {
			return false, nil
		} else if err != nil {
			return false, fmt.Errorf("the stores have freed slot %d: %w", from, err)
		}
	}
	if err = r.write(ctx, ch, x); err == nil && borrowing {
		r.movedAt -= place.patience // the other region may have more: ask again at once
	}
	return true, err
}

// hasWaited reports whether it is this packager's time to write x, which is nil if the stores have
// freed it. The owner does not wait with a backlog, nor does anybody who is already clearing one.
func (r *recorder) hasWaited(ch *config.Channel, x *object.Index, place placing, now time.Duration) bool {
	if r.readySince == 0 {
		r.readySince = now
	}
	if r.leading || now-r.readySince >= place.wait {
		return true
	}
	if !place.owner || x == nil {
		return place.owner
	}
	later := x.To + ch.Segment.Into(place.wait) + 1
	_, overdue := r.archive.live.Rows(ch, later, later+1)
	return overdue
}

// below returns where the chain goes on.
func (r *recorder) below(ch *config.Channel) timeline.Slot {
	if r.head == nil {
		return max(ch.First, r.givenUp)
	}
	return max(r.head.To, r.givenUp)
}

// refresh reads the end of the chain, with one listing however old the channel is.
func (r *recorder) refresh(ctx context.Context, ch *config.Channel) (changed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	a := r.archive
	from, found, err := a.own.last(ctx, object.Indexes(ch), object.MaxSlot)
	switch {
	case err != nil:
		return false, err
	case r.resumed && found == (r.head != nil) && (!found || from == r.head.From):
		return false, nil
	}
	var head *object.Index
	if found {
		if head, err = a.own.indexAt(ctx, ch, from); errors.Is(err, object.ErrDamaged) {
			return false, fmt.Errorf("%w; run lockstep archive repair", err)
		} else if err != nil {
			return false, err
		}
		if err = errors.Join(r.checkSpan(head), a.store.Settle(ctx, object.Indexes(ch).Key(from))); err != nil {
			return false, err
		}
	}
	if head == nil || r.head != nil && head.To < r.head.To {
		r.hasInit = nil
	}
	r.advance(ch, head, false)
	return true, nil
}

func (r *recorder) checkSpan(x *object.Index) error {
	if x.Span != r.archive.span {
		return fmt.Errorf("%w: it was written in spans of %d slots, not %d; set the span back", errForeign, x.Span, r.archive.span)
	}
	return nil
}

// advance takes head, which must be durable, as the end of the chain, and tells the stores.
func (r *recorder) advance(ch *config.Channel, head *object.Index, leading bool) {
	r.head, r.planned, r.resumed, r.leading, r.wroteHead = head, nil, true, leading, leading
	r.readySince, r.movedAt, r.headAt = 0, timeline.Mono(), timeline.Mono()
	if head != nil {
		r.archive.live.Archived(ch, head.To)
	}
}

// write archives the slots of x. The index goes last, so it never refers to what is not there.
func (r *recorder) write(ctx context.Context, ch *config.Channel, x *object.Index) error {
	a := r.archive
	if r.hasInit == nil {
		r.hasInit = map[int]bool{}
	}
	stored := a.newStoreCopy(ch, x)
	for track := 0; track < len(ch.Tracks) && !x.Blank(); track++ {
		if !r.hasInit[track] && len(x.Track(track).Segments) > 0 {
			if err := a.ensureInit(ctx, ch, track); err != nil {
				return err
			}
			r.hasInit[track] = true
		}
		if err := a.ensureTrack(ctx, ch, x, track, stored); err != nil {
			return err
		}
	}
	from := r.below(ch)
	if r.head == nil && x.From > from {
		// A new archive simply starts where the others' history does.
		if err := markExpired(ctx, a.store, ch, x.From); err != nil {
			return err
		}
	}
	wrote, err := a.ensureSmall(ctx, object.Indexes(ch).Key(x.From), x.Encode())
	if err != nil {
		return err
	}
	if r.head != nil && x.From > from {
		a.counts.missedSlots.Add(uint64(x.From - from))
		a.complain("slots were deleted everywhere before this region could copy them", fmt.Errorf("%s: slots %d to %d", ch.Name, from, x.From))
	}
	r.advance(ch, x, wrote)
	return nil
}
