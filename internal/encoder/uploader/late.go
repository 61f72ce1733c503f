package uploader

import (
	"net/http"
	"slices"
	"time"

	"lockstep/internal/protocol/wire"
)

// A complete segment whose slot has become a gap is a late copy. No viewer waits for it, but the archives keep it.
// So it is no longer pending, and goes when nothing else waits for the store: oldest first, one of a track at a time.
// Its failures hold up no other upload. It is given up after the same time as any other segment.

// maxLate is the most late copies that are under way to one store.
const maxLate = 16

// lateCopies is a track's.
type lateCopies struct {
	parcels []*parcel // in the order in which they were set aside
	sending bool
	retryAt time.Duration
}

// setAside takes the parcels of gaps out of the backlog. One that is under way goes on, and may come here later.
func (t *Track) setAside(gaps []wire.Pending) {
	if len(gaps) == 0 {
		return
	}
	t.recall(wire.SetOf(gaps))
	t.parcels = slices.DeleteFunc(t.parcels, func(p *parcel) bool {
		isLate := p.State == Complete && p.upload == nil && within(gaps, p.slot)
		if isLate && !slices.ContainsFunc(t.late.parcels, func(other *parcel) bool { return other.slot == p.slot }) {
			t.late.parcels = append(t.late.parcels, p)
		}
		return isLate
	})
}

func (t *Track) abandonLate(which func(*parcel) bool) {
	t.discard(&t.late.parcels, func(p *parcel) bool {
		gone := which(p)
		if gone && p.upload == nil {
			t.channel.uploader.Abandoned(t.channel.cfg, t.index, p.slot)
		}
		return gone
	})
}

func (s *store) roomForLate() bool {
	othersWait := slices.ContainsFunc(s.waiting[:late], func(waiting []*route) bool { return len(waiting) > 0 })
	return !othersWait && s.busy[late] <= min(s.pace, maxLate-1) && s.backlogBytes < maxBacklogBytes/2
}

// nextLate returns the late copy whose turn it is, and its route, or nil.
func (t *Track) nextLate() (*parcel, *route) {
	for _, p := range t.late.parcels {
		if r := t.routeOf(p); r != nil && t.successorOf(r) == nil {
			return p, r
		}
	}
	return t.nextForSuccessor()
}

// sendLate starts the next late copy, if it may.
func (t *Track) sendLate(now time.Duration) {
	if t.late.sending || t.retrying || now < t.late.retryAt {
		return
	}
	p, r := t.nextLate()
	if p == nil || !r.store.admit(r, late) {
		return
	}
	u := t.begin(r, late)
	u.Slot, u.parcels, u.size = p.slot, []*parcel{p}, p.Size
	r.store.backlogBytes += u.size
	p.upload, t.late.sending = u, true
	t.proceed(p)
}

// settleLate ends a late copy's upload. It is tried again a segment later, unless the store has taken it or never will.
func (t *Track) settleLate(u *Upload, status int, message string, now time.Duration) {
	c, p := t.channel.uploader, u.newest()
	accepted, lacksInit := status/100 == 2, status == http.StatusPreconditionFailed
	p.upload, t.late.sending = nil, false
	u.route.hasInit = u.route.hasInit && !lacksInit
	if findsFault(status) && !lacksInit && p.slot >= u.route.from { // a successor's refusal does not speak for the slot's own store
		p.faults++
	}
	if accepted {
		t.taken(p)
		return
	}
	// It goes last, since a store with no room may have kept it in memory, and be able to lend the next one too.
	if i := slices.Index(t.late.parcels, p); i >= 0 {
		t.late.parcels = append(slices.Delete(t.late.parcels, i, i+1), p)
	}
	t.late.retryAt = now + t.channel.cfg.SegmentDuration()
	c.Failed(u, status, message)
	if p.spurned() || c.Terms.NoResends {
		t.abandonLate(func(other *parcel) bool { return other == p })
	}
}
