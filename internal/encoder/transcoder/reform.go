package transcoder

import (
	"cmp"
	"math"
	"slices"

	"lockstep/internal/media/mpegts"
)

// Codes of ITU-T H.273.
const (
	bt2020  = 9
	pq, hlg = 16, 18
)

// sameShape is how far two shapes may differ and pass for one, as 720 columns do where 704 make 16:9.
const sameShape = 0.04

// matrices has ffmpeg's names for those that it converts between. Newer versions state 5 for any name of 6, and 5.1 takes a number for BT.601.
var matrices = map[int]string{1: "bt709", 5: "bt601", 6: "6", bt2020: "bt2020"}

var ranges = map[bool]string{false: "tv", true: "pc"}

// recallsColour reports whether the newest keyframe's colour is known only from earlier ones.
func (ch *Channel) recallsColour() bool {
	stated := ch.stated
	stated.Pixel = ch.form.Pixel
	return stated != ch.form.VideoFormat
}

// mustTellColour reports whether ffmpeg could not read the colour of every picture from the newest keyframe on.
// It keeps a colour that was once stated, except in HEVC.
func (ch *Channel) mustTellColour() bool {
	return ch.recallsColour() || ch.video.IsHEVC() && ch.recall.colour.sparse
}

// reform takes a keyframe's look. A run's init segments state the video format that it began with, so at another a new run
// takes over at the next slot, and what a site publishes does not depend on when its ffmpeg started. This
// run finishes the slot under way, and gives up its pictures only if HDR starts, or the feed has stated two looks that it cannot convert between.
// What else is left unstated may not have changed at all, so that costs no slot, though the rest of this one may be shown wrongly.
func (r *Run) reform(s *mpegts.Stream, videoFormat mpegts.VideoFormat) {
	in, was := r.inputOf(s), r.videoFormat
	if in == nil {
		return
	}
	// The HEVC decoder forgets a colour that is not stated again, and the H.264 decoder never leaves the full range.
	if s.IsHEVC() && !r.toldColour && r.channel.recallsColour() {
		r.outdated = true
	}
	if s.IsH264() && in.fullRange && !videoFormat.FullRange {
		r.outdated, in.misshown = true, in.misshown || r.channel.stated.StatesColour()
	}
	// A run that is told its colour converts no other, so it makes way once ffmpeg can read that. Any progress report of colour states the range too.
	if r.toldColour && r.channel.recall.span.steady() && !r.channel.mustTellColour() {
		r.outdated = true
	}
	if in.fullRange = videoFormat.FullRange; videoFormat == was {
		return
	}
	if !r.outdated {
		r.outdated = true
		r.channel.say("the feed's pictures have changed their size, shape, sampling or colour, so another ffmpeg takes over", "width", videoFormat.Width, "height", videoFormat.Height)
	}
	// The MPEG-2 decoder drops the picture that it holds at a new size or shape, and may not notice a new chroma format.
	if !s.IsH264() && !s.IsHEVC() && (videoFormat.Width != was.Width || videoFormat.Height != was.Height || videoFormat.Pixel != was.Pixel || videoFormat.Chroma != was.Chroma) {
		r.markIncomplete(in, hole{in.furthest, math.MaxInt64})
	}
	in.misshown = in.misshown || slices.ContainsFunc(r.cutters, func(c *cutter) bool { return c.input == in && !c.admits(videoFormat) })
}

// markIncompleteMisshown gives up the slots from the newest picture's on. That may be shown before the keyframe which brought its video format.
func (r *Run) markIncompleteMisshown(in *input) {
	if in.misshown && !slices.ContainsFunc(in.holes, func(h hole) bool { return h.from <= in.shown }) {
		r.markIncomplete(in, hole{in.shown, math.MaxInt64})
	}
}

// admits reports whether pictures of that video format may finish a slot under the track's init segment.
// Another matrix or range may, even in a run that is told its colour and so shows them a little off.
func (c *cutter) admits(videoFormat mpegts.VideoFormat) bool {
	shape := func(l mpegts.VideoFormat) float64 {
		return cmp.Or(l.Pixel*float64(l.Width)/float64(max(l.Height, 1)), float64(c.track.Width)/float64(c.track.Height))
	}
	// What either look leaves unstated agrees with the other, except that a run which began with no colour makes SDR.
	// Its slot would put that on air in an HDR feed, and players cannot cross from there.
	videoFormat = videoFormat.After(c.run.videoFormat)
	was := c.run.videoFormat.After(videoFormat)
	return videoFormat.Halved == was.Halved && (videoFormat.Height == was.Height || scalesByFields(videoFormat) && scalesByFields(was)) &&
		math.Abs(shape(videoFormat)/shape(was)-1) < sameShape &&
		(videoFormat.Transfer == c.run.videoFormat.Transfer || !isHDR(videoFormat) && !isHDR(c.run.videoFormat)) &&
		(videoFormat.Primaries == bt2020) == (was.Primaries == bt2020)
}

func isHDR(l mpegts.VideoFormat) bool { return l.Transfer == pq || l.Transfer == hlg }

// scalesByFields reports whether each field has whole rows of chroma. Otherwise ffmpeg 5.1 writes past the picture when it scales them apart.
func scalesByFields(l mpegts.VideoFormat) bool { return l.Height%4 == 0 }
