package config

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
)

// A low-latency part is a small slot. A channel that has parts is therefore described here as a channel
// with short slots, Parts of which make a segment. Encoders, stores and archives handle its slots as they
// do any others, and count only their waits and windows in segments. Joined is the same channel as
// ordinary players see it.

// MaxParts is the most parts in a segment.
const MaxParts = 30

// HasParts reports whether the channel's slots are parts of segments.
func (ch *Channel) HasParts() bool { return ch.Parts > 1 }

// Slots returns how many slots so many segments are.
func (ch *Channel) Slots(segments int64) timeline.Slot { return segments * max(ch.Parts, 1) }

// SegmentDuration returns the length of a segment, to a nanosecond.
func (ch *Channel) SegmentDuration() time.Duration { return ch.Segment.Times(ch.Slots(1)) }

// SegmentOf returns the number of the segment that slot n is in.
func (ch *Channel) SegmentOf(n timeline.Slot) int64 { return ch.SegmentStart(n) / ch.Slots(1) }

// SegmentStart returns the first slot of the segment that slot n is in.
func (ch *Channel) SegmentStart(n timeline.Slot) timeline.Slot {
	parts := ch.Slots(1)
	return n - (n%parts+parts)%parts
}

// SegmentFrom returns the number of the first segment that starts at or after slot n.
func (ch *Channel) SegmentFrom(n timeline.Slot) int64 {
	if n == Forever {
		return Forever
	}
	return ch.SegmentOf(n-1) + 1
}

// InParts returns the channel with its segments cut into parts of so many seconds.
func (ch *Channel) InParts(part timeline.Ratio) (*Channel, error) {
	if part.Times(1) < MinSegment {
		return nil, fmt.Errorf("a part is in seconds, and at least %g", MinSegment.Seconds())
	}
	count := timeline.NewRatio(ch.Segment.Num*part.Den, ch.Segment.Den*part.Num)
	if count.Den != 1 || count.Num < 2 || count.Num > MaxParts {
		return nil, fmt.Errorf("a segment of %s s must be from 2 to %d whole parts, and is %s parts of %s s", ch.Segment, MaxParts, count, part)
	}
	cut, err := ch.regridded(part, func(n timeline.Slot) timeline.Slot {
		if n == Forever {
			return Forever
		}
		return n * count.Num
	})
	if err != nil {
		return nil, err
	}
	cut.Parts = count.Num
	for _, t := range cut.Tracks {
		if t.longestSlot() > cut.PartTarget() {
			return nil, fmt.Errorf("track %s would have longer parts than those that the channel opens with", t.Name)
		}
	}
	return cut, nil
}

// Joined is the inverse of InParts: the channel whose slots are this one's segments.
func (ch *Channel) Joined() *Channel {
	if !ch.HasParts() {
		return ch
	}
	// A segment's grid needs no finer unit than its parts' does, so this cannot fail.
	joined, _ := ch.regridded(timeline.NewRatio(ch.Segment.Num*ch.Parts, ch.Segment.Den), ch.SegmentFrom)
	joined.Parts, joined.OfParts = 0, true
	return joined
}

// regridded returns a copy of the channel with slots of another length.
func (ch *Channel) regridded(length timeline.Ratio, renumber func(timeline.Slot) timeline.Slot) (_ *Channel, err error) {
	c := *ch
	c.Segment, c.First, c.End = length, renumber(ch.First), renumber(ch.End)
	c.Tracks, c.Changes, c.Distrust = slices.Clone(ch.Tracks), slices.Clone(ch.Changes), slices.Clone(ch.Distrust)
	c.Feed = ch.Feed.renumbered(renumber)
	for i := range c.Tracks {
		t := &c.Tracks[i]
		if t.Kind == Text {
			t.Grid, err = TextGrid(length)
		} else {
			t.Grid, err = timeline.NewGrid(length, t.Grid.Rate, t.Grid.Phase, t.Grid.Timescale)
		}
		if err != nil {
			return nil, fmt.Errorf("track %s: %w", t.Name, err)
		}
		t.From, t.Until = renumber(t.From), renumber(t.Until)
	}
	for i, change := range c.Changes {
		c.Changes[i].From = renumber(change.From)
	}
	c.FormatChanges = slices.Clone(ch.FormatChanges)
	for i, change := range c.FormatChanges {
		c.FormatChanges[i].From = renumber(change.From)
	}
	for i, d := range c.Distrust {
		c.Distrust[i].From, c.Distrust[i].To = renumber(d.From), renumber(d.To)
	}
	c.Blackouts = slices.Clone(ch.Blackouts)
	for i, b := range c.Blackouts {
		c.Blackouts[i].From, c.Blackouts[i].To = renumber(b.From), renumber(b.To)
	}
	return &c, nil
}

// PartTarget returns the length of the longest part on any track that the channel opens with, rounded up
// to a millisecond. HLS lets it never change.
func (ch *Channel) PartTarget() (target time.Duration) {
	for i := range ch.OpeningTracks() {
		target = max(target, ch.Tracks[i].longestSlot())
	}
	return target
}

func (t *Track) longestSlot() time.Duration {
	g := &t.Grid
	return time.Duration((1000*t.mostTicks()+g.Timescale-1)/g.Timescale) * time.Millisecond
}

// readParts cuts a channel that has been read into parts, if its entry asks for them.
func readParts(ch *Channel, v value) *Channel {
	part := v.ratio(zero)
	if !v.present() || v.r.failed() {
		return ch
	}
	cut, err := ch.InParts(part)
	if err != nil {
		v.failf("%v", err)
		return ch
	}
	return cut
}
