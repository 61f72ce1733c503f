package transcoder

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// A copied track is one more output of its lane's ffmpeg, which only repacks the feed's frames. No filter puts those on the
// grid, so they are placed here by their times before the cutter counts them. The voters have put a keyframe at a slot's start,
// and the sender must go on with one in step with the slots. See journal/copying-and-presets.md.

// startsSegment takes each keyframe as it comes, and reports whether it is of those that the voters are to put at the segments' starts.
// Those that are there already stay. But a sender that counts pictures to its next keyframe moves them all when it skips one.
func (f *feed) startsSegment(key timeline.PTS) bool {
	if !f.cfg.CopiesPictures() || len(f.anchors) == 0 {
		f.keyframes = nil
		return false
	}
	g, newest := f.grid(), f.anchors[len(f.anchors)-1]
	frameAt := func(t timeline.PTS) int64 { return g.NearestFrame(f.place(t, newest)) }
	isAtStart := func(t timeline.PTS) bool { return frameAt(t) == g.FirstFrame(g.SlotOf(frameAt(t))) }
	now := frameAt(key)
	before := now - g.Frames(g.SlotOf(now))
	f.keyframes = append(slices.DeleteFunc(f.keyframes, func(t timeline.PTS) bool { return frameAt(t) < before || frameAt(t) >= now }), key)
	return isAtStart(key) || frameAt(f.keyframes[0]) == before && !slices.ContainsFunc(f.keyframes, isAtStart)
}

func (r *Run) copies() bool {
	return slices.ContainsFunc(r.outputs, func(o *output) bool { return o.cutter.track.Copy })
}

// copyOptions are those of a copied output. Sound's init segment is made from its first frame.
func (o *output) copyOptions() string {
	if o.cutter.track.Kind == config.Audio {
		return "-map 0:0 -c:a copy -bsf:a aac_adtstoasc -frag_duration 85000 " + fragments + "+delay_moov"
	}
	return fmt.Sprintf("-map 0:0 -c:v copy -video_track_timescale %d -frag_duration 1 %s", o.cutter.track.Grid.Timescale, fragments)
}

// shownAt returns when a sample is. The output's first is the first that its ffmpeg was given.
func (o *output) shownAt(s cmaf.Sample) time.Duration {
	return o.run.timeOf(*o.run.firstWritten) + timeline.NewRatio(1, o.parsed.Timescale).Times(s.DecodeTime+s.Offset)
}

// takeCopies takes the frames that have come of a copied output.
func (c *cutter) takeCopies(o *output) {
	if misfit := o.misfit(); misfit != "" {
		c.refuse(misfit)
	} else if c.track.Kind == config.Audio {
		c.take(o.onGrid())
	} else {
		for _, s := range o.waiting {
			c.takeCopiedPicture(s, c.track.Grid.NearestFrame(o.shownAt(s)))
		}
	}
}

// misfit says why nothing of the output can be used, if that is so.
func (o *output) misfit() string {
	t, sent := o.cutter.track, o.run.videoFormat
	switch {
	case len(o.waiting) == 0:
	case t.Kind == config.Audio && o.parsed.Timescale != t.AACRate():
		return fmt.Sprintf("the feed's sound has %d samples a second; send %d", o.parsed.Timescale, t.AACRate())
	case t.Kind == config.Audio:
	case !o.run.listed.IsH264() && !o.run.listed.IsHEVC():
		return "the feed's pictures are MPEG-2; send H.264 or HEVC"
	case sent.Width != t.Width || sent.Height != t.Height:
		return fmt.Sprintf("the feed's pictures are %dx%d; send %dx%d", sent.Width, sent.Height, t.Width, t.Height)
	}
	return ""
}

// refuse gives up the slots that the feed has reached, and notes the advice for status.
func (c *cutter) refuse(advice string) {
	r, reached := c.run, c.run.cfg.Segment.Into(c.input.to)
	c.owe(reached)
	c.giveUp(func(n timeline.Slot) bool { return n <= reached })
	r.feed.advise(c, advice)
}

func (f *feed) advise(c *cutter, advice string) {
	if !c.run.ending {
		f.misfits[c.index] = fmt.Sprintf("track %s is copied, and %s", c.track.Name, advice)
		f.say("the feed does not fit a copied track, which has gaps until it does", "detail", f.misfits[c.index])
	}
}

// takeCopiedPicture takes the next in the order of decoding, which is shown as frame k. A slot is whole if it starts with a
// keyframe, and has each of its frames once before any of another slot.
func (c *cutter) takeCopiedPicture(s cmaf.Sample, k int64) {
	g := &c.track.Grid
	n, given := g.SlotOf(k), c.given()
	opens := s.Sync && k == g.FirstFrame(n) && k >= given
	follows := len(c.copied) > 0 && g.SlotOf(c.copied[0]) == n && !slices.Contains(c.copied, k)
	if opens && k > given || !opens && !follows {
		if opens {
			c.mendThrough(n - 1)
		} else {
			c.mendThrough(n)
		}
		if c.copied = nil; len(c.pending) > 0 && c.pending[0] <= n {
			c.run.feed.advise(c, fmt.Sprintf("segment %d lacks pictures, or its keyframe; send a steady %s pictures a second, with a keyframe every %d exactly and none at changes of scene",
				c.pending[0], g.Rate, g.Frames(n)))
		}
		c.giveUp(func(pending timeline.Slot) bool { return pending < n || pending == n && !opens })
		if !opens {
			c.unowed = max(c.unowed, n+1)
			return
		}
		c.next, c.held = k, nil
	}
	if opens {
		c.copied = nil
	}
	c.copied, s.Offset = append(c.copied, k), (k-c.given())*g.FrameTicks*c.scale.Num/c.scale.Den
	if c.take([]cmaf.Sample{s}); int64(len(c.copied)) == g.Frames(n) {
		delete(c.run.feed.misfits, c.index)
	}
}

// onGrid returns the sound that has come as the cutter's next frames. As in sound that is encoded, a hole is filled with silence, and
// it is for the run to say whether the slot is then whole.
func (o *output) onGrid() (frames []cmaf.Sample) {
	c, g := o.cutter, &o.cutter.track.Grid
	// Sound that lies midway between two frames must not change sides with each rounding of its timestamps.
	slack := frameOf(g.Rate)/2 + 2*rounding
	for _, s := range o.waiting {
		next, at := c.given()+int64(len(frames)), o.shownAt(s)
		if late := at - g.FrameTime(next); late < -slack {
			continue
		} else if late > slack {
			silence, _ := slate.Silence(o.parsed) // it is known for every AAC that ADTS can carry
			frames = append(frames, slices.Repeat([]cmaf.Sample{{Sync: true, Data: silence}}, int(g.NearestFrame(at)-next))...)
		}
		frames = append(frames, cmaf.Sample{Sync: true, Data: s.Data})
	}
	delete(c.run.feed.misfits, c.index)
	return frames
}
