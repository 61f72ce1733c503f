package supply

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// upload is the last sign of life from a copy on its way in.
type upload struct {
	slot timeline.Slot
	at   time.Duration
}

func (t *Track) upload(n timeline.Slot) *upload { return &t.uploads[n&3] }

// Uploading reports whether a copy of any slot of [from, to) is on its way in.
func (t *Track) Uploading(from, to timeline.Slot) bool {
	return slices.ContainsFunc(t.uploads[:], func(u upload) bool {
		return from <= u.slot && u.slot < to && t.ch.Clock.RanSince(u.at) < policy.Patience(t.ch.Segment, false)
	})
}

// OnItsWay reports whether slot n, which has ended, is being uploaded, or an encoder that is speaking has it ready.
func (t *Track) OnItsWay(n timeline.Slot) bool {
	ch := t.ch
	speaks := ch.encoderSpeaks() && !ch.Refusing()
	return t.Uploading(n, n+1) || speaks && ch.spokeAfter(ch.Cfg.Segment.Times(n+1)) && ch.progressSource.owes(t.Index, n, n+1)
}

// NoteBegun says that an upload of slot n has begun. Even a copy that is ruled out shows that the encoder will deliver the next.
func (t *Track) NoteBegun(n timeline.Slot) {
	if n < t.ch.OverdueBelow() {
		t.ch.progressSource.slowUntil = t.ch.Clock.Running() + 2*t.ch.Segment
	}
	if n < t.ch.refusedBelow {
		t.ch.resendingUntil = t.ch.Clock.Now.Mono + policy.Deadline(t.ch.Segment)
	}
	if (n >= t.ch.twoSegmentsAgo() || n > t.begunLate) && !t.outwaited(n, n+1) { // it may only be the clock that is ahead
		t.begunLate = n
	}
	if n >= t.ch.Slot()-2 && !t.outwaited(n, n+1) {
		t.begun = n
	}
}

// NotePutOff says that the store has told the encoder not to send slot n yet, so the encoder is not late with it.
// A live slot that the encoder has pending shows that it has input, as the upload would have.
func (t *Track) NotePutOff(n timeline.Slot) {
	t.begun = max(t.begun, n)
	if !t.IsText() && n >= t.ch.Slot()-1 && t.ch.progressSource.owes(t.Index, n, n+1) {
		t.ch.NoteInput()
	}
}

// Begun returns the last slot whose upload began on time.
func (t *Track) Begun() timeline.Slot { return t.begun }

// WatchUpload has slot n wait for an upload that has begun, for as long as that shows signs of life.
func (t *Track) WatchUpload(n timeline.Slot) { *t.upload(n) = upload{n, t.ch.Clock.Running()} }

// Watches reports whether that has been called for slot n, and the upload has not ended.
func (t *Track) Watches(n timeline.Slot) bool { return t.upload(n).slot == n }

// EndUpload says that slot n has no upload to wait for.
func (t *Track) EndUpload(n timeline.Slot) { *t.upload(n) = upload{} }

// NoteDelivered ends an upload that has given a complete copy.
func (t *Track) NoteDelivered(n timeline.Slot) {
	t.EndUpload(n)
	t.noteInRecord(n)
	if n >= t.delivered {
		t.delivered = n + 1
	}
}

// Delivered returns one past the newest slot that the encoder has completed since the store started.
func (t *Track) Delivered() timeline.Slot { return t.delivered }

// NoteRefused says that the store could not keep a copy of a live slot.
func (ch *Channel) NoteRefused() {
	if !ch.Refusing() {
		ch.Due.Hurry(ch.Clock.Running())
	}
	ch.progressSource.refusedAt, ch.refusedBelow = ch.Clock.Now.Mono, ch.Slot()
}

// isResending reports whether the encoder is still working through the slots that it kept while the store refused them.
func (ch *Channel) isResending() bool { return ch.Clock.Now.Mono < ch.resendingUntil }

// Refusing reports whether the store could not keep the channel's last copies.
func (ch *Channel) Refusing() bool {
	return ch.Clock.Since(ch.progressSource.refusedAt) < policy.Deadline(ch.Segment)
}

// Fed reports whether this site's encoder can be expected to deliver the slot that is being made.
func (ch *Channel) Fed() bool {
	due := ch.Slot() - 2 // the slot after it may have only just ended
	return ch.hasReached(due, (*Track).Begun)
}

// Delivering reports whether this site's next copy is worth waiting for when another's is in doubt. That wait
// counts in segments, so an encoder that trails by a few parts is delivering, though it is too late to be Fed.
func (ch *Channel) Delivering() bool {
	return ch.HasInput() && ch.hasReached(ch.twoSegmentsAgo(), (*Track).newestBegun)
}

// KeepsUp reports whether this site's encoder has begun every slot whose last deadline has passed. However late it is,
// its next copy may then come in time to be listed.
func (ch *Channel) KeepsUp() bool {
	due := ch.SlotAt(ch.Now()-policy.LastDeadline(ch.Segment)) - 1
	return ch.hasReached(min(due, ch.twoSegmentsAgo()), (*Track).newestBegun)
}

func (t *Track) newestBegun() timeline.Slot { return max(t.begun, t.begunLate) }

func (ch *Channel) twoSegmentsAgo() timeline.Slot { return ch.Slot() - ch.Cfg.Slots(2) }

// hasReached reports whether this site's encoder is at work, and has begun a slot on every track.
func (ch *Channel) hasReached(due timeline.Slot, begun func(*Track) timeline.Slot) bool {
	n := ch.Slot()
	missed := func(t *Track) bool { return begun(t) < due && ch.Cfg.Carries(int(t.Index), due) }
	// An ejection is not for one slot, and the slot that has just ended may still be undecided.
	trusted := ch.Cfg.Trusts(ch.Site, n) || ch.Cfg.Trusts(ch.Site, n-1)
	isAtWork := trusted && !ch.IsTiebreaker(ch.Site) && !ch.progressSourceSilent(false)
	return isAtWork && (due < ch.Cfg.First || !slices.ContainsFunc(ch.tracks, missed))
}

// NoteQueued says that the uploads of slot n, and of the one before it, began late.
func (ch *Channel) NoteQueued(n timeline.Slot) { ch.queuedSlot = n }

// uploadsQueue reports whether that has happened within the last two segments.
func (ch *Channel) uploadsQueue() bool {
	return ch.queuedSlot != 0 && ch.Slot() <= ch.queuedSlot+1+ch.Cfg.Slots(2)
}
