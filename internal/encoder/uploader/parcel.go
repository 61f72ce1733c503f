package uploader

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// State is how far a segment has got.
type State uint8

// A segment grows until it is short or complete. A short one may yet become complete.
const (
	Growing State = iota
	Short
	Complete
)

// Segment is what has been made of one slot so far.
type Segment struct {
	State State
	Body  Body // extends the last one, if that was Growing; nil while there is nothing to send
	Size  int  // in bytes, roughly, once it is finished
	// Evidence is what the Body of a complete one states, if anything.
	Evidence *outcome.Evidence
}

// parcel is a segment that no store has taken, or that is kept after that.
type parcel struct {
	Segment
	slot      timeline.Slot
	keptUntil timeline.Slot // if it was made long after its time, the slot before which it is not given up
	upload    *Upload       // under way
	broken    bool          // an upload of it has ended, so the next goes whole
	tried     bool          // an upload of all of it has failed
	deferred  bool          // overload has kept it from its first try; see overload.go
	spooled   bool          // it has been handed to the spool
	faults    int           // tries in a row in which a store found fault with the request

	overdueBytes int // its share of the Uploader's
}

// spurned reports whether a store will probably never take the parcel. One refusal may only mean
// that the upload broke off.
func (p *parcel) spurned() bool { return p.faults > 1 }

// Put hands over the newest state of a slot's segment. Call it as soon as the slot is begun, so that
// it is pending from then on. A complete copy is never replaced before a store has taken it.
func (t *Track) Put(n timeline.Slot, s Segment, now time.Duration) {
	if t.spooled.onlyOnDisk.Has(n) {
		return
	}
	if p := t.parcelOf(n); p.State != Complete {
		p.Segment = s
		if ch := t.channel; ch.classOf(n) == expiring {
			p.keptUntil = ch.current + ch.keep()/2
		}
	}
	if s.Body != nil {
		t.pump(now)
	}
}

// parcelOf makes one if the slot has none.
func (t *Track) parcelOf(n timeline.Slot) *parcel {
	at, found := slices.BinarySearchFunc(t.parcels, n, func(p *parcel, n timeline.Slot) int { return cmp.Compare(p.slot, n) })
	if !found {
		t.parcels = slices.Insert(t.parcels, at, &parcel{slot: n})
	}
	return t.parcels[at]
}

// IsGrowing reports whether a slot's segment has been begun, and is neither short nor complete.
func (t *Track) IsGrowing(n timeline.Slot) bool {
	return slices.ContainsFunc(t.parcels, func(p *parcel) bool { return p.slot == n && p.State == Growing })
}

// abandon gives up parcels, and ends their uploads with what has been made.
func (t *Track) abandon(which func(*parcel) bool) {
	t.abandonLate(which)
	t.discard(&t.parcels, func(p *parcel) bool {
		if !which(p) {
			return false
		}
		if p.upload == nil {
			t.channel.uploader.Abandoned(t.channel.cfg, t.index, p.slot)
			return true
		}
		p.State, p.upload.cut = max(p.State, Short), true
		t.proceed(p)
		return true
	})
}

// nextRetry returns the finished parcel that most needs another try, or nil. The live window goes
// newest first, since viewers wait for its edge. The rest go oldest first, before they expire. One
// that a store has spurned goes last, so that it holds up no other.
func (t *Track) nextRetry() *parcel {
	var newest, oldest, spurned *parcel
	for _, p := range slices.Backward(t.parcels) {
		switch {
		case p.State == Growing || !t.isRetry(p) || t.routeOf(p) == nil:
		case p.tried && p.slot >= t.channel.current:
			// After a jump back, a retry waits for the source to pass its slot again, and so tells the true time.
		case p.spurned():
			spurned = p
		case t.crowdedOut && !within(t.routeOf(p).advice.urgent, p.slot):
			oldest = p // a full store can free nothing until its oldest slots are archived
		case t.classOn(t.routeOf(p), p) == live:
			return p
		case t.channel.classOf(p.slot) == recent:
			newest = cmp.Or(newest, p)
		default:
			oldest = p
		}
	}
	return cmp.Or(newest, oldest, spurned)
}

// isRetry reports whether a parcel has missed its one chance to go at once.
func (t *Track) isRetry(p *parcel) bool { return p.tried || t.classOf(p) != live }
