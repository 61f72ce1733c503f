// Package blackouts says which blackouts a voter proposes with a slot, and when one has begun for good.
//
// A store goes by the newest plan that it or a peer has. It takes a peer's part in a slot of the lead track only once it
// knows a plan as new as that peer's, and messages about voter sets carry the plan itself. No ballot has a value before two
// sites have spoken. So once two voters know of a blackout, it is in every slot on which neither had bound itself before,
// whatever the third has missed. starts.go finds the segment from which that holds.
package blackouts

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/slots"
)

// Record is the kind of record that has a channel's blackouts. The number is a released format.
const Record uint8 = 46

// Channel keeps slots.Channel.Blackouts up to date.
type Channel struct {
	*slots.Channel
	// Anchors knows how far a feed's pictures air from when they came. It may be nil.
	Anchors *anchor.Voter
	reports *Reports

	told     [outcome.Sites]told
	pending  []*pending
	adopted  *adoption // nil until it is needed, after a start
	past     past
	lastRead readRecord
}

// told is the edition that a site's store was last sent, in one run of that store.
type told struct{ store, boot, edition uint64 }

// New returns a channel that knows of no blackout.
func New(ch *slots.Channel, reports *Reports) *Channel {
	return &Channel{Channel: ch, reports: reports}
}

// FollowPlan takes the store's own plan, unless it has heard of a later one. Blackouts that were changed and changed back are news too,
// since a peer may have the plan between.
func (ch *Channel) FollowPlan() {
	own := wire.Blackouts{Edition: ch.Cluster.Edition, All: ch.Cfg.Blackouts}
	isNews := ch.Blackouts.Edition < ch.Cfg.BlackoutsEdition || !slices.EqualFunc(own.All, ch.Blackouts.All, config.Blackout.Equal)
	if own.Edition >= ch.Blackouts.Edition && isNews {
		ch.adopt(own)
		for _, p := range ch.MembershipAt(ch.Slot()).Peers {
			ch.tellOnce(p)
		}
	}
	ch.findPending()
}

// Hear takes a peer's plan if it is later, and otherwise answers with this store's.
func (ch *Channel) Hear(p *health.Peer, theirs *wire.Blackouts) {
	if theirs.Edition > ch.Blackouts.Edition {
		ch.adopt(*theirs)
		ch.FollowPlan() // which may be later still, and have gone back to what the store knew
	}
	if theirs.Edition < ch.Blackouts.Edition {
		ch.Tell(p, &ch.Blackouts)
	}
}

func (ch *Channel) adopt(plan wire.Blackouts) {
	ch.Blackouts, ch.pending = plan, nil // what it has promised so far, it has promised to peers with any plan since its last
	ch.Commits.Records = ch.AppendSnapshot(ch.Commits.Records)
	adopted := &adoption{boundBelow: ch.BoundBelow()}
	ch.adopted = adopted
	ch.Commits.AfterSync(func() { adopted.saved = true })
}

func (ch *Channel) tellOnce(p *health.Peer) {
	if p == nil || ch.Blackouts.Edition == 0 {
		return
	}
	now := told{p.ID, p.Stamp.Boot, ch.Blackouts.Edition}
	if ch.told[p.Site] != now {
		ch.told[p.Site] = now
		ch.Tell(p, &ch.Blackouts)
	}
}

// TellEdition adds to a part of the lead track which plan this store goes by, and sends that plan ahead if it is news.
func (ch *Channel) TellEdition(p *health.Peer, part *wire.Part) {
	if ch.Blackouts.Edition != 0 && int(part.Track) == ch.Cfg.Lead() {
		ch.tellOnce(p)
		part.BlackoutEdition = ch.Blackouts.Edition
	}
}

// AdmitsPart reports whether the store knows the plan that a peer's part goes by. If not it asks, and the peer repeats the part.
func (ch *Channel) AdmitsPart(p *health.Peer, part *wire.Part) bool {
	known := part.BlackoutEdition <= ch.Blackouts.Edition
	if !known {
		ch.Tell(p, &ch.Blackouts)
	}
	return known
}

// In returns the blackouts that touch the slots [from, to), as a presentation record has them. A record leaves out
// their ends, so that setting one changes nothing for viewers.
func (ch *Channel) In(from, to timeline.Slot) (all []config.Blackout) {
	for _, b := range ch.Blackouts.All {
		if ch.hidden(b).Overlaps(from, to) {
			b.To = config.Forever
			all = append(all, b)
		}
	}
	return all
}

// NextChange returns the first slot after n at which a blackout starts or ends, or config.Forever.
func (ch *Channel) NextChange(n timeline.Slot) timeline.Slot {
	next := config.Forever
	for _, b := range ch.Blackouts.All {
		for _, edge := range ch.hidden(b) {
			if edge > n {
				next = min(next, edge)
			}
		}
	}
	return next
}

// hidden returns a blackout's own slots, and those to which its pictures may have been moved.
func (ch *Channel) hidden(b config.Blackout) span.Set[timeline.Slot] {
	if ch.Anchors == nil {
		return span.Range(b.From, b.To)
	}
	return ch.Anchors.Decision().Moves.Hidden(b, ch.Cfg)
}

// AppendSnapshot adds a Record, if the channel has ever had a blackout.
func (ch *Channel) AppendSnapshot(b []byte) []byte {
	if ch.Blackouts.Edition == 0 {
		return b
	}
	return ch.AppendRecord(b, Record, ch.Blackouts.Code)
}

// Replay reads a Record.
func (ch *Channel) Replay(c *codec.Coder) { ch.Blackouts.Code(c) }
