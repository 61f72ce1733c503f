// Package membership decides which of a channel's slots this store votes on.
//
// The entry of the control log that creates a channel names its first three voters. Each voter set then decides its successor, by
// the rules of package voterset. That one decision moves a channel, admits a store that lost its disk, changes the tracks, and ends the channel.
// For example, when the plan moves a site from store a1 to a2 at slot 500, a2 sends Join. Two members seal, and choose
// {a2, b, c} from slot 500. [Channel.RoleAt] then says that a1 votes below 500, and a2 from there on.
//
// The part writes the table of memberships in slots.Channel, and queues its messages there. What else must follow from
// a call, it returns as [Actions].
//
//	first_voters     how a chain begins
//	voter_sets       how stores tell each other what is decided
//	reconfiguration  when to decide a successor; ladder and end are its two special cases
//	slow_member      how that is hastened when the member to be replaced is slow
//	memberships      the store's role in each slot
//	answers          what encoders and packagers are told
//	standoff         when only an operator's recovery can help; abstention is what follows one
//	earlier          what a new voter takes over
//	legacy, leaving  a channel that has ended, and one that has left the store's share
//	record, upgrade  the disk
package membership

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
	"lockstep/internal/store/health"
	"lockstep/internal/store/lease"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/supply"
)

// Self is what all the channels of one store share.
type Self struct {
	Memory voterset.Memory // durable

	id      uint64 // by config.NameID
	history *witness.History
	nonce   uint64
}

// Start names the store, before any channel follows a plan. boot must differ at each start.
func (s *Self) Start(name string, history *witness.History, boot uint64) {
	s.id, s.history, s.nonce = config.NameID(name), history, boot
}

func (s *Self) newToken() uint64 {
	s.nonce++
	return s.nonce + uint64(s.history.Now.Incarnation)<<32 | 1<<63
}

// BoundMemory lets a store that lost state be a first voter again, of the channels that are created after the log's current edition.
// A member of the log may be a moment behind, but an earlier incarnation voted only beside a peer that had the channel too.
func (s *Self) BoundMemory(current uint64, peers []*health.Peer) (changed bool) {
	if s.Memory != voterset.Lost {
		return false
	}
	for _, p := range peers {
		current = max(current, p.Edition)
	}
	s.Memory = voterset.After(current)
	return true
}

// Channel is a store's part in one channel's voter sets.
type Channel struct {
	*slots.Channel
	// Agreed says that a peer has the channel with the same fingerprint. Until then the store binds itself to nothing.
	Agreed bool

	stated statedVoters

	self   *Self
	supply *supply.Channel
	leases *lease.Channel

	// These are on disk.
	voterSets       voterset.Chain  // empty until a plan has had the channel
	token           uint64          // of this incarnation; see voterset.Member
	seized          uint64          // another that it answers to: 0 if it has forgotten no vote on the channel, or one from `recover`
	reconfiguration voterset.Record // on the last voter set
	admissions      *admissions     // from a record of version 1, until it has voter sets
	abstainsBelow   timeline.Slot   // it abstains from lower slots, or 0; see abstention.go
	lastPlan        lastPlan

	ending        ending
	ladder        ladderTurns
	legacy        legacy
	earlier       earlier
	reminded      reminder
	promisedAt    time.Duration // running time
	changedIn     timeline.Slot // the one that was being made when the store last learned of a voter set
	promisedIn    uint64        // the write that has the promise
	ally          *health.Peer  // the sender of the last proposal, if the two agreed on a new member
	joiners       [outcome.Sites]joiner
	standoffUntil time.Duration // a peer waits for a membership, as it does itself
	refusedSince  time.Duration // running time; see noteRefusal
	oldest        []oldest      // by track

	pending Actions // of the call under way
}

