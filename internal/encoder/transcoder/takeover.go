package transcoder

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// An ffmpeg converts one format of pictures. At a keyframe of another, a second ffmpeg takes over in mid-slot. Both make
// the track's declared format, so their init segments are equal, and the second's frames, which start with an IDR
// picture, simply follow the first's. The new run takes the cutters with it, and the old one only finishes its frames:
//
//	frames of the slot   0 1 2 3 4 | 5 6 7 8 9
//	made by              old run   | new run, from the keyframe on

// output is what one ffmpeg gives of one track: the frames from anchor on, and before end.
type output struct {
	run     *Run
	cutter  *cutter
	format  config.Format // with nothing left undeclared
	anchor  int64         // the frame that ffmpeg's filters count as 0
	end     int64
	splices []int64 // the frames that it was told to make keyframes of, beside those that start slots
	init    []byte
	parsed  cmaf.Init
	first   *cmaf.Sample   // that it gave
	scale   timeline.Ratio // the init segment's ticks in one of the grid's
	waiting []cmaf.Sample  // for the output before to reach this one's anchor
}

func newOutput(r *Run, c *cutter, anchor int64) *output {
	o := &output{run: r, cutter: c, format: r.formatOf(c.index), anchor: anchor, end: math.MaxInt64}
	c.outputs, o.splices = append(c.outputs, o), o.splicesFrom(anchor)
	return o
}

// receive takes frames in the order of decoding. The first is shown in its own place, whatever delay a version of ffmpeg gives them all.
func (o *output) receive(samples []cmaf.Sample) {
	for _, s := range samples {
		if o.first == nil {
			o.first = new(s)
		}
		s.DecodeTime, s.Offset = s.DecodeTime-o.first.DecodeTime, s.Offset-o.first.Offset
		o.waiting = append(o.waiting, s)
	}
}

// takenOverAt returns the first frame of an ffmpeg that would take over at a picture.
func (o *output) takenOverAt(shown time.Duration) int64 {
	c := o.cutter
	return max(c.track.Grid.NearestFrame(shown+c.bias()), o.anchor, c.given())
}

// followFormat replaces each run that cannot convert the pictures from a keyframe on, cannot keep up, or would miss a splice.
func (f *feed) followFormat(key mpegts.Unit) {
	for i, r := range f.runs {
		r.yieldAt(key)
		isNew := r.tookOver && r.timeOf(key.PTS)-r.keyAt < launchEvery
		switch {
		case !r.reads(key.Stream) || r.converts(f.form.VideoFormat) && (isNew || !r.missesSplice(key)):
		case isNew:
			f.say("the feed's pictures change their format too often to be followed, so their slots are short")
			r.cut()
		default:
			f.runs[i] = r.successor(key)
		}
	}
}

// successor starts the run that goes on with this one's slots from a keyframe.
func (r *Run) successor(key mpegts.Unit) *Run {
	r.finishBefore()
	next := &Run{
		feed: r.feed, cfg: r.cfg, from: r.from, until: r.until, anchor: r.anchor, lane: r.lane, input: r.input, cutters: r.cutters,
		before: r, tookOver: true, padded: r.padded,
	}
	next.startAt(key, r.timeOf(key.PTS))
	r.cutters, r.ending = nil, true
	for _, o := range r.outputs {
		c := o.cutter
		o.end, c.run = o.takenOverAt(next.keyAt), next
		next.outputs = append(next.outputs, newOutput(next, c, o.end))
	}
	if sameSamples(next.videoFormat, r.videoFormat) {
		next.process = r.feed.launch(next)
	}
	return next
}

