package store

import (
	"time"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// restate brings this store's status of the channel up to date. It is a change only if a peer could not work it out from the last.
func (ch *channel) restate() {
	own := &ch.statuses.own
	ch.restateEncoder()
	for _, t := range ch.tracks {
		t.restate()
	}
	hints := wire.Hints{Ejects: ch.ejectionsToState(), Unreached: ch.unreached(), Differ: own.Differ, SlowestInput: ch.lagging.SlowestInput}
	if !ch.Clock.Overloaded() {
		hints.Differ = ch.differing()
	}
	hasInput := ch.hasInput() && ch.fed()
	if own.Serial == 0 || hints != own.Hints || hasInput != own.HasInput || ch.timeHasMoved() {
		own.Hints, own.HasInput = hints, hasInput
		ch.restateTime()
	}
}

// shift returns the source's time less this store's uptime. It stays the same while the source is steady.
func (ch *channel) shift() time.Duration { return ch.Now() - ch.Clock.Uptime() }

// timeHasMoved reports whether the source has jumped since the last status, or has drifted by enough to bear on which
// site's input is the slowest.
func (ch *channel) timeHasMoved() bool {
	stated := ch.statuses.own.Shift
	drifted := ch.differing() != 0 && (ch.lagging.usualShift-stated).Abs() >= policy.Lagging/4
	return drifted || (ch.shift()-stated).Abs() > ch.Segment/4
}

func (ch *channel) restateTime() {
	l := &ch.lagging
	if shift := ch.shift(); (shift - l.usualShift).Abs() > ch.Segment/4 {
		l.usualShift = shift
	}
	ch.statuses.own.Shift = l.usualShift
	ch.statusChanged()
}

func (ch *channel) restateEncoder() {
	own, state := &ch.statuses.own, ch.encoderState()
	if state != own.Encoder || own.Serial == 0 {
		own.Encoder = state
		ch.restateTime()
	}
}

// encoderState goes by the encoder's own word if it gives any, and otherwise by its uploads.
func (ch *channel) encoderState() wire.EncoderState {
	switch {
	case ch.refusing():
		return wire.EncoderRefused
	case ch.progressSourceSilent(false):
		return wire.EncoderSilent
	case !ch.progressSource.heard:
		return wire.EncoderUnknown
	case ch.progressSource.From == "" && (!ch.fed() || ch.uploadsQueue()):
		return wire.EncoderBehind
	}
	return wire.EncoderOnTime
}

// restate brings a track's part of the status up to date.
func (t *track) restate() {
	var next wire.TrackStatus
	if t.IsText() {
		next = t.subtitlesToState()
	} else {
		next = t.cuesToState()
	}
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
	return a == b || a.Steady && b.Steady && a.Lead == b.Lead
}
