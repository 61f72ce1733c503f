package supply

import (
	"time"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// restate brings this store's status of the channel up to date. It is a change only if a peer could not work it out from the last.
func (ch *Channel) restate(hints wire.Hints) {
	own := &ch.statuses.own
	ch.restateEncoder()
	for _, t := range ch.tracks {
		t.restate()
	}
	hasInput := ch.Delivering()
	if own.Serial == 0 || hints != own.Hints || hasInput != own.HasInput || ch.timeHasMoved() {
		own.Hints, own.HasInput = hints, hasInput
		ch.restateTime()
	}
}

// shift returns the source's time less this store's uptime. It stays the same while the source is steady.
func (ch *Channel) shift() time.Duration { return ch.Now() - ch.Clock.Uptime() }

// timeHasMoved reports whether the source has jumped since the last status, or has drifted by enough to bear on which
// routes are slow.
func (ch *Channel) timeHasMoved() bool {
	stated := ch.statuses.own.Shift
	drifted := ch.Differing() != 0 && (ch.usualShift-stated).Abs() >= policy.InputJitter/4
	return drifted || (ch.shift()-stated).Abs() > ch.Segment/4
}

func (ch *Channel) restateTime() {
	if shift := ch.shift(); (shift - ch.usualShift).Abs() > ch.Segment/4 {
		ch.usualShift = shift
	}
	ch.statuses.own.Shift = ch.usualShift
	ch.statusChanged()
}

func (ch *Channel) restateEncoder() {
	own, state := &ch.statuses.own, ch.encoderState()
	if state != own.Encoder || own.Serial == 0 {
		own.Encoder = state
		ch.restateTime()
	}
}

// encoderState goes by the encoder's own word if it gives any, and otherwise by its uploads.
func (ch *Channel) encoderState() wire.EncoderState {
	switch {
	case ch.Refusing(), ch.isResending():
		return wire.EncoderRefused
	case ch.IsTiebreaker(ch.Site):
		return wire.EncoderSilent
	case ch.isStalled():
		return wire.EncoderStalled
	case ch.progressSourceSilent(false):
		return wire.EncoderSilent
	case !ch.progressSource.heard:
		return wire.EncoderUnknown
	case !ch.EncoderReports() && (!ch.Fed() || ch.uploadsQueue()):
		return wire.EncoderBehind
	case ch.isLagging():
		return wire.EncoderLagging
	}
	return wire.EncoderOnTime
}

// isStalled reports whether the encoder is silent and waited for, or is back from that and has yet to catch up.
func (ch *Channel) isStalled() bool {
	f := &ch.progressSource
	if ch.progressSourceSilent(false) {
		return ch.AwaitsSilentEncoder()
	}
	return ch.statuses.own.Encoder == wire.EncoderStalled && (ch.Clock.RanSince(f.backAt) < policy.Comeback || ch.hasOverdue(&f.ProgressReport))
}

// hasOverdue reports whether a report owes an overdue slot of the live window. For older ones, media wins anyway.
func (ch *Channel) hasOverdue(st *ProgressReport) bool {
	return ch.owesLive(st, ch.SlotAt(ch.Now()-ch.Deadline()), func(*Track) bool { return true })
}

// restate brings a track's part of the status up to date.
func (t *Track) restate() {
	next := t.cuesToState()
	own, i := &t.ch.statuses.own, int(t.Index)
	if i >= len(own.Tracks) {
		if next == (wire.TrackStatus{}) {
			return
		}
		own.Tracks = append(own.Tracks, make([]wire.TrackStatus, i+1-len(own.Tracks))...)
	}
	if !saysTheSame(own.Tracks[i], next) {
		t.ch.restateTime()
	}
	own.Tracks[i] = next
}

// saysTheSame reports whether two statuses of a track differ by no more than the passing of time.
func saysTheSame(a, b wire.TrackStatus) bool {
	return a == b || a.Steady && b.Steady
}

// OwnStatus returns what this store has stated, for reading.
func (ch *Channel) OwnStatus() *wire.Status { return &ch.statuses.own }
