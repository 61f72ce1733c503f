package store

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// track is one rendition's slots, and what each part knows of it.
//
// Invariant: every overdue slot of the store's memberships is open or decided.
type track struct {
	*slots.Track
	ch *channel

	inits   inits
	formats trackFormats
	oldest  oldest

	uploads     [4]upload        // by slot number, modulo their count
	begun       timeline.Slot    // the last slot whose upload began on time
	delivered   timeline.Slot    // one past the newest slot that the encoder has completed since the start
	subscribed  [2]subscriptions // by slot number, modulo their count
	incompletes incompletes
	flawed      [outcome.Sites]wire.Flawed // the last from each peer, and for this site that of a late copy

	deliveredAt time.Duration // running time; when delivered last rose
	subtitled   subtitled

	timings span.Map[Timing] // of all the channel's tracks, and kept by the first; see timing.go
}

// upload is the last sign of incarnation from a copy on its way in.
type upload struct {
	slot timeline.Slot
	at   time.Duration
}

func (t *track) upload(n timeline.Slot) *upload { return &t.uploads[n&3] }

// uploading reports whether a copy of any slot of [from, to) is on its way in.
func (t *track) uploading(from, to timeline.Slot) bool {
	return slices.ContainsFunc(t.uploads[:], func(u upload) bool {
		return from <= u.slot && u.slot < to && t.ch.Clock.RanSince(u.at) < policy.Patience(t.ch.Segment, false)
	})
}

// rangeAt returns a range that starts at the undecided slot n and ends by limit, making, splitting or
// joining ranges as needed. Its slots share a membership and a role. Live slots are never joined, since
// each has its own timers, and share a range only if they were all overdue when it was made.
func (t *track) rangeAt(n, limit timeline.Slot) *slots.Span {
	ch, joins := t.ch, false
	if limit > n+1 {
		_, roleEnd := ch.roleAt(n)
		limit, joins = min(limit, ch.MembershipAt(n).To, roleEnd), true
		if kept, cutOff := ch.resentFrom(); cutOff && n < kept {
			limit = min(limit, kept)
		}
		if live := ch.LiveFrom(); n < live {
			limit = min(limit, live)
		} else if window := ch.WindowFrom(); n < window {
			limit, joins = min(limit, window), false
		} else if n < ch.Horizon() {
			limit, joins = max(n+1, min(limit, ch.OverdueBelow())), false
		}
	}
	return t.RangeFrom(n, limit, joins)
}

// openHoles makes ranges for the slots of [from, to) that are neither decided nor open.
func (t *track) openHoles(from, to timeline.Slot) {
	for from < to {
		start, end := t.Ledger().Hole(from, to)
		for start < end {
			start = t.rangeAt(start, end).To
		}
		from = end
	}
}
