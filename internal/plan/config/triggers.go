package config

import (
	"time"

	"lockstep/internal/media/timeline"
)

const (
	// LongestWait is how long a channel waits for its first input.
	LongestWait = 12 * time.Hour
	// A silence that ends a channel must outlast a sender's reconnect.
	leastSilence, mostSilence = 10 * time.Second, 24 * time.Hour
)

// Triggers let a channel's input start and end it. The control log's leader does that by changing `start` and `end`,
// so stores and packagers need know nothing of them. See journal/events-that-run-themselves.md.
type Triggers struct {
	// AwaitsPushFrom is the `start` of a channel that has `start_with_push`. Its first slot is then the last at which it could start.
	AwaitsPushFrom  time.Time
	EndAfterSilence time.Duration
}

// AwaitsPush reports whether the channel is to start with a push, and none has started it.
func (t Triggers) AwaitsPush() bool { return !t.AwaitsPushFrom.IsZero() }

// StartsAs reports whether next is this channel, which awaits a push, as a push has started it.
func (ch *Channel) StartsAs(next *Channel) bool {
	if ch.Name != next.Name || !ch.AwaitsPush() || next.AwaitsPush() {
		return false
	}
	moved := *ch
	moved.First = next.First
	return moved.Fingerprint() == next.Fingerprint()
}

// EarliestSlot returns the first slot from the `start` among the channel's keys.
func (ch *Channel) EarliestSlot() timeline.Slot {
	if ch.AwaitsPush() {
		return ch.SlotFrom(ch.AwaitsPushFrom)
	}
	return ch.First
}

// EarliestStart returns when that starts.
func (ch *Channel) EarliestStart() time.Time { return ch.Start(ch.EarliestSlot()) }

// readTriggers is called once the feed has been read, and before a channel is cut into parts.
func readTriggers(ch *Channel, field func(string) value) {
	if ch.EndAfterSilence = field("end_after_silence").duration(0, leastSilence, mostSilence); ch.EndAfterSilence != 0 && ch.Feed == nil {
		field("end_after_silence").failf("needs a feed")
	}
	switch v := field("start_with_push"); {
	case !v.flag():
	case !ch.Feed.IsPushed() || len(ch.Feed.Pushes()) == 1 && ch.Feed.HasBackup():
		v.failf("needs `feed: {input: push}`, and any backup must be a push too")
	case ch.End == Forever && ch.EndAfterSilence == 0:
		v.failf("needs an `end` or an `end_after_silence`, in case nobody pushes")
	case field("changes").present():
		v.failf("cannot go with `changes`; add those once the channel has started")
	default:
		ch.AwaitsPushFrom = ch.Start(ch.First).UTC()
		ch.First = min(ch.First+ch.Segment.Into(LongestWait), ch.End-1)
	}
}
