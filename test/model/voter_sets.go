package model

import (
	"fmt"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/voterset"
)

// Rules of a voter set's reconfiguration that can be left out.
const (
	AnyVoterSet     Flaw = "a store that was replaced still helps to seat others"
	KeepsToken      Flaw = "a store that lost its disk keeps its seat"
	IgnoresVote     Flaw = "a leader follows its own file though a peer has voted"
	VotePastSeal    Flaw = "a store votes beyond its seal"
	SealOverVote    Flaw = "a store seals below its own vote"
	SuccessorOnBond Flaw = "a successor starts at a slot that its sealers have offered"
)

// SearchVoterSets moves a channel's sites one after the other, or ends it, while one slot is being voted on.
// It runs the production bench.Record.
//
// Each site has two incarnations. The second is a new store or the first after losing its disk, which are the same
// to a voter set. Files may be missed, so a leader proposes any change, from either side of the slot. Each life
// learns of decisions at any time, or never.
func SearchVoterSets(flaw Flaw, b VoterSetBounds) Result { return explore(voterSets{flaw, b}) }

// VoterSetBounds limit a search of voter sets.
type VoterSetBounds struct {
	Reconfigurations uint8 // at most 3
	Leaders          int   // how many sites have a ballot on each voter set
	HeldUp           bool  // one message at a time may arrive after any length of time
}

type voterSets struct {
	flaw Flaw
	VoterSetBounds
}

type voterSetsState struct {
	incarnations [2 * outcome.Sites]incarnation // by site, and then first or second
	decided      [outcome.Sites + 1]lineup
	known        uint8 // the number of the newest that is decided
	heldUp       proposal
	lostDisk     bool
	twice        bool // a voter set has decided two successors
}

// lineup is a bench.Bench, packed. The slot is 0, so from is 0 or 1.
type lineup struct {
	second outcome.SiteSet // the sites whose second life is the member
	from   int8
	end    bool
}

// proposal is what a life says of the reconfiguration of the newest voter set that it knows.
type proposal struct {
	sender, voterSet  uint8
	promised, votedIn uint8
	seal, clear       int8
	vote              lineup
}

type incarnation struct {
	proposal
	offered, voted uint8 // a bit for each voter set on which it did so in the slot
}

func (l lineup) memberships(who int) bool {
	return !l.end && l.second.Has(outcome.Site(who/2)) == (who%2 == 1)
}

func (l lineup) unpack() (b voterset.Set) {
	for who := range 2 * outcome.Sites {
		if l.memberships(who) {
			b.Members[who/2].Store = uint64(who + 1)
		}
	}
	b.From = int64(l.from)
	return b
}

func pack(b voterset.Set) lineup {
	l := lineup{from: int8(b.From), end: b.IsEnd()}
	for site, member := range b.Members {
		if member.Store%2 == 0 && !l.end {
			l.second = l.second.With(outcome.Site(site))
		}
	}
	return l
}

func (m proposal) record() voterset.Record {
	return voterset.Record{Promised: voterset.Ballot(m.promised), Seal: int64(m.seal), Clear: int64(m.clear), VotedIn: voterset.Ballot(m.votedIn), Vote: m.vote.unpack()}
}

func (m *proposal) keep(r voterset.Record) {
	m.promised, m.seal, m.clear, m.votedIn, m.vote = uint8(r.Promised), int8(r.Seal), int8(r.Clear), uint8(r.VotedIn), pack(r.Vote)
}

// voterSetOfSlot returns the voter set that has the slot, as far as the first so many successions go.
func (s *voterSetsState) voterSetOfSlot(known uint8) uint8 {
	for known > 0 && s.decided[known].from > 0 {
		known--
	}
	return known
}

func (m voterSets) moves(s voterSetsState, do func(string, voterSetsState)) {
	for me, l := range s.incarnations {
		step := func(what string, change func(*voterSetsState)) {
			do(fmt.Sprintf("%c%d %s", 'a'+me/2, me%2+1, what), changed(s, change))
		}
		concerned := s.decided[l.voterSet].memberships(me) || s.decided[s.known].memberships(me) || s.decided[s.voterSetOfSlot(s.known)].memberships(me)
		if l.voterSet < s.known && concerned {
			step("learns of a bench", func(s *voterSetsState) { s.incarnations[me].proposal = proposal{voterSet: l.voterSet + 1} })
		}
		if m.flaw == KeepsToken && !s.lostDisk {
			step("loses its disk", func(s *voterSetsState) {
				s.incarnations[me].proposal, s.lostDisk = proposal{voterSet: l.voterSet}, true
			})
		}
		m.slotMoves(&s, me, step)
		if l.voterSet < m.Reconfigurations && s.decided[l.voterSet].memberships(me) {
			m.reconfigurationMoves(&s, me, step)
		}
	}
}

