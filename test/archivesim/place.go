package archivesim

import (
	"context"
	"errors"

	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/worker"
	"lockstep/internal/media/timeline"
)

var (
	errDown = errors.New("the archive is down")
	errFull = errors.New("the archive is full")
)

// objects is what a place has of one channel. A span is an index and two track objects.
type objects struct {
	index  spans
	tracks [2]spans
	banned spans // whose objects have bytes that may since have been taken down
}

func (o objects) whole() spans   { return o.index & o.tracks[0] & o.tracks[1] }
func (o objects) present() spans { return o.index | o.tracks[0] | o.tracks[1] }

// place is a folder or bucket. A backup is a copy of one.
type place struct {
	id       uint64 // 0 until it is claimed
	canary   int    // changes with each rollback
	channels [maxChannels]objects
}

func (p *place) size() (n int) {
	for _, o := range p.channels {
		n += o.index.count() + o.tracks[0].count() + o.tracks[1].count()
	}
	return n
}

// region is a region of the plan, and the state of its archive.
type region struct {
	n         int
	name      string
	left      bool
	packagers []*packager

	mounted  *place
	backups  []place
	down     int // as any count of faults, it is in force while above 0
	slow     int
	capacity int // in objects; 0 is no limit

	renamedFrom *region // until the catalog has heard that
}

// answers reports whether other regions can read the archive.
func (r *region) answers() bool {
	for _, p := range r.packagers {
		if p.workers != nil && p.paused == 0 && p.finds() {
			return r.down == 0
		}
	}
	return false
}

// shelf is the worker.Archive of one packager and channel. Each object takes a call of its own, and anything may
// happen between two calls: each goes to whatever is mounted by then.
type shelf struct {
	*packager
	c *channel
}

// call waits for the archive, and returns the channel's objects there. The caller may change those of the touched spans.
func (s shelf) call(touched spans) (*objects, error) {
	if !s.wait() || s.region.down > 0 {
		return nil, errDown
	}
	if !s.finds() {
		s.judge.strayed(s.region, s.c, touched)
	}
	return &s.region.mounted.channels[s.c.n], nil
}

// look is call for a reading. Another place misleads only about the spans that it has, and the packager's own lacks.
func (s shelf) look(at spans) (*objects, error) {
	o, err := s.call(0)
	if err == nil && !s.finds() {
		s.judge.strayed(s.region, s.c, at&o.whole()&^s.place.channels[s.c.n].whole())
	}
	return o, err
}

func (s shelf) List(_ context.Context, _ reconcile.Grid, from timeline.Slot) (worker.Page, error) {
	o, err := s.look(between(spanOf(from), maxSpans))
	if err != nil {
		return worker.Page{}, err
	}
	to := min(spanOf(from)+pick(s.world, 12, maxSpans), s.span()+1)
	page := between(spanOf(from), max(to, spanOf(from)+1))
	return worker.Page{To: s.c.slots(page)[1], Present: s.c.slots(o.present() & page), Whole: s.c.slots(o.whole() & page)}, nil
}

func (s shelf) Ensure(_ context.Context, _ reconcile.Grid, from timeline.Slot) (timeline.Slot, error) {
	n, next := spanOf(from), slotOf(spanOf(from)+1)
	o, err := s.look(one(n))
	if err != nil || o.whole().has(n) {
		return next, err
	}
	have, silent := s.sources()
	later := (have | o.index) &^ between(0, n+1) // as in spans.Archive, a hole ends at the archive's own next index too
	switch {
	case have.has(n):
		return next, s.write(n)
	case silent:
		return slotOf(min(later.first(), s.span())), worker.ErrUnavailable
	}
	return slotOf(min(later.first(), s.span())), worker.ErrNowhere
}

// sources returns what the stores and other regions that answer have, and whether any does not answer.
func (s shelf) sources() (have spans, silent bool) {
	for _, store := range s.stores {
		if store.down > 0 || s.cutOff > 0 {
			silent = true
		} else {
			have |= store.copies[s.c.n]
		}
	}
	for _, other := range s.present() {
		if other.answers() && other != s.region {
			have |= other.mounted.channels[s.c.n].whole()
		} else if other != s.region {
			silent = true
		}
	}
	return have, silent
}

func (s shelf) Lacks(_ context.Context, _ reconcile.Grid, name string, from, _ timeline.Slot) (bool, timeline.Slot, error) {
	n, next := spanOf(from), slotOf(spanOf(from)+1)
	o, err := s.look(one(n))
	if err != nil {
		return false, next, err
	}
	for _, other := range s.present() {
		if other.name == name && other.answers() {
			return o.whole().has(n) && !other.mounted.channels[s.c.n].index.has(n), next, nil
		}
	}
	return false, next, worker.ErrUnavailable
}

// write writes a span's objects, the index last.
func (s shelf) write(n int) error {
	takenDown := s.c.takenDown // as it was when the write began
	for part := range 3 {
		o, err := s.call(one(n))
		if err != nil {
			return err
		}
		object := [...]*spans{&o.tracks[0], &o.tracks[1], &o.index}[part]
		if object.has(n) {
			continue
		}
		if s.region.capacity > 0 && s.region.mounted.size() >= s.region.capacity {
			s.note("a write is refused for want of room")
			return errFull
		}
		*object |= one(n)
		if object != &o.index && !takenDown.has(n) {
			o.banned |= one(n)
		}
	}
	s.judge.writtenAt[s.c.n][n] = s.slot
	s.note("archived", s.name, s.c.n, n)
	return nil
}

func (s shelf) Erase(_ context.Context, _ reconcile.Grid, from, to timeline.Slot) error {
	o, err := s.call(0)
	if err == nil {
		o.banned &^= s.c.spans(reconcile.Range(from, to))
	}
	return err
}

func (s shelf) Delete(_ context.Context, _ reconcile.Grid, from timeline.Slot, _ reconcile.Slots) (timeline.Slot, error) {
	n := spanOf(from)
	for part := range 3 {
		o, err := s.call(one(n))
		if err != nil {
			return from, err
		}
		object := [...]*spans{&o.index, &o.tracks[0], &o.tracks[1]}[part]
		if object.has(n) {
			s.judge.checkDeletion(s.packager, s.c, n)
		}
		*object &^= one(n)
		o.banned &= o.tracks[0] | o.tracks[1]
	}
	s.note("deleted", s.name, s.c.n, n)
	return slotOf(n + 1), nil
}
