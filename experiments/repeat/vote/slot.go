package vote

import (
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// Slot is what one voter knows of a slot: its own record, and the latest that it has heard from each other voter of the same voter set.
//
// Its methods may be called in any order without risking two outcomes, as long as Vote is given only what Joinable or Proposal returned.
type Slot struct {
	Me      Voter
	Quorums Quorums
	Records [Voters]paxos.Record
}

// Mine returns this voter's record, which must be on disk before it is sent or counted.
func (s *Slot) Mine() paxos.Record { return s.Records[s.Me] }

// Hear takes a voter's record.
func (s *Slot) Hear(from Voter, r paxos.Record) { s.Records[from] = s.Records[from].Merge(r) }

// Offer makes this voter's one offer, unless it has.
func (s *Slot) Offer(v outcome.Decree) { s.Hear(s.Me, paxos.Record{Offer: v}) }

// Promise gives up every ballot below the highest that a peer is known to have promised.
func (s *Slot) Promise(peer Voter) {
	if b := s.Records[peer].Promised; b > 0 && Voter(b.Leader()) != s.Me {
		s.Hear(s.Me, paxos.Record{Promised: b})
	}
}

// Prepare starts a ballot of this voter's, above every ballot that it knows of. Every quorum has a primary, so standbys need never lead.
func (s *Slot) Prepare() {
	if s.Me.IsStandby() {
		return
	}
	var highest paxos.Ballot
	for i := range s.Records {
		highest = max(highest, s.Records[i].Promised)
	}
	s.Hear(s.Me, paxos.Record{Promised: paxos.NewBallot(highest.Round()+1, outcome.Site(s.Me))})
}

// Joinable returns the highest ballot whose value is already fixed and in which this voter may vote:
// one that a peer has voted in, or ballot 0 once a quorum's offers match.
func (s *Slot) Joinable() (b paxos.Ballot, v outcome.Decree, ok bool) {
	v, ok = s.matchingOffers()
	for i := range s.Records {
		if r := &s.Records[i]; r.Voted && r.VotedIn >= b {
			b, v, ok = r.VotedIn, r.Vote, true
		}
	}
	return b, v, ok && s.mayVoteIn(b)
}

// Proposal reports whether this voter may vote in the ballot that it leads, because a quorum has promised it.
// If bound, it must vote for v; otherwise it may vote for anything.
func (s *Slot) Proposal() (v outcome.Decree, bound, ok bool) {
	b := s.Records[s.Me].Promised
	if b == 0 || Voter(b.Leader()) != s.Me || !s.mayVoteIn(b) {
		return v, false, false
	}
	promisers := s.those(func(r *paxos.Record) bool { return r.Promised == b })
	var latest paxos.Record
	for voter := range Voters {
		if promisers.Has(voter) {
			latest = latest.Merge(s.Records[voter])
		}
	}
	return latest.Vote, latest.Voted, s.Quorums.Has(promisers)
}

// Vote casts this voter's vote. For media, the bytes must be on its disk.
func (s *Slot) Vote(b paxos.Ballot, v outcome.Decree) {
	s.Hear(s.Me, paxos.Record{Promised: b, Voted: true, VotedIn: b, Vote: v})
}

// Decided returns the outcome and who holds it, once a quorum is known to have voted in one ballot.
func (s *Slot) Decided() (v outcome.Decree, holders Set, ok bool) {
	for i := range s.Records {
		one := &s.Records[i]
		if !one.Voted {
			continue
		}
		holders = s.those(func(r *paxos.Record) bool { return r.Voted && r.VotedIn == one.VotedIn && r.Vote == one.Vote })
		if s.Quorums.Has(holders) {
			return one.Vote, holders, true
		}
	}
	return v, 0, false
}

func (s *Slot) mayVoteIn(b paxos.Ballot) bool {
	mine := &s.Records[s.Me]
	return b >= mine.Promised && (!mine.Voted || b > mine.VotedIn)
}

func (s *Slot) matchingOffers() (outcome.Decree, bool) {
	for i := range s.Records {
		one := &s.Records[i]
		if one.Offered() && s.Quorums.Has(s.those(func(r *paxos.Record) bool { return r.Offer == one.Offer })) {
			return one.Offer, true
		}
	}
	return outcome.Decree{}, false
}

func (s *Slot) those(has func(*paxos.Record) bool) (set Set) {
	for v := range Voters {
		if has(&s.Records[v]) {
			set = set.With(v)
		}
	}
	return set
}
