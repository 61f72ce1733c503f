package model

import (
	"fmt"
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// expand makes every move that any site can make.
func (m *search) expand(s state) {
	for me := range outcome.Site(outcome.Sites) {
		switch s.sites[me].standing {
		case voting:
			m.agree(s, me)
		case claiming:
			m.claim(s, me)
		default:
		}
		m.cleanUp(s, me)
		if s.losses < m.Losses {
			m.forget(s, me)
		}
		if m.Leases {
			m.lease(s, me)
		}
	}
}

// agree tries every step of the production rules, on every pair of records that may have been heard.
func (m *search) agree(s state, me outcome.Site) {
	slot := paxos.Slot{Me: me}
	mine, others := m.last(s.sites[me].sent), slot.Others()
	tried := []paxos.Record{mine}
	try := func(step func(*paxos.Slot)) {
		after := slot
		step(&after)
		r := after.Mine()
		votes := r.Voted != mine.Voted || r.VotedIn != mine.VotedIn
		if slices.Contains(tried, r) || r.Promised.Round() > m.Rounds || votes && s.sites[me].withholds {
			return
		}
		tried = append(tried, r)
		next := s
		next.sites[me].sent = m.publish(s.sites[me].sent, r)
		m.reach(next)
	}
	vote := func(b paxos.Ballot, v outcome.Decree) { try(func(s *paxos.Slot) { s.Vote(b, v) }) }

	slot.Records[me] = mine
	for _, v := range values[1 : 1+m.Digests] {
		try(func(s *paxos.Slot) { s.Offer(v) })
	}
	seconds := m.audible(s, me, others[1])
	for _, first := range m.audible(s, me, others[0]) {
		for _, second := range seconds {
			slot.Records[others[0]], slot.Records[others[1]] = first, second
			if mine.Clashes(first) || mine.Clashes(second) || first.Clashes(second) {
				m.fail(s, "one ballot has votes for two values")
			}
			try((*paxos.Slot).Prepare)
			if b, v, ok := slot.Joinable(); ok {
				vote(b, v)
			}
			for _, peer := range others {
				try(func(s *paxos.Slot) { s.Promise(peer) })
				if v, bound, ok := slot.Proposal(peer); ok && bound {
					vote(mine.Promised, v)
				} else if ok {
					for _, v := range values[:1+m.Digests] { // a gap or any copy, offered or not
						vote(mine.Promised, v)
					}
				}
				if m.Flaw == OfferIsVote && mine.Offered() && mine.Offer == slot.Records[peer].Offer {
					m.learn(s, mine.Offer)
				}
			}
			if m.Flaw == GapWithoutPrepare && slot.Leading() && !mine.Voted {
				vote(mine.Promised, outcome.Decree{})
			}
			if choice, ok := slot.Decided(); ok {
				m.learn(s, choice.Decree())
			}
		}
	}
}

// audible returns all that a site may hold as a peer's record. What it heard from an earlier
// incarnation may be merged with what it hears from this one, which allows more than the store does.
func (m *search) audible(s state, me, peer outcome.Site) (heard []paxos.Record) {
	for _, old := range append([]paxos.Record{{}}, m.lists[s.sites[me].stale[peer]]...) {
		heard = append(heard, old)
		for _, r := range m.lists[s.sites[peer].sent] {
			heard = append(heard, old.Merge(r))
		}
	}
	return heard
}

// learn lists an outcome: one store's announcement is enough for a packager. The site may go
// on voting, which allows more than the store does, until cleanUp ends its part.
func (m *search) learn(s state, v outcome.Decree) {
	index := uint8(1 + slices.Index(values[:], v))
	if s.listed != 0 && s.listed != index {
		m.fail(s, fmt.Sprintf("two outcomes: %s and %s", name(values[s.listed-1]), name(v)))
	}
	s.listed = index
	m.reach(s)
}

// cleanUp lets a low watermark pass a listed slot at any site, whether or not it has heard the outcome.
// Hearing the outcome from a peer does the same to a site, so it needs no move of its own.
func (m *search) cleanUp(s state, me outcome.Site) {
	at := &s.sites[me]
	if s.listed == 0 || at.standing == claiming || at.standing == cleaned {
		return
	}
	at.standing, at.stale = cleaned, [outcome.Sites]recordSet{}
	if m.Flaw == NoLowWatermark {
		at.standing, at.sent = voting, 0
	}
	m.reach(s)
}

// forget loses a disk, or finds it old. All that the site ever sent is still on its way to its peers.
// What was on its way to the site is lost with its connections.
func (m *search) forget(s state, me outcome.Site) {
	for peer := range s.sites {
		if at := &s.sites[peer]; peer != int(me) && at.standing == voting {
			for _, r := range m.lists[s.sites[me].sent] {
				at.stale[me] = m.with(at.stale[me], r)
			}
		}
	}
	s.sites[me] = site{standing: claiming, trusted: s.sites[me].trusted, withholds: m.Leases}
	s.losses++
	m.reach(s)
}

// claim has one peer sync the new incarnation, refuse the old from then on, and say if it holds anything.
func (m *search) claim(s state, me outcome.Site) {
	for peer := range outcome.Site(outcome.Sites) {
		if peer == me || s.sites[me].admitted.Has(peer) || s.sites[peer].standing == claiming {
			continue
		}
		for _, heard := range append([]paxos.Record{{}}, m.lists[s.sites[peer].stale[me]]...) {
			next := s
			at, witness := &next.sites[me], &next.sites[peer]
			if m.Flaw != OldIncarnation {
				if witness.stale[me] = 0; heard.Binding() {
					witness.stale[me] = m.with(0, heard)
				}
			}
			at.barred = at.barred || m.holdsAnything(*witness, heard)
			at.admitted = at.admitted.With(peer)
			if at.admitted.With(me) == 1<<outcome.Sites-1 || m.Flaw == OneAdmission {
				if at.standing = voting; at.barred && m.Flaw != WipedSiteVotes {
					at.standing = abstaining
				}
				at.admitted, at.barred = 0, false
			}
			m.reach(next)
		}
	}
}

func (m *search) holdsAnything(at site, heard paxos.Record) bool {
	switch at.standing {
	case voting:
		return m.last(at.sent).Binding() || heard.Binding() && m.Flaw != HeardIsNothing
	case abstaining:
		return m.Flaw != AbstainerIsEmpty
	default:
		return m.Flaw != LowWatermarkIsNothing
	}
}

// deniesVote reports whether a site would tell a packager that it has no part in the slot. One that
// is claiming gives no answer, and one that abstains answers as if it had voted.
func (m *search) deniesVote(at site) bool {
	return at.standing == voting && (!m.last(at.sent).Voted || m.Flaw == AnswerLearnedOnly)
}

// lease grants a lease, or lets it run out: first at the packager, whose timer started earlier.
func (m *search) lease(s state, me outcome.Site) {
	move := func(withholds, trusted bool) {
		next := s
		next.sites[me].withholds, next.sites[me].trusted = withholds, trusted
		m.reach(next)
	}
	at := s.sites[me]
	if m.deniesVote(at) {
		move(true, true)
	}
	move(at.withholds && at.trusted, false)
	move(m.Flaw != RestartEndsLease, at.trusted) // a restart
}
