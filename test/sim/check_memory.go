package sim

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
	"lockstep/internal/store"
)

// memory follows what a store's disk has lost, and who could tell.
type memory struct {
	era           int                        // counts losses
	lowWatermarks map[*channel]timeline.Slot // that it has announced in this era
	flooredAt     time.Duration              // when one last rose; what leaves with it for another peer may be older
	stamp         witness.Stamp              // the last that it sent
	untold        uint64                     // writes begun since it was first sent
	heard         map[*process]hearing

	suspect  bool   // the disk has lost something, and the store has not yet said that it lost state
	kept     uint64 // the position up to which a suspect disk is known to be whole
	declared bool   // the operator says so at each start, until a write has recorded it
	telltale *process
}

// hearing is the last stamp that was sent to a witness with nothing in its way.
type hearing struct {
	position    uint64
	incarnation int
}

// backup is a copy of a store's disk.
type backup struct {
	votes    *folder
	copies   []*heldCopy
	position uint64
}

func (s *storeNode) noteWitness(peer *process, h wire.Header) {
	if !s.suspect && !h.Starting && peer.healthy.lasted(s.now, time.Second) && s.linkedFor(s.place, peer.place, time.Second) && peer.reliable() {
		s.heard[peer] = hearing{position: h.Mine.Position, incarnation: peer.incarnation}
	}
}

func (p *process) reliable() bool {
	s, isStore := p.node.(*storeNode)
	return !isStore || s.seated.on
}

// checkMemory demands that a store says it lost state when it did, and never for a plain crash.
func (s *storeNode) checkMemory(h wire.Header) {
	switch {
	case h.Mine.Incarnation > s.stamp.Incarnation && s.stamp != witness.Stamp{} && s.era == 0:
		s.failf("a crash counts as forgetting", "%s", s.name)
	case s.suspect && h.LostState:
		s.mark("store knows that it forgot")
		s.suspect, s.telltale = false, nil
		clear(s.heard)
	case s.suspect && s.telltale != nil && !h.Starting:
		s.failf("old disk unnoticed", "%s votes, though %s is within reach and knows better", s.name, s.telltale.name)
	}
	if h.Mine != s.stamp {
		s.stamp, s.untold = h.Mine, 1
	}
}

// mustDeclare plays the operator, who declares a restored disk if no witness of its loss is within reach.
func (s *storeNode) mustDeclare(saved store.Saved) bool {
	if s.telltale = nil; !s.suspect || saved.Damaged || len(saved.Batches) == 0 || s.declared {
		return s.declared
	}
	for _, p := range s.everyProcess() {
		if h, ok := s.heard[p]; ok && h.position > s.kept && h.incarnation == p.incarnation && p.healthy.on && s.links[s.place][p.place].on {
			s.telltale = p
		}
	}
	if s.declared = s.telltale == nil || s.dice.chance(0.1); s.declared {
		s.telltale = nil
		s.mark("old disk declared")
	} else {
		s.mark("old disk left to its witnesses")
	}
	return s.declared
}

// watchWitnesses ends a run in the one case that the design excuses: an undeclared old disk whose
// witness goes out of reach.
func (s *storeNode) watchWitnesses() {
	if p := s.telltale; p != nil && s.up && (!p.healthy.on || p.incarnation != s.heard[p].incarnation || !s.links[s.place][p.place].on || s.pauses > 0) {
		s.mark("excused: an old disk's witness went out of reach")
		panic(excused{})
	}
}

// lose marks the start of a new era. The store must be down.
func (s *storeNode) lose(kept uint64) {
	if !s.suspect || kept < s.kept {
		s.kept = kept
	}
	s.era++
	s.suspect, s.lowWatermarks, s.telltale = true, map[*channel]timeline.Slot{}, nil
	s.misled = s.misled || s.wallError != 0 || s.source.shift != 0
	s.unseatFrom(s.now)
	for _, c := range s.media.copies {
		c.disowned = true
	}
}

// unseatFrom notes that the store may have lost its votes. If another site's has too, only `recover` may help.
func (s *storeNode) unseatFrom(t time.Duration) {
	s.awaitMembershipFrom(t)
	s.lostVotes = true
	s.twoLostState = s.twoLostState || slices.ContainsFunc(s.stores, func(other *storeNode) bool {
		return other.site != s.site && other.lostVotes && !other.seated.on
	})
}

// awaitMembershipFrom notes that a move gives the store a membership. That never calls for `recover`.
func (s *storeNode) awaitMembershipFrom(t time.Duration) {
	s.lostVotes = s.lostVotes && !s.seated.on
	s.seated.on, s.unseat = false, max(s.unseat, t)
}

func (s *storeNode) wipe() {
	s.lose(0)
	for _, c := range s.media.copies {
		c.ruined = true
	}
	s.votes, s.media = newFolder(), mediaLog{offset: s.media.offset}
}

func (s *storeNode) backUp() backup {
	votes, _ := s.votes.afterPowerCut(s.dice)
	return backup{votes, slices.Clone(s.media.copies), s.stamp.Position + s.untold}
}

func (s *storeNode) restore(b backup) {
	s.lose(b.position)
	s.amnesia, s.votes = true, b.votes
	s.media.copies = slices.DeleteFunc(s.media.copies, func(c *heldCopy) bool {
		c.ruined = c.ruined || !slices.Contains(b.copies, c)
		return c.ruined
	})
}
