package model

import (
	"fmt"

	"lockstep/internal/outcome"
)

// Rules of giving up a copy under pressure that can be left out.
const (
	LeaverKeeps   Flaw = "a store that is giving a copy up says that it keeps it"
	StaleKeeps    Flaw = "an answer counts for a later departure"
	YieldAndLeave Flaw = "a store that yields to a peer goes on with its own departure"
	OnePeerKeeps  Flaw = "one peer's word is enough without an archive"
)

// SearchLeaving has three full disks give up their copies of one segment, each on its peers' word.
// Messages may be lost, late or repeated, stores may restart, and an archive may take the segment at any time.
func SearchLeaving(flaw Flaw) Result { return explore(leaving{flaw}) }

type leaving struct{ flaw Flaw }

// departures is how often each store may set out to give the copy up.
const departures = 2

type leavingState struct {
	stores   [outcome.Sites]leaver
	archived bool
}

type leaver struct {
	dropped, leaving bool
	nonce            uint8                           // of its latest departure
	keeps            [departures + 1]outcome.SiteSet // the peers that have answered each
}

func (m leaving) moves(s leavingState, do func(string, leavingState)) {
	do("an archive takes it", changed(s, func(s *leavingState) { s.archived = true }))
	for me := range outcome.Site(outcome.Sites) {
		at := s.stores[me]
		step := func(what string, change func(*leaver)) {
			do(fmt.Sprintf("store %d %s", me, what), changed(s, func(s *leavingState) { change(&s.stores[me]) }))
		}
		switch {
		case at.dropped:
			step("fetches it again", func(l *leaver) { l.dropped = false })
			continue
		case at.leaving:
			step("restarts, or gives up waiting", func(l *leaver) { l.leaving = false })
			if m.mayDrop(at, s.archived) {
				step("drops it", func(l *leaver) { l.dropped, l.leaving = true, false })
			}
		case at.nonce < departures:
			step("asks to leave", func(l *leaver) { l.leaving, l.nonce = true, l.nonce+1 })
		}
		m.answer(s, me, do)
	}
}

// answer has a store that holds the copy hear any question that a peer has ever sent.
func (m leaving) answer(s leavingState, me outcome.Site, do func(string, leavingState)) {
	for asker := range outcome.Site(outcome.Sites) {
		yields := asker < me
		if asker == me || s.stores[me].leaving && !yields && m.flaw != LeaverKeeps {
			continue
		}
		for nonce := range s.stores[asker].nonce {
			do(fmt.Sprintf("store %d tells %d that it keeps it", me, asker), changed(s, func(s *leavingState) {
				keeps := &s.stores[asker].keeps[nonce+1]
				if *keeps = keeps.With(me); yields && m.flaw != YieldAndLeave {
					s.stores[me].leaving = false
				}
			}))
		}
	}
}

func (m leaving) mayDrop(at leaver, archived bool) bool {
	keeps := at.keeps[at.nonce]
	if m.flaw == StaleKeeps {
		keeps |= at.keeps[at.nonce-1]
	}
	peers := count(keeps.Has(0), keeps.Has(1), keeps.Has(2))
	return peers == 2 || peers == 1 && (archived || m.flaw == OnePeerKeeps)
}

func (leaving) wrong(s leavingState) string {
	if count(!s.stores[0].dropped, !s.stores[1].dropped, !s.stores[2].dropped, s.archived) < 2 {
		return "the segment is in fewer than two places"
	}
	return ""
}
