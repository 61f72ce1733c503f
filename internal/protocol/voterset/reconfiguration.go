package voterset

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Ballot orders the attempts to decide a successor. Each belongs to one site, and 0 is none.
type Ballot uint32

// Leader returns the site that may propose in the ballot.
func (b Ballot) Leader() outcome.Site { return outcome.Site(b % outcome.Sites) }

// Round counts the attempts so far.
func (b Ballot) Round() int { return int(b / outcome.Sites) }

// Record is one member's part in deciding its voter set's successor. It is durable before a peer hears it.
//
// Invariant: with its first promise a member seals. It has voted on no slot from Seal, and binds
// itself to nothing more there until it knows the successor. A successor starts no lower than two
// members' seals, and any outcome needs one of those two, so no slot is decided by both voter sets.
type Record struct {
	Promised Ballot
	Seal     timeline.Slot
	Clear    timeline.Slot // at least Seal; from here it has made no offer or promise either
	VotedIn  Ballot
	Vote     Set
}

// Reach is how far a member has got: it has no vote from Voted on, and nothing binding from Bound on.
type Reach struct{ Voted, Bound timeline.Slot }

// Sealed reports whether the member takes part in a reconfiguration.
func (r *Record) Sealed() bool { return r.Promised != 0 }

func (r *Record) promise(b Ballot, from timeline.Slot, reach Reach) {
	if !r.Sealed() {
		r.Seal = max(from, reach.Voted)
		r.Clear = max(r.Seal, reach.Bound)
	}
	r.Promised = b
}

// Prepare starts a ballot for a successor that would start at from.
func (r *Record) Prepare(me outcome.Site, from timeline.Slot, reach Reach) {
	r.promise(Ballot((r.Promised.Round()+1)*outcome.Sites)+Ballot(me), from, reach)
}

// Invite promises a peer's first ballot before that peer has started it. The peer can then promise and vote in one write.
// It does nothing once the member has sealed. A promise only ever forbids, and the ballot still has one leader, which votes in it once.
func (r *Record) Invite(leader outcome.Site, from timeline.Slot, reach Reach) {
	if !r.Sealed() {
		r.promise(outcome.Sites+Ballot(leader), from, reach)
	}
}

// Follow promises a peer's ballot, if that is the highest.
func (r *Record) Follow(peer Record, reach Reach) {
	if peer.Promised > r.Promised {
		r.promise(peer.Promised, peer.Seal, reach)
	}
}

// Choice returns what the member may vote for now, given a peer's record. With free, no earlier vote
// binds it, and it must take its value from Fit.
func (r *Record) Choice(me outcome.Site, peer Record) (next Set, free, ok bool) {
	switch {
	case !r.Sealed() || peer.Promised != r.Promised || r.VotedIn == r.Promised:
		return next, false, false
	case peer.VotedIn == r.Promised:
		return peer.Vote, false, true
	case r.Promised.Leader() != me:
		return next, false, false
	case peer.VotedIn > r.VotedIn:
		return peer.Vote, false, true
	}
	return r.Vote, r.VotedIn == 0, true
}

// Fit makes a proposal safe beside a peer's promise. New members start above all that binds the two, so
// nothing of the old voter set counts among them. An end has no members, and stays where it is or fails.
func (r *Record) Fit(next Set, peer Record) (Set, bool) {
	if next.IsEnd() {
		return next, max(r.Seal, peer.Seal) <= next.From
	}
	next.From = max(next.From, r.Clear, peer.Clear)
	return next, true
}

// Cast votes for what Choice or Fit returned.
func (r *Record) Cast(next Set) { r.VotedIn, r.Vote = r.Promised, next }

// Decided reports whether the member and a peer have voted in one ballot, which makes Vote the successor.
func (r *Record) Decided(peer Record) bool { return r.VotedIn != 0 && r.VotedIn == peer.VotedIn }
