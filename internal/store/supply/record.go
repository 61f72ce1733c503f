package supply

import (
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// Record is how well a site's encoder has lately delivered. No rule of the vote reads it: it tells an operator whether the site can stand alone.
type Record struct {
	Since  timeline.Slot           `json:"since,omitempty"`  // the first slot delivered since the store started, if that is recent
	Flawed span.Set[timeline.Slot] `json:"flawed,omitempty"` // slots that it passed over, or of which another site had a better copy
}

// With returns the record of a channel that has both tracks.
func (r Record) With(other Record) Record {
	if len(other.Flawed) > 0 {
		r.Flawed = r.Flawed.Union(other.Flawed)
	}
	return Record{max(r.Since, other.Since), r.Flawed}
}

// From leaves out what is older than a slot.
func (r Record) From(n timeline.Slot) Record {
	if r.Since < n {
		r.Since = 0
	}
	if len(r.Flawed) > 0 {
		r.Flawed = r.Flawed.Minus(span.Range(0, n))
	}
	return r
}

// Record returns the track's, which may go further back than policy.RecordSpan.
func (t *Track) Record() Record { return t.record }

// noteInRecord takes a slot that has been delivered, before Delivered counts it.
func (t *Track) noteInRecord(n timeline.Slot) {
	switch r := &t.record; {
	case t.delivered == 0:
		r.Since = n
	case n > t.delivered:
		r.Flawed = r.Flawed.Union(span.Range(t.delivered, n))
		*r = r.From(t.ch.SlotAt(t.ch.Now() - policy.RecordSpan))
	case n < t.delivered && r.Flawed.Has(n):
		r.Flawed = r.Flawed.Minus(span.Range(n, n+1))
		*r = r.From(t.ch.SlotAt(t.ch.Now() - policy.RecordSpan))
	}
}
