package model

import (
	"fmt"

	"lockstep/internal/protocol/voterset"
)

// Rules of a site's first membership that can be left out.
const (
	OwnPlansWord Flaw = "a store is a first voter if its own plan gives it the channel"
	TrustsEmpty  Flaw = "a store that lost its disk takes every channel for new"
	OwnEdition   Flaw = "a store that lost its disk counts from its own edition, and not the log's"
)

// SearchFirstVoters creates a channel while one site's store is replaced and put back. It runs the production voterset.Memory.
//
// Each store skips any editions, and one may lose its disk and start on any. The site's first membership must be taken
// at most once, and exactly once if no disk is lost.
func SearchFirstVoters(flaw Flaw) Result { return explore(firstVoters{flaw}) }

type firstVoters struct{ flaw Flaw }

const (
	siteStores = 3
	editions   = 5
)

type firstVotersState struct {
	planned         [editions]uint8 // the site's store in each edition
	newest, created uint8           // editions; the channel is not in edition 0
	stores          [siteStores]candidate
	taken           uint8 // how often the first membership was
	lostDisk        bool
}

type candidate struct {
	edition    uint8
	hasChannel bool
	memory     voterset.Memory
}

func (m firstVoters) moves(s firstVotersState, do func(string, firstVotersState)) {
	commit := func(what string, store, created uint8) {
		if s.newest+1 < editions {
			do(what, changed(s, func(s *firstVotersState) { s.planned[s.newest+1], s.newest, s.created = store, s.newest+1, created }))
		}
	}
	if s.created == 0 {
		commit("the channel is created", s.planned[s.newest], s.newest+1)
	}
	for me := range uint8(siteStores) {
		step := func(what string, change func(*firstVotersState)) {
			do(fmt.Sprintf("store %d %s", me, what), changed(s, change))
		}
		at := s.stores[me]
		if me != s.planned[s.newest] {
			commit(fmt.Sprint("the site moves to store ", me), me, s.created)
		}
		for edition := at.edition + 1; edition <= s.newest; edition++ {
			step(fmt.Sprint("follows edition ", edition), func(s *firstVotersState) { m.follow(s, me, edition) })
		}
		if !s.lostDisk {
			step("loses its disk", func(s *firstVotersState) { s.stores[me], s.lostDisk = candidate{memory: voterset.Lost}, true })
		}
		if at.memory == voterset.Lost && (at.edition == s.newest || m.flaw == OwnEdition) {
			step("takes its edition for the newest", func(s *firstVotersState) { s.stores[me].memory = voterset.After(uint64(at.edition)) })
		}
	}
}

func (m firstVoters) follow(s *firstVotersState, me, edition uint8) {
	at := &s.stores[me]
	at.edition = edition
	if s.created == 0 || edition < s.created || at.hasChannel {
		return
	}
	at.hasChannel = true
	named := s.planned[s.created]
	if m.flaw == OwnPlansWord {
		named = s.planned[edition]
	}
	if named == me && (at.memory.Covers(uint64(s.created)) || m.flaw == TrustsEmpty) {
		s.taken++
	}
}

func (firstVoters) wrong(s firstVotersState) string {
	allHaveIt := count(s.stores[0].hasChannel, s.stores[1].hasChannel, s.stores[2].hasChannel) == siteStores
	switch {
	case s.taken > 1:
		return "a site's first membership is taken twice"
	case s.taken == 0 && allHaveIt && !s.lostDisk:
		return "nobody takes a site's first membership"
	}
	return ""
}
