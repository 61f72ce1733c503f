package model

import "fmt"

// Rules of the archives' identities that can be left out.
const (
	NoClaim      Flaw = "a region reports an archive that another has claimed, and stores count regions"
	BlindClaim   Flaw = "a claim is written without a condition"
	OldIDCounted Flaw = "a new id does not void the old one's reports"
)

// SearchArchives has two regions record one segment and report it to a store. Their settings may name
// one place, a place may be wiped at any time, and reports may arrive late. The store frees the segment on two reports.
func SearchArchives(flaw Flaw) Result { return explore(archives{flaw}) }

type archives struct{ flaw Flaw }

const mostIDs = 4

type archivesState struct {
	aliased, begun bool // both regions reach place 0; either has acted
	places         [2]place
	regions        [2]recorder
	ids            uint8                // given out so far
	reports        [2][mostIDs + 1]bool // sent by each region under each id, and possibly still on their way
	heard          [2]uint8             // the newest id that the store knows for each region
	counted        [2][mostIDs + 1]bool // reports that the store goes by
	wiped          bool
	lost           uint8 // the id of an archive that was wiped with the segment in it
	freed          bool
}

type place struct {
	id, owner uint8
	holds     bool
}

type recorder struct {
	sawEmpty bool
	wrote    uint8 // the id under which it has written the segment
}

func (m archives) moves(s archivesState, do func(string, archivesState)) {
	if s.freed {
		return
	}
	if !s.begun {
		do("both regions are pointed at one place", changed(s, func(s *archivesState) { s.aliased = true }))
	}
	s.begun = true
	for r := range uint8(2) {
		m.record(s, r, do)
		for id := uint8(1); id <= s.ids; id++ {
			do(fmt.Sprintf("the store hears of region %d's id %d", r, id), m.hear(s, r, id))
		}
		if !s.wiped && s.places[r].id != 0 {
			do(fmt.Sprintf("place %d is wiped", r), changed(s, func(s *archivesState) {
				if s.places[r].holds {
					s.lost = s.places[r].id
				}
				s.places[r], s.wiped = place{}, true
			}))
		}
	}
	if count(s.counted[0][:]...)+count(s.counted[1][:]...) >= 2 {
		do("the store frees the segment", changed(s, func(s *archivesState) { s.freed = true }))
	}
}

func (m archives) record(s archivesState, r uint8, do func(string, archivesState)) {
	at := r
	if s.aliased {
		at = 0
	}
	p, me := s.places[at], s.regions[r]
	step := func(what string, change func(*archivesState)) {
		do(fmt.Sprintf("region %d %s", r, what), changed(s, change))
	}
	step("looks at its place", func(s *archivesState) { s.regions[r].sawEmpty = p.id == 0 })
	if me.sawEmpty && s.ids < mostIDs && (p.id == 0 || m.flaw == BlindClaim) {
		step("claims it", func(s *archivesState) {
			s.ids++
			s.places[at].id, s.places[at].owner, s.regions[r].sawEmpty = s.ids, r, false
		})
	}
	if p.id == 0 || p.owner != r && m.flaw != NoClaim {
		return
	}
	step("writes the segment", func(s *archivesState) { s.places[at].holds, s.regions[r].wrote = true, p.id })
	if me.wrote == p.id {
		step("checks the claim and reports", func(s *archivesState) { s.reports[r][p.id] = true })
	}
}

// hear delivers what a region has sent under an id. A connection keeps order, so an old id never follows a newer one.
func (m archives) hear(s archivesState, r, id uint8) archivesState {
	if !s.reports[r][id] || id < s.heard[r] {
		return s
	}
	if m.flaw != OldIDCounted {
		s.counted[r] = [mostIDs + 1]bool{}
	}
	s.heard[r], s.counted[r][id] = id, true
	return s
}

// wrong allows for an archive that was lost after its last report, which no store can know of.
func (archives) wrong(s archivesState) string {
	unknownLoss := s.lost != 0 && (s.heard[0] == s.lost || s.heard[1] == s.lost)
	if s.freed && count(s.places[0].holds, s.places[1].holds, unknownLoss) < 2 {
		return "a segment is freed that only one archive has"
	}
	return ""
}
