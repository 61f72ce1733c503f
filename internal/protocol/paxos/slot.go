package paxos

import "lockstep/internal/outcome"

// Slot is what one site knows of a slot: its own record and the latest heard from each peer.
//
// Its methods may be called in any order without risking two outcomes, as long as Vote is given
// only what Joinable or Proposal returned.
type Slot struct {
	Me      outcome.Site
	Records [outcome.Sites]Record
}

// Mine returns this site's record.
func (s *Slot) Mine() Record { return s.Records[s.Me] }

// Others returns the two other sites.
func (s *Slot) Others() [2]outcome.Site {
	a, b := s.Me.Others()
	return [...]outcome.Site{a, b}
}

// Third returns the site that is neither this one nor the given peer.
func (s *Slot) Third(peer outcome.Site) outcome.Site { return s.Me.Third(peer) }

// Hear takes a peer's record.
func (s *Slot) Hear(from outcome.Site, r Record) { s.Records[from] = s.Records[from].Merge(r) }

// Offer makes this site's one offer, unless it has.
func (s *Slot) Offer(v outcome.Decree) { s.Hear(s.Me, Record{Offer: v}) }

// Promise gives up every ballot below the highest that a peer is known to have promised.
func (s *Slot) Promise(peer outcome.Site) {
	if b := s.Records[peer].Promised; b > 0 && b.Leader() != s.Me {
		s.Hear(s.Me, Record{Promised: b})
	}
}

// Prepare starts a ballot of this site's, above every ballot it knows of.
func (s *Slot) Prepare() {
	highest := max(s.Records[0].Promised, s.Records[1].Promised, s.Records[2].Promised)
	s.Hear(s.Me, Record{Promised: NewBallot(highest.Round()+1, s.Me)})
}

// Leading reports whether this site has prepared a ballot and has still to vote in it.
func (s *Slot) Leading() bool {
	mine := s.Mine()
	return mine.Promised > 0 && mine.Promised.Leader() == s.Me && s.mayVoteIn(mine.Promised)
}

// Joinable returns the highest ballot whose value is already fixed and in which this site may vote:
// one that a peer has voted in, or ballot 0 once two offers match.
func (s *Slot) Joinable() (b Ballot, v outcome.Decree, ok bool) {
	v, ok = s.matchingOffers()
	for _, peer := range s.Others() {
		if r := s.Records[peer]; r.Voted && r.VotedIn >= b {
			b, v, ok = r.VotedIn, r.Vote, true
		}
	}
	return b, v, ok && s.mayVoteIn(b)
}

// Proposal reports whether this site may vote in the ballot it leads, on the strength of one peer's
// promise. If bound, it must vote for v; otherwise it may vote for anything.
func (s *Slot) Proposal(peer outcome.Site) (v outcome.Decree, bound, ok bool) {
	v, bound = s.Binding(peer)
	return v, bound, s.Leading() && s.Records[peer].Promised == s.Mine().Promised && !s.Mine().Clashes(s.Records[peer])
}

// Vote casts this site's vote. For media, the bytes must be on its disk.
func (s *Slot) Vote(b Ballot, v outcome.Decree) {
	s.Hear(s.Me, Record{Promised: b, Voted: true, VotedIn: b, Vote: v})
}

// Decided returns the outcome once two sites are known to have voted in one ballot.
func (s *Slot) Decided() (outcome.Choice, bool) {
	for i := range s.Records {
		a, b := &s.Records[i], &s.Records[(i+1)%outcome.Sites]
		if a.sharesBallot(b) && a.Vote == b.Vote {
			return outcome.Choice{Value: a.Vote.Value, Marks: a.Vote.Marks, Cues: a.Vote.Cues, Names: a.Vote.Names, Holders: s.holders(a.Vote.Value)}, true
		}
	}
	return outcome.Choice{}, false
}

func (s *Slot) mayVoteIn(b Ballot) bool {
	mine := s.Mine()
	return b >= mine.Promised && (!mine.Voted || b > mine.VotedIn)
}

// Binding returns the latest vote of this site and one peer, which a new ballot of the two must keep.
func (s *Slot) Binding(peer outcome.Site) (outcome.Decree, bool) {
	latest := s.Mine().Merge(s.Records[peer])
	return latest.Vote, latest.Voted
}

func (s *Slot) matchingOffers() (outcome.Decree, bool) {
	for i, a := range s.Records {
		if a.Offered() && a.Offer == s.Records[(i+1)%outcome.Sites].Offer {
			return a.Offer, true
		}
	}
	return outcome.Decree{}, false
}

func (s *Slot) holders(v outcome.Value) (set outcome.SiteSet) {
	for site, r := range s.Records {
		if r.Holds(v) {
			set = set.With(outcome.Site(site))
		}
	}
	return set
}
