// Package paxos decides one slot of one track among three sites, with no leader and no I/O.
//
// It is single-decree Paxos in which the only message is a site's Record: all that the site has
// offered, promised and voted. Records only grow until their site forgets, so loss, repetition
// and reordering are harmless.
// A Record must be on disk before it is sent or counted.
//
// Slot holds the rules that keep the choice single, and knows nothing of time. policy.Contest decides when
// to use them.
package paxos

import "lockstep/internal/outcome"

// Ballot orders attempts to decide a slot. Ballot 0 belongs to no site: two matching offers open it.
type Ballot uint32

// NewBallot returns the ballot that a site leads in a round above 0.
func NewBallot(round uint32, leader outcome.Site) Ballot { return Ballot(round<<2 | uint32(leader)) }

// Round returns the ballot's round.
func (b Ballot) Round() uint32 { return uint32(b >> 2) }

// Leader returns the site that leads a ballot above 0.
func (b Ballot) Leader() outcome.Site { return outcome.Site(b & 3) }

// Stage is how far a site has come towards a gap. It steers timing only; no stage binds a vote.
type Stage uint8

const (
	// Waiting sites may still get a copy from their encoder.
	Waiting Stage = iota
	// NoCopy sites closed the slot short or saw it expire. An offer that follows overrides it.
	NoCopy
	// GivenUp sites have no copy and expect none from any other site.
	GivenUp
	// Abstains marks a site that may have forgotten its part in this slot, and so takes none.
	Abstains
)

// SaysNoCopy reports whether a site at this stage has said that it has none.
func (s Stage) SaysNoCopy() bool { return s == NoCopy || s == GivenUp }

// Record is one site's whole part in a slot.
type Record struct {
	Offer    outcome.Decree // its first complete copy; zero while it has made no offer
	Stage    Stage
	Promised Ballot // it votes in no lower ballot; for its own ballots, this is the prepare
	Voted    bool
	VotedIn  Ballot
	Vote     outcome.Decree // a vote for media means that the site holds the bytes
}

// Offered reports whether the site has made its offer.
func (r Record) Offered() bool { return !r.Offer.IsGap() }

// IsBlank reports whether the site has said nothing at all.
func (r Record) IsBlank() bool { return r == Record{} }

// AwaitsCopy reports whether the site has neither made its offer nor stopped waiting for its encoder.
func (r Record) AwaitsCopy() bool { return !r.Offered() && r.Stage == Waiting }

// Binding reports whether the record holds anything that its site must never forget.
func (r Record) Binding() bool { return r.Offered() || r.Promised > 0 || r.Voted }

// Holds reports whether the site has said that it holds v's bytes.
func (r Record) Holds(v outcome.Value) bool {
	return !v.IsGap() && (r.Offer.Value == v || r.Voted && r.Vote.Value == v)
}

// Clashes reports whether two sites voted differently in one ballot, so that neither vote shows what
// may have been decided. That takes a recovery while a witness of the forgotten part was out of reach.
func (r Record) Clashes(o Record) bool {
	return r.sharesBallot(&o) && r.Vote != o.Vote
}

// sharesBallot reports whether two sites have voted in the same one.
func (r *Record) sharesBallot(o *Record) bool { return r.Voted && o.Voted && r.VotedIn == o.VotedIn }

// Merge returns the later, field by field, of two records of one site.
func (r Record) Merge(o Record) Record {
	if !r.Offered() {
		r.Offer = o.Offer
	}
	r.Stage = max(r.Stage, o.Stage)
	r.Promised = max(r.Promised, o.Promised)
	if o.Voted && (!r.Voted || o.VotedIn > r.VotedIn) {
		r.Voted, r.VotedIn, r.Vote = true, o.VotedIn, o.Vote
	}
	return r
}
