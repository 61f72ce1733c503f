package uploader

import "slices"

// A store that has been replaced may never answer again. Its successor takes an earlier slot once it knows the outcome, and keeps
// the copy if that is a gap. Until then it refuses. So such a segment is offered as a late copy is, where a refusal holds up nothing
// else, and stays pending for its own store.

// successorOf returns the route to offer a route's segments on, if its store does not answer and a later one does. Otherwise it returns nil.
func (t *Track) successorOf(r *route) *route {
	if r == nil || r.store.answers() {
		return nil
	}
	for _, later := range slices.Backward(t.routes) {
		if r.to <= later.from && later.from <= t.channel.current && later.hasInit && later.store.answers() {
			return later
		}
	}
	return nil
}

// isServed reports whether some store that answers would be sent a route's segments.
func (t *Track) isServed(r *route) bool { return r.store.answers() || t.successorOf(r) != nil }

// nextForSuccessor returns a segment to offer, and its route, or nil. Known gaps go first, and then the oldest.
func (t *Track) nextForSuccessor() (*parcel, *route) {
	if len(t.routes) < 2 {
		return nil, nil
	}
	for _, list := range [...][]*parcel{t.late.parcels, t.parcels} {
		for _, p := range list {
			if r := t.successorOf(t.routeAt(p.slot)); r != nil && p.State == Complete && p.upload == nil && p.Body != nil {
				return p, r
			}
		}
	}
	return nil, nil
}
