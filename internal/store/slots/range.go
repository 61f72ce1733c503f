package slots

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// Range is undecided slots that all stand alike. It is a range-length encoding and no more, so
// that a day's outage costs one.
//
// Invariants: only a range of one slot has copies or offers. The site's offer, and its vote for
// media, name copies that were durable first.
type Range struct {
	// A visit reads these of every range, most of which it does not step. So they lie together, beside the range's slots.
	DueAt     time.Duration // running time, as of the last step
	ToldAt    [outcome.Sites]time.Duration
	Queued    [policy.FetchClasses]outcome.SiteSet // whose bytes it waits its turn for
	Contested bool                                 // it has left the straight path, and the general rules have it
	Unsaved   bool                                 // the step under way must save it
	copies    [outcome.Sites]Copy                  // oldest first

	policy.Contest
	own      Own
	ownValue outcome.Value
	Evidence outcome.Evidence // of that copy

	LackedElsewhere   bool // the store that this one stands in for has no copy
	DisownedElsewhere bool // and has the encoder's word for it
	regard            regard
	plan              wire.Plan // the newest that a peer has told of

	Lenders  [outcome.Sites]*health.Peer // of the copies in Lent
	InMemory bool                        // the disk has refused this site's copy; see package loans
	HeardIn  [outcome.Sites]uint32       // the incarnation that each peer's record is from

	// As of the last step.
	Role            Role
	Lending         bool
	LentAlternative outcome.Value // see Contest.Alternative
	CuesDue         bool          // more cues may be on their way
	SkipsDue        bool          // see catchup.Channel.AwaitsSkips
	FormatDue       bool          // see Track.AwaitsFormat
	Supply          policy.Supply
}

// Span is a Range with its slots.
type Span = span.Span[Range]

// Untold is the toldAt of a range that no peer has heard of from here.
var Untold = [outcome.Sites]time.Duration{health.Never, health.Never, health.Never}

// Own is what this site's encoder delivered for a slot.
type Own uint8

// The states of Own, in the order that they are reached.
const (
	OwnAbsent Own = iota
	OwnShort
	OwnComplete
	OwnChosen
)

// Copies returns the complete copies on this store's disk, oldest first, for reading. Those not in use are zero.
func (r *Range) Copies() *[outcome.Sites]Copy { return &r.copies }

// HasCopy reports whether there is any.
func (r *Range) HasCopy() bool { return !r.copies[0].IsGap() }

// Holds reports whether one of them has that value.
func (r *Range) Holds(v outcome.Value) bool {
	return slices.ContainsFunc(r.copies[:], func(held Copy) bool { return held.Value == v })
}

// Own returns what this site's encoder has delivered.
func (r *Range) Own() Own { return r.own }

// OwnValue returns the value of that, if it was complete.
func (r *Range) OwnValue() outcome.Value { return r.ownValue }

// HasMedia reports whether any site is known to have a copy, or this one is still after one.
func (r *Range) HasMedia() bool {
	if r.HasCopy() || r.InLine() {
		return true
	}
	for site := range r.Records {
		if record := &r.Records[site]; record.Offered() || !record.Vote.IsGap() || !r.Lent[site].IsGap() {
			return true
		}
	}
	return r.InMemory || r.Fetching()
}

// IsPlain reports whether a range is one slot of pictures or sound, and nothing has happened to this site's copies of it but that they have come.
func (t *Track) IsPlain(sp *Span) bool {
	r := &sp.Val
	if r.Contested || sp.To != sp.From+1 || t.IsText() || t.mayMixFormats() {
		return false
	}
	areJudged := r.regard.distrusting != 0 || r.Evidence.Stated() || !r.ownValue.Provenance.IsZero()
	return !areJudged && !r.InMemory && !r.InLine() && !r.LacksOffered()
}

// LacksOffered reports whether the copy that this site offered has gone bad. It cannot offer any other that it has, so it lends that.
func (r *Range) LacksOffered() bool {
	mine := r.Mine()
	return mine.Offered() && !r.Holds(mine.Offer.Value)
}

// HearLoan notes a copy that a store lends, or no longer does. It need not be its site's voter.
func (r *Range) HearLoan(p *health.Peer, lent outcome.Value) {
	if !lent.IsGap() || r.Lenders[p.Site] == p {
		r.Lent[p.Site], r.Lenders[p.Site] = lent, p
	}
}

// DropForgotten clears what a peer said before it lost state. After a recovery it offers and votes
// afresh, so its old word and its new could open one ballot for two values.
func (r *Range) DropForgotten(membership *Membership) {
	for site, p := range membership.Peers {
		if p != nil && r.HeardIn[site] != p.Stamp.Incarnation {
			r.HeardIn[site], r.Records[site] = p.Stamp.Incarnation, paxos.Record{}
		}
	}
}

// KeptBack reports whether this site has a copy that it does not offer, since it waits for cues or for its segment's format.
func (r *Range) KeptBack() bool { return (r.CuesDue || r.FormatDue) && r.HasCopy() }

// AtRisk reports whether peers may take this site's silence for the lack of a copy. One that is kept back is then lent.
func (r *Range) AtRisk(scene *policy.Scene) bool {
	return scene.Overdue || slices.ContainsFunc(r.Records[:], func(record paxos.Record) bool { return record.Stage >= paxos.NoCopy })
}

// InLine reports whether the range waits its turn to fetch. It is stepped when that comes.
func (r *Range) InLine() bool { return r.Queued != [policy.FetchClasses]outcome.SiteSet{} }

// AwaitsEncoder reports whether the range's next move depends on what the site's encoder may still deliver, which changes with no news.
func (r *Range) AwaitsEncoder() bool { return !r.HasCopy() && !r.InLine() }

// NextLook returns by when a visit must come to the range, which is of that age.
func (r *Range) NextLook(a agenda.Age, now time.Duration) time.Duration {
	if r.AwaitsEncoder() {
		return min(r.DueAt, now+agenda.Watch[a])
	}
	return r.DueAt
}
