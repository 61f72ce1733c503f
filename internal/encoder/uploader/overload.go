package uploader

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// What a store has no time for waits here, and not in the store's sockets. Here it costs the store nothing, a higher
// priority can pass it, and a reply may show that it is not needed. Three rules hold while a store says that it is overloaded:
//
//   - A track has one segment unanswered, and sends the rest in order. So tracks take turns, and are equally late.
//   - Channels below the highest priority share a few places, and do not stream. So the highest never queue behind many of them.
//   - So do segments that are already too late for viewers, who have stalled. These go last, one channel after another,
//     starting with the least late. A manifest needs a whole window of every track, so if all channels went on taking
//     turns, none would have one. With time for 600 of 900 channels, about 500 stay on air.

const (
	// overloadLasts spans the lull between the ends of two slots.
	overloadLasts = 3 * time.Second
	// backlogRest is how long ticks leave a backlog alone, unless the store's advice on it changes.
	backlogRest = 500 * time.Millisecond
	// The places keep a store busy. They are a tenth of the work of one slot, since it is the sender of a third of the tracks.
	tracksPerPlace, minPlaces = 32, 9
)

// overload is how one store's time is shared out.
type overload struct {
	holds    bool
	until    time.Duration
	top      int      // the highest priority of its channels
	yielding int      // uploads under way of lower ones
	places   int      // the most of those
	waiting  []*route // for a place among those
	called   *route   // whose turn it is, during drain
}

func (o *overload) ended(u *Upload, status int, now time.Duration) {
	if u.yields {
		o.yielding--
	}
	if status == Overloaded {
		o.until = now + overloadLasts
	}
}

// reviewOverload brings each store's up to date.
func (c *Uploader) reviewOverload(now time.Duration) {
	for _, s := range c.stores {
		s.overload.holds = now < s.overload.until
		if s.overload.holds {
			top, tracks := c.survey(s)
			s.overload.top, s.overload.places = top, max(tracks/tracksPerPlace, minPlaces)
		}
	}
}

// survey returns the highest priority of the channels that are on air through a store, and how many tracks they all have.
func (c *Uploader) survey(s *store) (top, tracks int) {
	top = math.MinInt
	for _, ch := range c.channels {
		onAir := len(ch.voters.routed) > 0 && ch.cfg.First <= ch.current && ch.current < ch.cfg.End
		if onAir && ch.voters.routed.At(ch.current).Store == s.name {
			top, tracks = max(top, ch.cfg.Priority), tracks+len(ch.tracks)
		}
	}
	return top, tracks
}

// yields reports whether a parcel makes way for those that have a higher priority, or can still be on time.
func (t *Track) yields(r *route, p *parcel) bool {
	o := &r.store.overload
	return o.holds && (t.channel.cfg.Priority < o.top || t.isStalled(r, p))
}

// isStalled reports whether a parcel of the live window is too late to keep its channel on air, and the store has not asked for it.
// It may wait here for half of the time in which it must be listed. The stores' own queues take the rest.
func (t *Track) isStalled(r *route, p *parcel) bool {
	ch := t.channel
	late := ch.sourceNow - ch.cfg.Segment.Times(p.slot+1)
	return late > outcome.PauseSlots*ch.cfg.SegmentDuration()/2 && ch.classOf(p.slot) == recent && !within(r.advice.urgent, p.slot)
}

// rest keeps ticks away from a track whose backlog waits for an overloaded store, or each would take the longer the later the
// store was. Its turn, an answer and a new segment still pump it at once.
func (t *Track) rest(now time.Duration) {
	hasBacklog := timeline.Slot(len(t.parcels)) > t.channel.cfg.Slots(outcome.PauseSlots)
	if hasBacklog && slices.ContainsFunc(t.routes, func(r *route) bool { return r.store.overload.holds }) {
		t.restsUntil = now + backlogRest
	}
}

// mustWait reports whether a parcel must wait for its store's sake. The track is pumped when it may go.
func (t *Track) mustWait(r *route, p *parcel) bool {
	o := &r.store.overload
	held := !within(r.advice.urgent, p.slot) && t.awaitsEarlier(r, p)
	if !held && t.yields(r, p) {
		held = p.State == Growing || !o.admit(r, p)
	}
	p.deferred = p.deferred || held && o.holds
	return held
}

// awaitsEarlier reports whether an earlier segment of the track goes first. A store that has fallen silent gets no second one either:
// it may be paused, and would have to read them all before it knew which are still needed.
func (t *Track) awaitsEarlier(r *route, next *parcel) bool {
	s := r.store
	if !s.overload.holds && !s.isSilent() && !next.deferred {
		return false
	}
	// A stream begins as the segment before it ends, and so is held up only by the one before that.
	gap := timeline.Slot(1)
	if next.State == Growing {
		gap++
	}
	return slices.ContainsFunc(t.parcels, func(p *parcel) bool {
		if p.slot > next.slot-t.channel.cfg.Slots(gap) {
			return false
		}
		unanswered := p.upload != nil && p.upload.route == r && !p.upload.again && p.upload.last.Last
		return unanswered || p.deferred && p.State != Growing && !t.isRetry(p) && t.routeOf(p) == r
	})
}

// classOf is the class of the parcel's slot, but that one which was deferred stays live within the window: no later slot can be listed before it.
// One that is on disk is not about to expire.
func (t *Track) classOf(p *parcel) class {
	c := t.channel.classOf(p.slot)
	if c == recent && p.deferred && !p.tried {
		return live
	}
	if c == expiring && t.isSaved(p) {
		return old
	}
	return c
}

// admit reports whether a route that yields may start an upload, and otherwise puts it in line.
func (o *overload) admit(r *route, p *parcel) bool {
	stalled := r.track.isStalled(r, p)
	hasTurn := o.called == r && (r.stalled || !stalled) // one that has stalled in line loses its place
	if o.yielding < o.places && (len(o.waiting) == 0 || hasTurn) {
		return true
	}
	if !r.yielded {
		r.yielded, r.stalled, r.waitsWith = true, stalled, r.track.channel.cfg.Start(p.slot)
		at := sort.Search(len(o.waiting), func(i int) bool { return r.passes(o.waiting[i]) })
		o.waiting = slices.Insert(o.waiting, at, r)
	}
	return false
}

// passes reports whether a route goes ahead of one that has yielded before it.
func (r *route) passes(other *route) bool {
	mine, theirs := r.track.channel, other.track.channel
	if mine.cfg.Priority != theirs.cfg.Priority {
		return mine.cfg.Priority > theirs.cfg.Priority
	}
	if !r.stalled || !other.stalled {
		return other.stalled
	}
	return cmp.Or(other.waitsWith.Compare(r.waitsWith), cmp.Compare(mine.topic.ID, theirs.topic.ID)) < 0
}

// drain gives free places to the routes that are first in line.
func (o *overload) drain(now time.Duration) {
	for len(o.waiting) > 0 && o.yielding < o.places {
		r := o.waiting[0]
		r.yielded, o.waiting, o.called = false, o.waiting[1:], r
		r.track.pump(now)
	}
	o.called = nil
}

// inLine puts a route behind all that have its channel's priority or a higher one.
func inLine(line []*route, r *route) []*route {
	at, _ := slices.BinarySearchFunc(line, r.track.channel.cfg.Priority, func(ahead *route, priority int) int {
		return cmp.Or(cmp.Compare(priority, ahead.track.channel.cfg.Priority), -1)
	})
	return slices.Insert(line, at, r)
}
