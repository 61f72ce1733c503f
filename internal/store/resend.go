package store

import (
	"slices"
	"time"

	"lockstep/internal/timeline"
)

const (
	// After a start or a pause, nothing expires until encoders have had resendGrace to resend. Slots
	// from before then wait as long as the encoders are still at it, but at most maxResendGrace.
	resendGrace    = time.Second
	maxResendGrace = 30 * time.Second

	// Each late upload counts as a sign of a queue for lateWeight, and all together for maxLateWeight.
	// So a few late tracks mean nothing, and a hundred in a second mean that more are waiting.
	lateWeight, maxLateWeight = 10 * time.Millisecond, 500 * time.Millisecond
	// A track counts once in lateEvery, so that no one channel can hold up the others.
	lateEvery = 250 * time.Millisecond
)

// noteUpload follows the encoders as they send what is late, or what the store missed. Only a first
// try at an undecided slot says that other tracks may be waiting their turn.
func (t *track) noteUpload(n timeline.Slot) {
	ch, s := t.ch, t.ch.s
	late, r := ch.late(n), t.open.At(n)
	first := t.upload(n).slot != n && t.ledger.At(n) == nil && (r == nil || r.Val.own == ownAbsent)
	if first && late > s.cluster.RepairAfter && s.since(t.lateAt) >= lateEvery {
		t.lateAt = s.now.Mono
		s.queueUntil = s.now.Mono + min(max(s.queueUntil-s.now.Mono, 0)+lateWeight, maxLateWeight)
	}
	if late <= ch.deadline() || !ch.missedSlot(late) {
		return
	}
	t.resentAt = s.now.Mono
	// Once the store may say that slots are missing, one channel cannot keep the rest waiting.
	if s.since(s.resumedAt) < startDelay || first && ch != s.resentBy && s.since(s.resentAt) < resendGrace {
		s.resentAt, s.resentBy = s.now.Mono, ch
	}
}

// missedSlot reports whether a slot that is so late began before a recent start or resumption.
func (ch *channel) missedSlot(late time.Duration) bool {
	running := ch.s.since(ch.s.resumedAt)
	return late+ch.segment > running && running < maxResendGrace
}

// awaitsResend reports whether the store missed slot n, and an encoder is sending the track's old
// slots or may be about to.
func (t *track) awaitsResend(n timeline.Slot) bool {
	ch := t.ch
	return ch.s.since(max(t.resentAt, ch.s.resentAt)) < resendGrace && ch.missedSlot(ch.late(n))
}

// queueing reports whether a missing copy may be waiting its turn behind other uploads. Fetching it
// would only add to the load that holds it up, and doing without it would lose it. An overdue slot
// that the store missed can come only as a resend.
func (t *track) queueing(n timeline.Slot) bool {
	ch := t.ch
	if ch.s.now.Mono >= ch.s.queueUntil {
		return false
	}
	late := ch.late(n)
	return late <= ch.deadline() || !ch.missedSlot(late) || t.awaitsResend(n)
}

// retries is the copies that were turned away for want of room or of a decided init segment. They come
// again at a steady pace, and would pass for a source that has jumped back.
type retries struct {
	slots []timeline.Slot // the latest; after a real jump back, live slots lie between them
	at    time.Duration
}

const maxRetries = 32

func (t *track) turnAway(n timeline.Slot) {
	r := &t.retries
	if r.at = t.ch.s.now.Mono; !slices.Contains(r.slots, n) {
		r.slots = append(r.slots[max(0, len(r.slots)-maxRetries+1):], n)
	}
}

// isRetry also counts older slots, which have waited behind the retries.
func (t *track) isRetry(n timeline.Slot) bool {
	slots := t.retries.slots
	return len(slots) > 0 && t.ch.s.since(t.retries.at) < t.ch.deadline() && (slices.Contains(slots, n) || n < slices.Min(slots))
}
