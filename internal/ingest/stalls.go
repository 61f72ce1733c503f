package ingest

import (
	"slices"
	"time"

	"lockstep/internal/plan/config"
)

// A track that is overdue is taken to have lost its slot. That is wrong in two cases, in which the slot is only delayed:
// the store has kept the encoder waiting, or the whole encoder has stalled. The second counts only if the first has caused it, or the channel has wait_for_encoder.

// longWait is a wait after which an encoder may have timed out or queued other slots, and may send those in any order.
func longWait(ch *config.Channel) time.Duration { return ch.SegmentDuration() * 3 / 4 }

// beginWait notes that a track's encoder is waiting for the store, and so may be unable to send more.
func (f *ProgressSource) beginWait(track int, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(f.waits) <= track {
		f.waits = append(f.waits, nil)
	}
	f.waits[track] = append(f.waits[track], now)
}

// release ends a wait that began at since, and gives the track back the time that it has lost by it.
func (f *ProgressSource) release(ch *config.Channel, track int, since, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.Index(f.waits[track], since)
	f.waits[track] = slices.Delete(f.waits[track], i, i+1)
	if track < len(f.tracks) {
		f.tracks[track].excuse(ch, since, now)
	}
	if now-since >= longWait(ch) {
		f.retriesBy = now + patience(ch)
	}
}

// excuse takes the time since then off a track's clock, unless it was overdue already.
func (d *debtor) excuse(ch *config.Channel, since, now time.Duration) {
	if since < d.dueBy {
		d.dueBy = max(d.dueBy, min(d.dueBy+now-since, now+patience(ch)))
	}
	if now-since >= longWait(ch) && since < max(d.dueBy, d.retriesBy) {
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
	f.retriesBy = now + patience(ch)
}

// doubtReturn follows a frame that ends a silence, but not its slot. It may be one of the last that an encoder held as it ended,
// so it does not show that the source has gone back. The track keeps its new pace, with less slack.
func (f *ProgressSource) doubtReturn(ch *config.Channel, d *debtor) {
	d.dueBy = min(d.dueBy, ch.Segment.Times(d.head+1)+d.lag+firstResend)
	f.unseen = f.unseen && !f.clock.Anchored()
	f.clock.ForgetRun()
}

// isStalled reports whether the encoder is silent, and is waited for: by the channel's choice, or since the silence is the store's own doing.
func (f *ProgressSource) isStalled(ch *config.Channel, now time.Duration) bool {
	return f.isSilent(ch, now) && (ch.WaitsForEncoder() || f.keptWaiting(ch, now))
}

// keptWaiting reports whether the encoder has long been waiting for the store, or has yet to have time to go on from that.
func (f *ProgressSource) keptWaiting(ch *config.Channel, now time.Duration) bool {
	isLong := func(since []time.Duration) bool { return len(since) > 0 && now-since[0] >= longWait(ch) }
	return now < f.retriesBy || slices.ContainsFunc(f.waits, isLong)
}

// isSilent reports whether the encoder has missed a turn on every track. That shows before any of those tracks is overdue.
func (f *ProgressSource) isSilent(ch *config.Channel, now time.Duration) bool {
	return f.heardAt != 0 && now-f.heardAt >= ch.SegmentDuration()*5/4
}

// resume follows the first frame after a stall. Each track that was on time before it may have kept any slot since.
// Tracks come back on connections of their own, so on a channel that waits, each has the whole wait to do so.
func (f *ProgressSource) resume(ch *config.Channel, now time.Duration) {
	f.resumedAt = now
	for i := range f.tracks {
		if d := &f.tracks[i]; max(d.dueBy, d.retriesBy, d.backlogBy) > f.heardAt {
			d.dueBy, d.resendsBy, d.resuming = max(d.dueBy, now+max(patience(ch), ch.WaitForEncoder)), now+patience(ch), true
		}
	}
}