func (m voterSets) slotMoves(s *voterSetsState, me int, step func(string, func(*voterSetsState))) {
	l := s.incarnations[me]
	on := s.voterSetOfSlot(l.voterSet)
	if sealed := l.promised != 0 && l.seal == 0; !s.decided[on].memberships(me) || sealed && m.flaw != VotePastSeal {
		return
	}
	step("offers", func(s *voterSetsState) { s.incarnations[me].offered |= 1 << on })
	for other, peer := range s.incarnations {
		if other != me && peer.offered&l.offered&(1<<on) != 0 {
			step("votes", func(s *voterSetsState) { s.incarnations[me].voted |= 1 << on })
		}
	}
}

func (m voterSets) reach(l incarnation) (reach voterset.Reach) {
	if l.voted != 0 && m.flaw != SealOverVote {
		reach.Voted = 1
	}
	if l.offered != 0 && m.flaw != SealOverVote && m.flaw != SuccessorOnBond {
		reach.Bound = 1
	}
	return reach
}

func (m voterSets) reconfigurationMoves(s *voterSetsState, me int, step func(string, func(*voterSetsState))) {
	l := s.incarnations[me]
	if site := me / 2; site < m.Leaders && int(l.promised) < outcome.Sites+site {
		r := l.record()
		r.Promised = min(r.Promised, 1) // its ballot of the first round is still to be had
		r.Prepare(outcome.Site(site), int64(s.decided[l.voterSet].from), m.reach(l))
		step("prepares", func(s *voterSetsState) { s.incarnations[me].keep(r) })
	}
	for leader := range m.Leaders {
		if r := l.record(); leader != me/2 {
			r.Invite(outcome.Site(leader), int64(s.decided[l.voterSet].from), m.reach(l))
			step(fmt.Sprintf("invites %c", 'a'+leader), func(s *voterSetsState) { s.incarnations[me].keep(r) })
		}
	}
	if m.HeldUp && l.promised != 0 && s.heldUp.promised == 0 {
		step("sends a motion that is held up", func(s *voterSetsState) { s.heldUp = l.proposal; s.heldUp.sender = uint8(me) })
	}
	for other, peer := range s.incarnations {
		peer.sender = uint8(other)
		m.hear(s, me, peer.proposal, step)
	}
	m.hear(s, me, s.heldUp, func(what string, change func(*voterSetsState)) {
		step(what+", late", func(s *voterSetsState) { change(s); s.heldUp = proposal{} })
	})
}

func (m voterSets) hear(s *voterSetsState, me int, heard proposal, step func(string, func(*voterSetsState))) {
	l, site := s.incarnations[me], outcome.Site(me/2)
	current := s.decided[l.voterSet]
	fromMember := heard.voterSet == l.voterSet && current.memberships(int(heard.sender))
	if heard.promised == 0 || outcome.Site(heard.sender/2) == site || !fromMember && m.flaw != AnyVoterSet {
		return
	}
	what := fmt.Sprintf("hears %c%d", 'a'+heard.sender/2, heard.sender%2+1)
	r, peer := l.record(), heard.record()
	r.Follow(peer, m.reach(l))
	settle := func(what string, r voterset.Record) {
		step(what, func(s *voterSetsState) {
			if s.incarnations[me].keep(r); !r.Decided(peer) {
				return
			}
			next := l.voterSet + 1
			s.twice = s.known >= next && s.decided[next] != pack(r.Vote)
			s.decided[next], s.known, s.incarnations[me].proposal = pack(r.Vote), max(s.known, next), proposal{voterSet: next}
		})
	}
	settle(what, r)
	next, free, ok := r.Choice(site, peer)
	if ok && !free && (m.flaw != IgnoresVote || peer.VotedIn == r.Promised) {
		r.Cast(next)
		settle(what+" and votes", r)
	} else if ok {
		for _, wished := range proposals(current) {
			if next, fits := r.Fit(wished.unpack(), peer); fits {
				r := r
				r.Cast(next)
				settle(fmt.Sprintf("%s and proposes %+v", what, pack(next)), r)
			}
		}
	}
}

// proposals returns an end, and a change of each site that has not had one.
func proposals(current lineup) []lineup {
	all := []lineup{{from: current.from, end: true}}
	for site := range outcome.Site(outcome.Sites) {
		if !current.second.Has(site) {
			all = append(all, lineup{second: current.second.With(site), from: current.from})
		}
	}
	return all
}

func (voterSets) wrong(s voterSetsState) string {
	if s.twice {
		return "a bench has two successors"
	}
	rightful := s.voterSetOfSlot(s.known)
	for on := range rightful {
		voters := 0
		for who, l := range s.incarnations {
			if l.voted&(1<<on) == 0 {
				continue
			}
			if voters++; s.decided[rightful].memberships(who) && voters < 2 && l.voterSet >= rightful {
				return "a vote is carried from one bench to the next"
			}
		}
		if voters >= 2 {
			return "a slot has two sets of voters, or lies beyond the end"
		}
	}
	return ""
}
