package transcoder

import (
	"cmp"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// habitual is how many keyframes in a row must state something before one that leaves it out is taken at its word.
const habitual = 4

// settled is how many it takes once the feed has left it out and stated it again.
const settled = 2 * habitual

// doubtedFor is how far apart keyframes may be for HDR to outlast one that states no colour. If it has really ended,
// SDR is marked as HDR until the next. This allows for the common interval of 2 s at any frame rate.
const doubtedFor = 2500 * time.Millisecond

// recall fills in the shape and colour that a keyframe leaves out, as some feeds state them in only some keyframes.
// It belongs to the channel, so that a video format does not depend on when a run started.
type recall struct {
	was                  mpegts.VideoFormat
	colour, span, pixels habit
}

// apply returns a keyframe's look, with what still holds of the ones before.
func (r *recall) apply(t timeline.PTS, videoFormat mpegts.VideoFormat) mpegts.VideoFormat {
	if videoFormat.Width != r.was.Width || videoFormat.Height != r.was.Height {
		*r = recall{}
	}
	// Players cannot cross a change of HDR transfer function, so one keyframe that states no colour does not make it if the next is due soon.
	soon := mpegts.Between(r.colour.seenAt, t).Abs() <= doubtedFor
	colour := r.colour.holds(t, videoFormat.StatesColour())
	doubted := isHDR(r.was) && soon && r.colour.omitted.now == 1
	if !colour && !doubted {
		r.was.Primaries, r.was.Transfer, r.was.Matrix = videoFormat.Primaries, videoFormat.Transfer, videoFormat.Matrix
	}
	if !r.span.holds(t, videoFormat.StatesColour() || videoFormat.FullRange) && !doubted {
		r.was.FullRange = false
	}
	if !r.pixels.holds(t, videoFormat.Pixel != 0) {
		r.was.Pixel = 0
	}
	r.was = videoFormat.After(r.was)
	return r.was
}

// habit is how a feed states one property. If it does in every keyframe, the first without it is a change.
// If it has come back after leaving it out and not yet settled, or is too new to tell, a progress report lasts for sparseOver.
// If it has settled after leaving it out of a single keyframe, the second without it is the change.
type habit struct {
	statedAt, seenAt timeline.PTS
	inRow            int // keyframes that stated it, up to the last that did
	omitted          omissions
	sparse           bool
	renewed          bool // the last progress report has outlasted a break in the feed
}

// omissions counts the keyframes in a row that leave a progress report out.
type omissions struct {
	now  int // since the last progress report
	last int // in the last spell that a progress report ended
}

// stated returns the counts after a keyframe that makes the progress report.
func (o omissions) stated() omissions { return omissions{last: cmp.Or(o.now, o.last)} }

// slip reports whether just one keyframe has left it out, as the last time. A longer spell may have been other pictures, and excuses nothing.
func (o omissions) slip() bool { return o.now == 1 && o.last == 1 }

// steady reports whether the newest keyframes have all stated it, and enough of them to settle any habit.
func (h *habit) steady() bool { return h.inRow == settled && h.omitted.now == 0 }

// holds takes a keyframe, and reports whether an earlier progress report stands in for one that it lacks.
func (h *habit) holds(t timeline.PTS, states bool) bool {
	if h.inRow > 0 && !h.renewed && mpegts.Between(h.seenAt, t).Abs() > sparseOver {
		h.statedAt, h.renewed = t, true // an outage or a jump is no time in which the feed left it out
	}
	switch h.seenAt = t; {
	case states:
		if h.omitted.now > 0 {
			h.inRow, h.sparse = 0, true
		}
		inRow := min(h.inRow+1, settled)
		*h = habit{statedAt: t, seenAt: t, inRow: inRow, omitted: h.omitted.stated(), sparse: h.sparse && inRow < settled}
	case h.inRow == 0 || mpegts.Between(h.statedAt, t).Abs() > sparseOver:
		*h = habit{}
	default:
		h.omitted.now++
		return h.sparse || h.inRow < habitual || h.omitted.slip()
	}
	return false
}