// Actions is what the store must do after a call, before its next write.
type Actions struct {
	Save       bool   // the channel's record
	Reopen     bool   // the memberships have changed, so any slot above the low watermark may need opening
	Halt       string // why the channel must halt, if it must
	EndedEarly bool   // the channel has ended before the plan says
}

// New returns a channel that has no voter set yet.
func New(supply *supply.Channel, leases *lease.Channel, self *Self) *Channel {
	return &Channel{Channel: supply.Channel, self: self, supply: supply, leases: leases}
}

func (ch *Channel) actions() Actions {
	do := ch.pending
	ch.pending = Actions{}
	return do
}

// Follow takes up a new Cfg and Tenures. lostState says that no peers have admitted this incarnation of the store yet.
func (ch *Channel) Follow(lostState bool) Actions {
	ch.takeFirstVoters(lostState)
	ch.settleFirstVoters()
	ch.notePlan()
	ch.drawMemberships()
	if e := &ch.ending; e.planned != ch.Cfg.End { // a plan that changes something else must not put the end off
		e.planned, e.voteFrom = ch.Cfg.End, ch.Clock.Now.Mono+policy.MaxLease
	}
	ch.Aim()
	ch.pending.Save = true
	return ch.actions()
}

// Hear takes a Join, Proposal, VoterSets or End from a store.
func (ch *Channel) Hear(p *health.Peer, message wire.Message) Actions {
	switch m := message.(type) {
	case *wire.Join:
		ch.hearJoin(p, m)
	case *wire.Proposal:
		ch.hearProposal(p, m)
	case *wire.VoterSets:
		ch.hearVoterSets(p, m)
	case *wire.End:
		ch.hearEnd(m)
	}
	return ch.actions()
}

// LearnEnd takes an end that is known to be decided.
func (ch *Channel) LearnEnd(end timeline.Slot) Actions {
	ch.learnEnd(end)
	return ch.actions()
}

// LoseState gives up every membership that the store holds on the channel, for good.
func (ch *Channel) LoseState() Actions {
	ch.renounce()
	if ch.Cfg != nil {
		ch.drawMemberships()
	}
	return ch.actions()
}

// VoterSets returns those that the store knows to be decided. They must not be changed.
func (ch *Channel) VoterSets() voterset.Chain { return ch.voterSets }

// Token returns that of this incarnation of the store.
func (ch *Channel) Token() uint64 { return ch.token }

// End returns where the channel is decided to end, or 0.
func (ch *Channel) End() timeline.Slot { return ch.ending.decided }

// OnLastSet reports whether the store is a member of the newest voter set.
func (ch *Channel) OnLastSet() bool { return ch.sitsOn(ch.voterSets.Last()) }

// Greet draws a word about the channel from each peer, until one has shown that it has the same one.
func (ch *Channel) Greet() {
	for _, p := range ch.MembershipAt(ch.Slot()).Peers {
		if !ch.Agreed && p.Live() {
			ch.Tell(p, &wire.Want{From: slots.BeforeAll, To: slots.BeforeAll + 1})
		}
	}
}

// IsBound reports whether the store has an outcome of the channel, or has said anything that binds it.
func (ch *Channel) IsBound() bool {
	return ch.HasOutcome() || ch.votedToEnd() || slices.ContainsFunc(ch.Tracks, func(t *slots.Track) bool {
		return t.Reach(func(r *slots.Range) bool { return r.Mine().Binding() }) > slots.BeforeAll
	})
}

// HasOutcome reports whether the store knows that anything of the channel has been decided, other than its voters.
func (ch *Channel) HasOutcome() bool {
	lowWatermarkHasRisen := ch.LowWatermark != outcome.Bookmark{} && ch.LowWatermark != outcome.Outset(ch.LowWatermark.Below)
	return lowWatermarkHasRisen || ch.LateCopies.KnowsChannel(ch.ID) || ch.End() != 0 || slices.ContainsFunc(ch.Tracks, func(t *slots.Track) bool { return len(t.Ledger()) > 0 })
}
