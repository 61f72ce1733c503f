package judge

import "slices"

// Blackout is the segments [From, To) in which the watched output is to show the slate.
type Blackout struct{ From, To int64 }

// A change of a blackout that is made at once takes effect with the first segment that is still open, at most so many later.
const blackoutNotice = allowedSegments

func covered(all []Blackout, segment, overrun int64) bool {
	return slices.ContainsFunc(all, func(b Blackout) bool { return b.From <= segment && segment-overrun < b.To })
}

// hasNoticed reports whether a slot ends so long after the watch began that the blackouts which were planned then are in force.
func (t *track) hasNoticed(slot int64) bool {
	return t.end(slot) > t.record.Start+(blackoutNotice+1)*Time(t.grid.Segment())
}

// isBlackedOut reports whether a blackout accounts for a slate.
func (t *track) isBlackedOut(slot int64) bool {
	segment := slot / t.channel.Slots(1)
	if t.hasNoticed(slot) && slices.Equal(t.channel.Blackouts, t.channel.EarlyBlackouts) {
		return covered(t.channel.Blackouts, segment, 0)
	}
	return covered(t.channel.Blackouts, segment, blackoutNotice)
}

// judgeShown blames media that a blackout should have hidden.
func (t *track) judgeShown(slot int64) {
	segment := slot / t.channel.Slots(1)
	if t.hasNoticed(slot) && covered(t.channel.EarlyBlackouts, segment, 0) && covered(t.channel.Blackouts, segment, 0) {
		t.blame(Invented, slot, "listed as media, though the output is blacked out")
	}
}
