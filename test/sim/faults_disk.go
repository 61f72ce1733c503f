package sim

import (
	"maps"
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// destroying returns a fault that loses data. Two copies survive that only at one site at a time.
func destroying(name string, begin func(s *storeNode) func()) fault {
	return fault{name, true, func(w *world, site outcome.Site) func() {
		if site != w.unlucky {
			return nil
		}
		return begin(w.storeAt(site))
	}}
}

const lostGoBetween = "empty disk at the only site that both others hear"

var diskFaultKinds = append(roomFaults, []fault{
	{"slow disk", true, func(w *world, site outcome.Site) func() {
		d, slower := &w.storeAt(site).disk, pick(w.dice, 300*ms, 2*time.Second, 6*time.Second)
		return together(add(&d.slowVotes, pick(w.dice, 0, slower)), add(&d.slowMedia, pick(w.dice, 0, slower, slower)))
	}},
	{"failing disk", true, func(w *world, site outcome.Site) func() {
		d := &w.storeAt(site).disk
		return add(pick(w.dice, &d.votesFail, &d.mediaFails), 1)
	}},
	{"full disk", true, func(w *world, site outcome.Site) func() {
		d := &w.storeAt(site).disk
		return together(add(&d.full, 1), add(&d.noRoomToFetch, w.dice.IntN(2)))
	}},
	{"every disk full", false, func(w *world, _ outcome.Site) func() {
		return each(w.stores, func(s *storeNode) func() { return add(&s.disk.full, 1) })
	}},
	destroying("empty disk", func(s *storeNode) func() {
		defer s.wipe()
		return s.kill()
	}),
	{lostGoBetween, false, func(w *world, _ outcome.Site) func() {
		undo := w.splitOthers(w.unlucky)
		w.observe()
		w.runFor(w.segment())
		w.awaitMoment(w.unlucky, isOutcome)
		s := w.storeAt(w.unlucky)
		s.kill()()
		s.wipe()
		w.runFor(grace)
		return undo
	}},
	destroying("old disk", func(s *storeNode) func() {
		b := s.backUp()
		s.runFor(s.dice.skewed(0, 8*time.Second))
		defer s.restore(b)
		return s.kill()
	}),
	destroying("corrupt votes log", func(s *storeNode) func() {
		undo := s.cutPower()
		s.lose(s.stamp.Position + 1000)
		s.amnesia = true
		s.votes.corrupt(s.dice)
		return undo
	}),
	destroying("unreadable votes log", func(s *storeNode) func() {
		undo := s.cutPower()
		s.lose(s.stamp.Position + 1000)
		s.amnesia = true
		back := s.dice.between(time.Second, 15*time.Second)
		for _, name := range slices.Sorted(maps.Keys(s.votes.names)) {
			f := s.votes.names[name]
			f.unreadable = true
			s.after(back, func() { f.unreadable = false })
		}
		return undo
	}),
	destroying("corrupt media", func(s *storeNode) func() {
		s.unseatFrom(s.now)
		for _, c := range s.media.copies {
			if c.intact() && s.dice.chance(0.5) {
				c.ruined = true
			}
		}
		return nothing
	}),
}...)
