package uploader

import (
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/encoder/spool"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// A store answers an upload from its own disk. So a complete segment that it has taken is kept until a store says that the slot
// is safe, which is usually with the next progress report. If its store says that it lacks the segment, that is pending again.
//
// One that is still not safe when it should have been listed is overdue. It moves to the spool as a spare, and leaves memory.

const (
	// maxOverdueBytes bounds the memory of overdue segments that the spool has yet to write. Any more are left to their stores.
	maxOverdueBytes = 256 << 20
	parcelBytes     = 2 << 10 // what each takes beside its media, roughly
	// maxResends ends the tries of a segment that its store accepts and does not keep.
	maxResends = 3
)

// kept is a track's segments that a store has taken, and whose slots are not known to be safe.
//
// Invariant: no slot is in both parcels and onDisk.
type kept struct {
	parcels []*parcel
	onDisk  spool.Slots
	resends map[timeline.Slot]int
}

func (k *kept) isEmpty() bool { return len(k.parcels) == 0 && len(k.onDisk) == 0 }

func (k *kept) slots() spool.Slots {
	all := k.onDisk
	for _, p := range k.parcels {
		all = all.Union(only(p.slot))
	}
	return all
}

func only(n timeline.Slot) spool.Slots { return span.Range(n, n+1) }

// taken moves a parcel that a store has accepted out of the track's lists.
func (t *Track) taken(p *parcel) {
	c, isThis := t.channel.uploader, func(other *parcel) bool { return other == p }
	isListed := slices.Contains(t.parcels, p) || slices.Contains(t.late.parcels, p)
	if !isListed || p.State != Complete || c.State == nil || c.Terms.NoResends {
		t.discard(&t.parcels, isThis)
		t.discard(&t.late.parcels, isThis)
		return
	}
	t.parcels, t.late.parcels = slices.DeleteFunc(t.parcels, isThis), slices.DeleteFunc(t.late.parcels, isThis)
	t.unkeep(only(p.slot), !p.spooled) // any that was made before the source jumped back
	if p.spooled {
		c.Spool.SetSpare(t.spooled.key, p.slot, true)
	}
	if p.isFromSpool() {
		t.kept.onDisk = t.kept.onDisk.Union(only(p.slot))
	} else {
		t.kept.parcels = append(t.kept.parcels, p)
	}
}

// unkeep takes some slots out of those that are kept, and perhaps out of the spool.
func (t *Track) unkeep(slots spool.Slots, withFiles bool) {
	c, k := t.channel.uploader, &t.kept
	var files spool.Slots
	if len(k.onDisk) > 0 {
		files, k.onDisk = k.onDisk.Intersect(slots), k.onDisk.Minus(slots)
	}
	k.parcels = slices.DeleteFunc(k.parcels, func(p *parcel) bool {
		if !slots.Has(p.slot) {
			return false
		}
		if p.spooled {
			files = files.Union(only(p.slot))
		}
		c.overdueBytes, p.overdueBytes = c.overdueBytes-p.overdueBytes, 0
		return true
	})
	if withFiles && len(files) > 0 {
		c.Spool.Drop(t.spooled.key, files)
	}
}

// release forgets those of some slots that are kept.
func (t *Track) release(slots spool.Slots) {
	for n := range t.kept.resends {
		if slots.Has(n) {
			delete(t.kept.resends, n)
		}
	}
	t.unkeep(slots, true)
}

// tendKept moves overdue segments to the spool. It follows tendSpool.
func (t *Track) tendKept() {
	ch, c, k := t.channel, t.channel.uploader, &t.kept
	if k.isEmpty() {
		return
	}
	written, givenUp := spool.Slots(nil), k.onDisk.Minus(t.spooled.saved)
	for _, p := range k.parcels {
		size := p.Size + parcelBytes
		switch {
		case p.spooled && t.spooled.saved.Has(p.slot):
			written = written.Union(only(p.slot))
		case ch.isPastKeep(p.slot) && ch.current >= p.keptUntil:
			givenUp = givenUp.Union(only(p.slot))
		case p.overdueBytes > 0 || ch.current-p.slot <= ch.cfg.Slots(outcome.PauseSlots):
		case c.overdueBytes+size > maxOverdueBytes:
			givenUp = givenUp.Union(only(p.slot))
		default:
			p.overdueBytes, c.overdueBytes = size, c.overdueBytes+size
			t.saveSpare(p)
		}
	}
	t.release(givenUp)
	t.unkeep(written, false)
	k.onDisk = k.onDisk.Union(written)
}

func (t *Track) saveSpare(p *parcel) {
	if to := t.channel.uploader.Spool; to != nil && !p.spooled {
		to.SaveSpare(t.spooled.key, p.slot, t.contentOf(p.Body, p.Size))
		p.spooled, t.spooled.inUse = true, true
	}
}

// hearCustody takes a store's word on the kept segments. Any store knows what is safe, but only that of the store which
// would be sent a segment counts for its lack.
func (t *Track) hearCustody(from *store, safe, lacked []wire.Pending) {
	if t.kept.isEmpty() {
		return
	}
	t.release(wire.SetOf(safe))
	if len(lacked) == 0 {
		return
	}
	for first, end := range t.kept.slots().Intersect(wire.SetOf(lacked)).Ranges() {
		for n := first; n < end; n++ {
			r := t.routeAt(n)
			if next := t.successorOf(r); r != nil && r.store == from || next != nil && next.store == from {
				t.resend(n)
			}
		}
	}
}

// resend makes a kept segment pending again.
func (t *Track) resend(n timeline.Slot) {
	k, hasSlot := &t.kept, func(p *parcel) bool { return p.slot == n }
	if k.resends[n] == maxResends {
		t.release(only(n))
		return
	}
	if slices.ContainsFunc(t.parcels, hasSlot) || slices.ContainsFunc(t.late.parcels, hasSlot) {
		return // it is being made again
	}
	if k.resends == nil {
		k.resends = map[timeline.Slot]int{}
	}
	k.resends[n]++
	if i := slices.IndexFunc(k.parcels, hasSlot); i >= 0 {
		was := k.parcels[i]
		*t.parcelOf(n) = parcel{Segment: was.Segment, slot: n, keptUntil: was.keptUntil, spooled: was.spooled, broken: true, tried: true}
	} else {
		t.spooled.onlyOnDisk = t.spooled.onlyOnDisk.Union(only(n))
	}
	if t.unkeep(only(n), false); t.spooled.inUse {
		t.channel.uploader.Spool.SetSpare(t.spooled.key, n, false)
	}
	t.channel.settled = false
}

// keptSlots returns those of each track for a progress report, or nil if none has any.
func (ch *Channel) keptSlots() (all [][]wire.Pending) {
	if !ch.keepsAny() {
		return nil
	}
	all = make([][]wire.Pending, len(ch.tracks))
	for i, t := range ch.tracks {
		all[i] = wire.RangesOf(t.kept.slots())
	}
	return all
}

func (ch *Channel) keepsAny() bool {
	return slices.ContainsFunc(ch.tracks, func(t *Track) bool { return !t.kept.isEmpty() })
}
