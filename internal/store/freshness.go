package store

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// lease is a promise to cast no vote at or above a slot until a time.
type lease struct {
	from  timeline.Slot
	until time.Duration
}

// longestLease bounds the channel's leases in every incarnation of a store, since its slots never change their
// length. An answer leases two slots, each until its end at most.
func (ch *channel) longestLease() time.Duration {
	return min(policy.MaxLease, ch.Segment, time.Duration(len(wire.Answer{}.Leases))*ch.Cfg.Duration())
}

// leasedFor returns how long the store must still refrain from voting on slot n. It does not know what
// leases an earlier incarnation gave, so it assumes the longest.
func (ch *channel) leasedFor(n timeline.Slot) time.Duration {
	until := ch.Clock.StartedAt + ch.longestLease()
	for _, l := range ch.leases {
		if l.from <= n {
			until = max(until, l.until)
		}
	}
	return until - ch.Clock.Now.Mono
}

func (ch *channel) hearQuestion(p *health.Peer, q wire.Question) {
	q.For = ""
	ch.answer(p, q)
	// A store that is behind seems out of reach to packagers, and so do its peers. Relaying would triple their work.
	if q.Relay == 0 || ch.Clock.Overloaded() {
		return
	}
	q.For = p.Name
	var asked []*health.Peer
	for _, membership := range ch.Memberships {
		for _, other := range membership.Peers {
			wanted := other.Live() && q.Relay.Has(other.Site)
			if wanted && membership.To > ch.LowWatermark.Below && !slices.Contains(asked, other) {
				asked = append(asked, other)
				ch.Tell(other, &q)
			}
		}
	}
}

// answer says how far this store has voted, once for each voter set of its own that the question concerns.
// Of the last it says nothing once it has voted for a successor, which may be deciding slots by now.
func (ch *channel) answer(p *health.Peer, q wire.Question) {
	ch.remindOfEnd(p)
	if !ch.Self.Started() {
		return
	}
	for i, b := range ch.voterSets {
		until, succeeded := config.Forever, i+1 < len(ch.voterSets) && !ch.voterSets[i+1].IsEnd()
		if succeeded {
			until = ch.voterSets[i+1].From
		}
		mayBeSucceeded := i+1 == len(ch.voterSets) && ch.reconfiguration.VotedIn != 0 && !ch.votedToEnd()
		if ch.sitsOn(b) && max(q.Next, b.From) < until && !mayBeSucceeded {
			ch.Tell(p, ch.testify(wire.Answer{Question: q, Store: ch.s.name, End: ch.Cfg.End, VoterSet: b.Number, From: b.From, Until: until}))
		}
	}
}

// testify fills in an answer. Slots below the low watermark, and those that it holds back from, count as voted on.
func (ch *channel) testify(a wire.Answer) *wire.Answer {
	q, unknown := a.Question, max(ch.LowWatermark.Below, ch.heldUntil())
	mayBeShort := ch.mayResumeFrom(q.Next) // holes a whole window apart would not break such a one
	a.Clear = make([]timeline.Slot, len(ch.tracks))
	for i, t := range ch.tracks {
		absentBelow := t.VotedAbsentBelow()
		a.Clear[i] = max(unknown, t.Clear(), absentBelow)
		if q.Next < max(unknown, absentBelow) || !t.leftOut(q.Next) || mayBeShort {
			continue
		}
		if shift, ok := t.breaksEveryWindow(q.Next, a.Clear[i]); ok && (a.Holes == 0 || shift == a.Shift) {
			a.Shift = shift
			a.Holes |= 1 << i
		}
	}
	margin := min(policy.LeaseMargin, ch.Segment/4)
	a.Slot = ch.SlotAt(ch.Now() + margin)
	for i := range a.Leases {
		if n := a.Slot + int64(i); q.Lease {
			a.Leases[i] = ch.lease(n, min(-ch.Late(n)-margin, ch.longestLease()))
		}
	}
	return &a
}

// leftOut reports whether the store has neither voted on slot n nor learned its outcome.
func (t *track) leftOut(n timeline.Slot) bool {
	r := t.Open().At(n)
	return t.Ledger().At(n) == nil && (r == nil || !r.Val.Mine().Voted)
}

// breaksEveryWindow looks for slots a window apart, above next, that the store has all left out. A source
// that jumped forward and back leaves a few decided slots far ahead, which must not pass for a newer edge.
func (t *track) breaksEveryWindow(next, clearFrom timeline.Slot) (shift timeline.Slot, ok bool) {
	const mostLookups = 256
	window, lookups := t.ch.Window(), 0
	for shift = range window {
		n := next + window - shift
		for ; n < clearFrom && lookups < mostLookups && t.leftOut(n); n += window {
			lookups++
		}
		if n >= clearFrom {
			return shift, true
		}
	}
	return 0, false
}

// lease promises no vote from slot n on, unless one may be due. So a site whose clock is behind
// holds a slot up by one lease at most.
func (ch *channel) lease(n timeline.Slot, d time.Duration) time.Duration {
	for _, t := range ch.tracks {
		if d <= 0 || t.Reach(func(*slots.Range) bool { return true }) > n {
			return 0
		}
	}
	now, until := ch.Clock.Now.Mono, ch.Clock.Now.Mono+d
	ch.leases = slices.DeleteFunc(ch.leases, func(l lease) bool {
		if l.from == n {
			until = max(until, l.until)
		}
		return l.from == n || l.until <= now
	})
	ch.leases = append(ch.leases, lease{n, until})
	return d
}
