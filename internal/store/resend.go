package store

import (
	"time"

	"lockstep/internal/timeline"
)

const (
	// After a start or a pause, nothing expires until encoders have had resendGrace to resend. A track's
	// slots from before then wait as long as its encoder is still at it, but at most maxResendGrace.
	resendGrace    = time.Second
	maxResendGrace = 30 * time.Second
	// An encoder takes its tracks in turn, so one that has sat out more than idleRounds has nothing left.
	idleRounds = 2
)

// resend is the latest overdue upload, of one track or of any.
type resend struct {
	at    time.Duration
	round int // a new one begins when a track has its second turn
	slot  timeline.Slot
}

// noteUpload follows the encoders as they send what the store missed.
func (t *track) noteUpload(n timeline.Slot) {
	ch, s := t.ch, t.ch.s
	if late := ch.late(n); late <= ch.deadline() || !ch.missedSlot(late) {
		return
	}
	if t.resent.at > s.resumedAt && t.resent.round == s.resent.round && t.resent.slot != n {
		s.resent.round++
	}
	// Once the store has said that slots are missing, a straggler speaks for its own track alone.
	if s.since(s.resumedAt) < startDelay || s.since(s.resent.at) < resendGrace {
		s.resent.at = s.now.Mono
	}
	t.resent = resend{s.now.Mono, s.resent.round, n}
}

// missedSlot reports whether a slot that is so late began before a recent start or resumption.
func (ch *channel) missedSlot(late time.Duration) bool {
	running := ch.s.since(ch.s.resumedAt)
	return late+ch.segment > running && running < maxResendGrace
}

// resending reports whether the track's encoder is sending its old slots, or the track is waiting
// for its turn behind others.
func (t *track) resending() bool {
	s, round := t.ch.s, 0
	if t.resent.at > s.resumedAt {
		if round = t.resent.round; s.since(t.resent.at) < resendGrace {
			return true
		}
	}
	return s.since(s.resent.at) < resendGrace && s.resent.round-round <= idleRounds
}

// retries is the copies that were turned away for want of a decided init segment. They come again
// at a steady pace, and would pass for a source that has jumped back.
type retries struct {
	below timeline.Slot
	at    time.Duration
}

func (t *track) turnAway(n timeline.Slot) {
	t.retries = retries{max(t.retries.below, n+1), t.ch.s.now.Mono}
}

func (t *track) isRetry(n timeline.Slot) bool {
	return n < t.retries.below && t.ch.s.since(t.retries.at) < t.ch.deadline()
}
