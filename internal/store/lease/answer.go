package lease

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// Testify fills in an answer. Slots below the low watermark, and those below abstainsUntil, which the store abstains from, count as voted on.
func (ch *Channel) Testify(a wire.Answer, abstainsUntil timeline.Slot) wire.Answer {
	a.Clear = slices.Grow(a.Clear[:0], len(ch.Tracks))[:len(ch.Tracks)]
	q, unknown := a.Question, max(ch.LowWatermark.Below, abstainsUntil)
	mayBeShort := ch.MayResumeFrom(q.Next) // holes a whole window apart would not break such a one
	for i, t := range ch.Tracks {
		absentBelow := t.VotedAbsentBelow()
		a.Clear[i] = max(unknown, t.Clear(), absentBelow)
		if q.Next < max(unknown, absentBelow) || !leftOut(t, q.Next) || mayBeShort {
			continue
		}
		if shift, ok := breaksEveryWindow(t, q.Next, a.Clear[i]); ok && (a.Holes == 0 || shift == a.Shift) {
			a.Shift = shift
			a.Holes |= 1 << i
		}
	}
	margin := min(policy.LeaseMargin, ch.Segment/4) + ch.Trails
	a.Slot = ch.SlotAt(ch.Now() + margin)
	for i := range a.Leases {
		if n := a.Slot + int64(i); q.Lease {
			a.Leases[i] = ch.lease(n, min(-ch.Late(n)-margin, ch.longestLease()))
		}
	}
	return a
}

// leftOut reports whether the store has neither voted on slot n nor learned its outcome.
func leftOut(t *slots.Track, n timeline.Slot) bool {
	if n >= t.Clear() {
		return true
	}
	r := t.Open().At(n)
	return t.Decided(n) == nil && (r == nil || !r.Val.Mine().Voted)
}

// breaksEveryWindow looks for slots a window apart, above next, that the store has all left out. A source
// that jumped forward and back leaves a few decided slots far ahead, which must not pass for a newer edge.
func breaksEveryWindow(t *slots.Track, next, clearFrom timeline.Slot) (shift timeline.Slot, ok bool) {
	const mostLookups = 256
	window, lookups := t.Channel.Window(), 0
	for shift = range window {
		n := next + window - shift
		for ; n < clearFrom && lookups < mostLookups && leftOut(t, n); n += window {
			lookups++
		}
		if n >= clearFrom {
			return shift, true
		}
	}
	return 0, false
}

// Relay passes a packager's question on to the sites that it cannot reach.
func (ch *Channel) Relay(p *health.Peer, q wire.Question) {
	// A store that is behind seems out of reach to packagers, and so do its peers. Relaying would triple their work.
	if q.Relay == 0 || ch.Clock.Overloaded() {
		return
	}
	relayed := q
	relayed.For = p.Name
	var asked []*health.Peer
	for _, membership := range ch.Memberships {
		for _, other := range membership.Peers {
			wanted := other.Live() && q.Relay.Has(other.Site)
			if wanted && membership.To > ch.LowWatermark.Below && !slices.Contains(asked, other) {
				asked = append(asked, other)
				ch.Tell(other, &relayed)
			}
		}
	}
}