// feedBefore takes each unit from the run's keyframe on, until it is clear that the run before needs no more.
//
// In an open group, the pictures that follow the keyframe are shown before it, and are predicted from older ones too.
// Only the old ffmpeg can decode those. It gets the keyframe only if they come, since it may not bear the new format.
// Pictures of another size are of no use to it. Those that need nothing older are the new one's, which starts once all have come.
func (r *Run) feedBefore(u mpegts.Unit) {
	switch {
	case r.leading && sameSamples(r.videoFormat, r.before.videoFormat):
		if len(r.keyframe) > 0 && r.before.looksAhead() {
			// B-frames would be predicted from a frame that is then left out, so it is stamped for withoutLentKeyframe to drop.
			r.keyframe[0].PTS -= timeline.PTSOf(cmp.Or(r.feed.form.Frame, frameOf(r.feed.grid().Rate))) - 1
		}
		for _, held := range append(r.keyframe, u) {
			r.before.write(held.AsContinuation())
		}
		r.keyframe = nil
	case len(r.opening) >= mostKeyframeUnits:
		r.finishBefore()
	case r.leading:
		if u.Timed {
			r.decodes = u.DecodesAfter(r.opening[0])
		}
	case u.PTS == r.key || !u.Timed && r.feed.form.CountFields(u) < 2 && len(r.keyframe) < mostKeyframeUnits:
		r.keyframe = append(r.keyframe, u)
	default:
		r.finishBefore()
	}
}

// withoutLentKeyframe is a filter that drops a keyframe which is stamped with the time of the picture before, give or take their rounding.
const withoutLentKeyframe = "select='not(key*lt(abs(t-prev_t),0.002))',"

func (r *Run) looksAhead() bool { return slices.ContainsFunc(r.outputs, (*output).looksAhead) }

// mostKeyframeUnits bounds the memory of a stream that has stopped giving timestamps.
const mostKeyframeUnits = 256

// finishBefore ends the input of the run before, if that is still open.
func (r *Run) finishBefore() {
	if old := r.before; old != nil {
		old.vet(mpegts.Unit{Stream: &old.listed, Timed: true})
		old.process.Write(nil) // its last picture is vetted before this passes
		old.process.Finish()
		if r.process == nil {
			r.launchAtFirstPicture(old)
		}
		r.before, r.keyframe = nil, nil
	}
}

// launchAtFirstPicture starts the run's ffmpeg, which takes over from the old one at the first picture that it can show.
func (r *Run) launchAtFirstPicture(old *Run) {
	for _, u := range r.opening {
		for i, o := range old.outputs {
			if u.Timed {
				o.end = min(o.end, o.takenOverAt(r.timeOf(u.PTS)))
				r.outputs[i].anchor = o.end
			}
		}
	}
	r.process = r.feed.launch(r)
	for _, u := range r.opening {
		r.write(u)
	}
	r.opening = nil
}

// drain takes the frames that have come, from each output in turn.
func (c *cutter) drain() {
	for {
		o := c.outputs[0]
		if len(o.waiting) > 0 && !bytes.Equal(o.init, c.init) {
			if c.body != nil || len(c.held) > 0 {
				c.skipTo(c.given()) // a segment has one init segment
			}
			c.init, c.scale = o.init, o.scale
		}
		if c.track.Copy {
			c.takeCopies(o)
		} else {
			c.take(o.waiting[:min(int64(len(o.waiting)), o.end-c.given())])
		}
		o.waiting = nil
		if len(c.outputs) == 1 || c.given() < o.end && !o.run.exited {
			return
		}
		if c.given() < o.end && !c.track.Copy {
			c.skipTo(o.end)
		}
		c.outputs = slices.Delete(c.outputs, 0, 1)
	}
}

// given returns the frame that ffmpeg gives next.
func (c *cutter) given() int64 { return c.next + int64(len(c.held)) }

// skipTo goes on at a frame, and gives up the slots of those before it that are not yet in one.
func (c *cutter) skipTo(frame int64) {
	g := &c.track.Grid
	c.run.markIncomplete(hole{g.FrameTime(c.next), g.FrameTime(frame) + rounding})
	c.next, c.held = frame, nil
}
