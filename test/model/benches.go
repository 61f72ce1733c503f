package model

import (
	"fmt"

	"lockstep/internal/cluster/outcome"
	"lockstep/internal/store/bench"
)

// Rules of a bench's succession that can be left out.
const (
	AnyBench        Flaw = "a store that was replaced still helps to seat others"
	KeepsToken      Flaw = "a store that lost its disk keeps its seat"
	IgnoresVote     Flaw = "a leader follows its own file though a peer has voted"
	VotePastSeal    Flaw = "a store votes beyond its seal"
	SealOverVote    Flaw = "a store seals below its own vote"
	SuccessorOnBond Flaw = "a successor starts at a slot that its sealers have offered"
)

// SearchBenches moves a channel's sites one after the other, or ends it, while one slot is being voted on.
// It runs the production bench.Record.
//
// Each site has two lives. The second is a new store or the first after losing its disk, which are the same
// to a bench. Files may be missed, so a leader proposes any change, from either side of the slot. Each life
// learns of decisions at any time, or never.
func SearchBenches(flaw Flaw, b BenchBounds) Result { return explore(benches{flaw, b}) }

// BenchBounds limit a search of benches.
type BenchBounds struct {
	Successions uint8 // at most 3
	Leaders     int   // how many sites have a ballot on each bench
	HeldUp      bool  // one message at a time may arrive after any length of time
}

type benches struct {
	flaw Flaw
	BenchBounds
}

type benchesState struct {
	lives    [2 * outcome.Sites]life // by site, and then first or second
	decided  [outcome.Sites + 1]lineup
	known    uint8 // the number of the newest that is decided
	heldUp   motion
	lostDisk bool
	twice    bool // a bench has decided two successors
}

// lineup is a bench.Bench, packed. The slot is 0, so from is 0 or 1.
type lineup struct {
	second outcome.SiteSet // the sites whose second life is the member
	from   int8
	end    bool
}

// motion is what a life says of the succession of the newest bench that it knows.
type motion struct {
	sender, bench     uint8
	promised, votedIn uint8
	seal, clear       int8
	vote              lineup
}

type life struct {
	motion
	offered, voted uint8 // a bit for each bench on which it did so in the slot
}

func (l lineup) seats(who int) bool {
	return !l.end && l.second.Has(outcome.Site(who/2)) == (who%2 == 1)
}

func (l lineup) unpack() (b bench.Bench) {
	for who := range 2 * outcome.Sites {
		if l.seats(who) {
			b.Members[who/2].Store = uint64(who + 1)
		}
	}
	b.From = int64(l.from)
	return b
}

func pack(b bench.Bench) lineup {
	l := lineup{from: int8(b.From), end: b.IsEnd()}
	for site, member := range b.Members {
		if member.Store%2 == 0 && !l.end {
			l.second = l.second.With(outcome.Site(site))
		}
	}
	return l
}

func (m motion) record() bench.Record {
	return bench.Record{Promised: bench.Ballot(m.promised), Seal: int64(m.seal), Clear: int64(m.clear), VotedIn: bench.Ballot(m.votedIn), Vote: m.vote.unpack()}
}

func (m *motion) keep(r bench.Record) {
	m.promised, m.seal, m.clear, m.votedIn, m.vote = uint8(r.Promised), int8(r.Seal), int8(r.Clear), uint8(r.VotedIn), pack(r.Vote)
}

// benchOfSlot returns the bench that has the slot, as far as the first so many successions go.
func (s *benchesState) benchOfSlot(known uint8) uint8 {
	for known > 0 && s.decided[known].from > 0 {
		known--
	}
	return known
}

