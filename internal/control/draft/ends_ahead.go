package draft

import (
	"cmp"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// An end is booked by the clocks, and stores reach it by the channel's own time. A feed that has caught up puts that ahead, so the pictures
// which come last would lie beyond the end. The leader therefore extends such a channel by its lead, as an operator would.
// See journal/bugs/channel-that-is-ahead-ends-early.md.

const (
	// leadCountsWithin is how near its end a channel must be. Until then it may yet win the time back.
	leadCountsWithin = time.Minute
	// usualLead is what drift and the plan's own error come to. A copied track adds up to a segment.
	usualLead = 3 * time.Second
)

// MayEndEarly reports whether a channel is so far ahead of the clocks, and so near its end, that PutOffEnd is due.
// One whose plan gives an offset is ahead on purpose.
func MayEndEarly(ch *config.Channel, now time.Time) bool {
	if ch.Feed == nil || !ch.Feed.FindOffset || ch.End == config.Forever || ch.Ahead <= max(usualLead, ch.SegmentDuration()) {
		return false
	}
	left := ch.Start(ch.End).Sub(ch.TimeAt(now))
	return config.MinNotice < left && left <= leadCountsWithin
}

// StartingAround returns the channels that start near enough for one which MayEndEarly to run into them. It is never nil.
func StartingAround(now time.Time, active map[string]*config.Channel) []*config.Channel {
	starting := []*config.Channel{}
	for _, ch := range active {
		if ch.Feed != nil && ch.EarliestStart().Sub(now).Abs() < 3*leadCountsWithin {
			starting = append(starting, ch)
		}
	}
	return starting
}

// WouldRunInto reports whether PutOffEnd would take a channel into the next booking of its feed. The lead is won back while nobody
// sends, so the channel would then air that booking's first pictures.
func WouldRunInto(ch, next *config.Channel) bool {
	end := ch.Start(ch.End)
	follows := next.Start(next.First).After(ch.Start(ch.First)) && next.End > next.SlotFrom(end)
	return follows && next.EarliestStart().Before(end.Add(ch.Ahead+ch.SegmentDuration())) && ch.SharesFeed(next)
}

// PutOffEnd has a channel run until the clocks reach the end that was asked for, unless it does so already.
func (d *Draft) PutOffEnd(name string) error {
	record, ch, err := d.parsed(name)
	if err != nil || !MayEndEarly(ch, d.now) || record.EndedEarly || !d.topology.Gate().Writes(outcome.Accounted) {
		return err
	}
	joined, asked := ch.Joined(), cmp.Or(record.EndByClocks, record.End)
	end := joined.SlotFrom(asked.Add(ch.Ahead))
	if end <= joined.End {
		return nil
	}
	return d.setOwnEnd(record, joined.Start(end), asked)
}

// setOwnEnd gives a channel an end by its own time, which stands for one by the clocks.
func (d *Draft) setOwnEnd(record *state.Channel, end, byClocks time.Time) error {
	keys := record.Keys.Keys()
	keys["end"] = timeText(end)
	if d.topology.Gate().Writes(outcome.Accounted) && byClocks.Before(end) {
		d.edit(record.Name).endByClocks = byClocks.UTC()
	}
	return d.SetChannel(record.Name, keys)
}

// noteEndByClocks forgets the last one with any other change of the end.
func (e *edit) noteEndByClocks() {
	if e.was == nil || e.was.Fingerprint() != e.is.Fingerprint() || e.was.End != e.is.End {
		e.next.EndByClocks = e.endByClocks
	}
}
