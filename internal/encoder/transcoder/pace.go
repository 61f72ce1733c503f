package transcoder

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

const (
	// filmStep is that of the slowest pictures that a faster feed carries by showing each two or three times.
	filmStep = 43 * time.Millisecond
	// longFilmStep is that of one which is shown three times. A shorter one comes next.
	longFilmStep = 51 * time.Millisecond
)

// pace finds missing pictures by their decode times. The packets' counter has only four bits, so it
// misses one loss in sixteen, and every loss ahead of a remultiplexer.
type pace struct {
	begun  bool
	last   timeline.PTS
	fields int             // in the unit of that time, and in the untimed ones since. A frame is two.
	steps  []time.Duration // the latest, for each frame of their units, holes included
	stated time.Duration   // a frame's length by the pictures' own headers, or 0

	repeats int // fields that pulldown adds to those
	unspent int // and that it added to the ones before, with no step to show for them yet
}

// state takes the length of a frame that a keyframe states. The steps of another rate say nothing of this one.
func (p *pace) state(frame time.Duration) {
	switch {
	case p.stated > 0 && frame > p.stated:
		// Decode times trail by a few pictures, whose short steps must not pass for the usual ones.
		p.steps = []time.Duration{frame, frame}
	case frame != p.stated:
		p.steps = nil
	}
	p.stated = frame
}

// follows reports whether a picture comes directly after the one before, in a feed for tracks of up to that rate.
func (p *pace) follows(dts timeline.PTS, rate timeline.Ratio) bool {
	const remembered = 16
	step, begun, fields := mpegts.Between(p.last, dts), p.begun, cmp.Or(p.fields, 2)
	isPulldown := p.spendRepeats(step, fields)
	if p.last, p.begun, p.fields = dts, true, 0; !begun || step <= 0 || step > leap {
		return false
	}
	before, wasInDoubt := p.steps, p.isInDoubt()
	p.steps = slices.Concat(before[max(len(before)+1-remembered, 0):], []time.Duration{2 * step / time.Duration(fields)})
	wasHole := wasInDoubt && p.steps[1] < before[0]*2/5 // after film's long step comes one of two frames
	return !wasHole && (isPulldown || !lacksPicture(step, fields, p.frame(rate), before))
}

// isInDoubt reports whether the only step so far may be film's long one, or a loss of two pictures. The next will tell.
func (p *pace) isInDoubt() bool {
	return len(p.steps) == 1 && p.steps[0] > filmStep && p.steps[0] <= longFilmStep
}

// awaitsNextPicture reports whether slot n's last frames are held, since they were made of a picture that may follow a loss.
func (c *cutter) awaitsNextPicture(n timeline.Slot) bool {
	return c.run.lane == picturesLane && !c.run.ending && c.run.feed.pace.isInDoubt() && !c.hasRead(n)
}

// spendRepeats reports whether a step over several frames is no longer than their repeated fields make it. That is asked only
// while steps of video are remembered, since those of film allow for as much. A picture that waits to be shown lengthens a later step.
func (p *pace) spendRepeats(step time.Duration, fields int) bool {
	repeats, unspent := p.repeats, p.unspent
	p.repeats, p.unspent = 0, 0
	if p.stated == 0 || fields < 4 || len(p.steps) == 0 || slices.Min(p.steps) > p.stated*9/8 {
		return false
	}
	extra := int((2*step+p.stated/2)/p.stated) - fields
	p.unspent = min(max(repeats+unspent-extra, 0), repeats)
	return 0 < extra && extra <= repeats+unspent
}

// lacksPicture reports whether a step is too long for so many fields, by a frame's length and the steps before it.
func lacksPicture(step time.Duration, fields int, frame time.Duration, before []time.Duration) bool {
	// Pulldown and uneven timestamps can give a field the time of two, as a missing field does.
	uneven := func(s time.Duration) bool { return s < frame*3/4 || s > frame*5/4 && !skips(s, frame, frame) }
	single := fields%2 == 1 && !slices.ContainsFunc(before, uneven)
	// A lone hole stands out from the second longest step, whatever the headers say.
	if len(before) >= 2 {
		frame = min(frame, slices.Sorted(slices.Values(before))[len(before)-2])
	}
	picture := frame
	if single {
		picture /= 2
	}
	return skips(step, frame*time.Duration(fields)/2, picture)
}

// frame returns the step from one picture to the next, in a way that holes cannot lengthen however many they are.
func (p *pace) frame(rate timeline.Ratio) time.Duration {
	track, shortest := frameOf(rate), slices.Min(p.steps)
	film := filmStep
	if len(p.steps) == 1 {
		film = longFilmStep
	}
	if p.stated > 0 && shortest > max(film, track*9/8) {
		return max(p.stated, track) // nothing explains so slow a feed
	}
	// Jitter makes steps shorter than a frame.
	return max(shortest, cmp.Or(p.stated, track))
}

// longestPause returns the longest step that is taken for the sender's own pace. Holes cannot lengthen the shortest of several steps.
func (p *pace) longestPause() time.Duration {
	if len(p.steps) < 2 {
		return picturesPause
	}
	return max(picturesPause, slices.Min(p.steps)*3/2)
}

func frameOf(rate timeline.Ratio) time.Duration {
	return time.Second * time.Duration(rate.Den) / time.Duration(max(rate.Num, 1))
}

// skips reports whether a step exceeds what is due by a picture of that length. Pulldown adds only half of one.
func skips(step, due, picture time.Duration) bool { return step >= due+picture*3/4 }