func (m benches) moves(s benchesState, do func(string, benchesState)) {
	for me, l := range s.lives {
		step := func(what string, change func(*benchesState)) {
			do(fmt.Sprintf("%c%d %s", 'a'+me/2, me%2+1, what), changed(s, change))
		}
		concerned := s.decided[l.bench].seats(me) || s.decided[s.known].seats(me) || s.decided[s.benchOfSlot(s.known)].seats(me)
		if l.bench < s.known && concerned {
			step("learns of a bench", func(s *benchesState) { s.lives[me].motion = motion{bench: l.bench + 1} })
		}
		if m.flaw == KeepsToken && !s.lostDisk {
			step("loses its disk", func(s *benchesState) { s.lives[me].motion, s.lostDisk = motion{bench: l.bench}, true })
		}
		m.slotMoves(&s, me, step)
		if l.bench < m.Successions && s.decided[l.bench].seats(me) {
			m.successionMoves(&s, me, step)
		}
	}
}

func (m benches) slotMoves(s *benchesState, me int, step func(string, func(*benchesState))) {
	l := s.lives[me]
	on := s.benchOfSlot(l.bench)
	if sealed := l.promised != 0 && l.seal == 0; !s.decided[on].seats(me) || sealed && m.flaw != VotePastSeal {
		return
	}
	step("offers", func(s *benchesState) { s.lives[me].offered |= 1 << on })
	for other, peer := range s.lives {
		if other != me && peer.offered&l.offered&(1<<on) != 0 {
			step("votes", func(s *benchesState) { s.lives[me].voted |= 1 << on })
		}
	}
}

func (m benches) reach(l life) (reach bench.Reach) {
	if l.voted != 0 && m.flaw != SealOverVote {
		reach.Voted = 1
	}
	if l.offered != 0 && m.flaw != SealOverVote && m.flaw != SuccessorOnBond {
		reach.Bound = 1
	}
	return reach
}

func (m benches) successionMoves(s *benchesState, me int, step func(string, func(*benchesState))) {
	l := s.lives[me]
	if site := me / 2; site < m.Leaders && int(l.promised) < outcome.Sites+site {
		r := l.record()
		r.Promised = min(r.Promised, 1) // its ballot of the first round is still to be had
		r.Prepare(outcome.Site(site), int64(s.decided[l.bench].from), m.reach(l))
		step("prepares", func(s *benchesState) { s.lives[me].keep(r) })
	}
	if m.HeldUp && l.promised != 0 && s.heldUp.promised == 0 {
		step("sends a motion that is held up", func(s *benchesState) { s.heldUp = l.motion; s.heldUp.sender = uint8(me) })
	}
	for other, peer := range s.lives {
		peer.sender = uint8(other)
		m.hear(s, me, peer.motion, step)
	}
	m.hear(s, me, s.heldUp, func(what string, change func(*benchesState)) {
		step(what+", late", func(s *benchesState) { change(s); s.heldUp = motion{} })
	})
}

func (m benches) hear(s *benchesState, me int, heard motion, step func(string, func(*benchesState))) {
	l, site := s.lives[me], outcome.Site(me/2)
	current := s.decided[l.bench]
	fromMember := heard.bench == l.bench && current.seats(int(heard.sender))
	if heard.promised == 0 || outcome.Site(heard.sender/2) == site || !fromMember && m.flaw != AnyBench {
		return
	}
	what := fmt.Sprintf("hears %c%d", 'a'+heard.sender/2, heard.sender%2+1)
	r, peer := l.record(), heard.record()
	r.Follow(peer, m.reach(l))
	settle := func(what string, r bench.Record) {
		step(what, func(s *benchesState) {
			if s.lives[me].keep(r); !r.Decided(peer) {
				return
			}
			next := l.bench + 1
			s.twice = s.known >= next && s.decided[next] != pack(r.Vote)
			s.decided[next], s.known, s.lives[me].motion = pack(r.Vote), max(s.known, next), motion{bench: next}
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

func (benches) wrong(s benchesState) string {
	if s.twice {
		return "a bench has two successors"
	}
	rightful := s.benchOfSlot(s.known)
	for on := range rightful {
		voters := 0
		for who, l := range s.lives {
			if l.voted&(1<<on) == 0 {
				continue
			}
			if voters++; s.decided[rightful].seats(who) && voters < 2 && l.bench >= rightful {
				return "a vote is carried from one bench to the next"
			}
		}
		if voters >= 2 {
			return "a slot has two sets of voters, or lies beyond the end"
		}
	}
	return ""
}
