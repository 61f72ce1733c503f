package ingest

import (
	"slices"
	"time"

	"lockstep/internal/plan/config"
)

// A track that is overdue is taken to have lost its slot. That is wrong in two cases, in which the slot is only delayed:
// the store has kept the encoder waiting, or the whole encoder has stalled without hanging up.

// longHold is a wait after which an encoder may have timed out or queued other slots, and may send those in any order.
func longHold(ch *config.Channel) time.Duration { return ch.SegmentDuration() * 3 / 4 }

// hold notes that a track's encoder is waiting for the store, and so may be unable to send more.
func (f *ProgressSource) hold(track int, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(f.holds) <= track {
		f.holds = append(f.holds, nil)
	}
	f.holds[track] = append(f.holds[track], now)
}

// release ends a hold that began at since, and gives the track back the time that it has lost by it.
func (f *ProgressSource) release(ch *config.Channel, track int, since, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.Index(f.holds[track], since)
	f.holds[track] = slices.Delete(f.holds[track], i, i+1)
	if track < len(f.tracks) {
		f.tracks[track].excuse(ch, since, now)
	}
}

// excuse takes the time since then off a track's clock, unless it was overdue already.
func (d *debtor) excuse(ch *config.Channel, since, now time.Duration) {
	if since < d.dueBy {
		d.dueBy = max(d.dueBy, min(d.dueBy+now-since, now+patience(ch)))
	}
	if now-since >= longHold(ch) && since < max(d.dueBy, d.retriesBy) {
		d.retriesBy = now + patience(ch)
	}
}

// TurnedAway notes that the store has refused a track's upload unread, and has asked for it again.
func (f *ProgressSource) TurnedAway(ch *config.Channel, track int, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if track < len(f.tracks) {
		f.tracks[track].retriesBy = now + patience(ch)
	}
}

// Connected notes a connection on which the encoder itself uploads to the channel. Disconnected must follow.
func (f *ProgressSource) Connected() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.connections++
}

// Disconnected notes the end of one. If the store gives up the connection of a stalled encoder, that may only be cut off.
func (f *ProgressSource) Disconnected(ch *config.Channel, byEncoder bool, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.connections--; f.connections == 0 && f.habits.Silence != SilenceKept {
		f.attended = !byEncoder && f.isStalled(ch, now)
		if byEncoder && f.backAt != 0 && now-f.backAt < firstResend {
			f.doubtReturn(ch)
		}
	}
}

// doubtReturn follows a hang-up just after a silence has ended. Those frames may be only the last that an encoder held as it ended,
// so they do not show that the source has gone back. One that has a connection for each upload goes on at once or at its
// new pace, so a track keeps that pace, with less slack.
func (f *ProgressSource) doubtReturn(ch *config.Channel) {
	for i := range f.tracks {
		d := &f.tracks[i]
		next := d.head + 1
		if endedSegment := d.mediaTime < ch.Segment.Times(ch.SegmentStart(d.head)); endedSegment && f.resumedAt != f.backAt {
			continue // nothing says that it was held
		} else if endedSegment {
			next = d.head + ch.Slots(1)
		}
		if d.mediaTime+d.lag >= f.backAt {
			d.dueBy, f.unseen = min(d.dueBy, ch.Segment.Times(next)+d.lag+firstResend), f.unseen && !f.clock.Anchored()
			f.clock.ForgetRun()
		}
	}
}

// isStalled reports whether the encoder has missed a turn on every track, and has not hung up since its last frame.
// That shows before any of those tracks is overdue.
func (f *ProgressSource) isStalled(ch *config.Channel, now time.Duration) bool {
	return f.attended && f.isSilent(ch, now)
}

// mayKeepSlots reports whether a silence that began now would be a stall.
func (f *ProgressSource) mayKeepSlots() bool {
	return f.habits.Silence == SilenceKept || f.habits.Silence == "" && f.connections > 0
}

func (f *ProgressSource) isSilent(ch *config.Channel, now time.Duration) bool {
	return now-f.heardAt >= ch.SegmentDuration()*5/4
}

// resume follows the first frame after a stall. Each track that was on time before it may have kept any slot since.
func (f *ProgressSource) resume(ch *config.Channel, now time.Duration) {
	f.resumedAt = now
	for i := range f.tracks {
		if d := &f.tracks[i]; max(d.dueBy, d.retriesBy, d.backlogBy) > f.heardAt {
			d.dueBy, d.resendsBy, d.resuming = max(d.dueBy, now+patience(ch)), now+patience(ch), true
		}
	}
}
