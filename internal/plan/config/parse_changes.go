package config

import "lockstep/internal/media/timeline"

// readChanges reads a channel's `changes`. Tracks are matched by name, and new ones go to the end of
// ch.Tracks, so a track keeps its position for life.
func readChanges(ch *Channel, v value, ladders map[string][]rung) {
	plan := ch.opening()
	for _, item := range v.list(0, MaxChanges) {
		field := item.fields("from", "ladder", "slate")
		previous := plan.From
		if plan.From = field("from").required().slot(ch, Forever); plan.From <= previous {
			field("from").failf("must be at least one slot after the channel's start, and after the change before it")
		}
		if field("slate").present() {
			plan.Slate = field("slate").flag()
		}
		if ladder := field("ladder"); ladder.present() {
			plan.Bitrates = changeLadder(ch, ladder, plan.From, readChannelTracks(ch, ladder, ladders))
		}
		ch.Changes = append(ch.Changes, plan)
	}
}

// changeLadder starts and ends tracks at a slot, and returns the bitrates from then on.
func changeLadder(ch *Channel, where value, from timeline.Slot, ladder []Track) (bitrates [MaxTracks]int64) {
	if where.r.failed() {
		return bitrates
	}
	for _, t := range ladder {
		i := ch.Track(t.Name)
		switch {
		case i < 0 && len(ch.Tracks) == MaxTracks:
			where.failf("a channel may have at most %d tracks in its life, and %s is one more", MaxTracks, t.Name)
			return bitrates
		case i < 0 && t.targetDuration() > ch.TargetDuration():
			where.failf("track %s would have segments longer than the channel's HLS target duration", t.Name)
			return bitrates
		case i < 0:
			i, t.From = len(ch.Tracks), from
			ch.Tracks = append(ch.Tracks, t)
		case ch.Tracks[i].Until != 0:
			where.failf("track %s has ended, and cannot start again; give it a new name", t.Name)
		case !ch.Tracks[i].sameForm(t):
			where.failf("track %s can change only its bitrate and format; for another rate or size, give it a new name", t.Name)
		case ch.FormatAt(i, from) != t.Format:
			ch.FormatChanges = append(ch.FormatChanges, FormatChange{from, i, t.Format})
		}
		bitrates[i] = t.Bitrate
	}
	if lead := ch.Lead(); bitrates[lead] == 0 {
		where.failf("must keep the track %s: a channel's first audio track, or its first track if it opened with no audio, lasts as long as it does", ch.Tracks[lead].Name)
	}
	for i := range ch.Tracks {
		if t := &ch.Tracks[i]; bitrates[i] == 0 && t.Until == 0 {
			t.Until = from
		}
	}
	return bitrates
}

// sameForm reports whether two tracks are alike in all that a track keeps for life.
func (t Track) sameForm(o Track) bool {
	t.Bitrate, t.Format, t.From, t.Until = o.Bitrate, o.Format, o.From, o.Until
	return t == o
}
