package transcoder

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// A coded picture cannot be repeated. So where a feed that conceals has lacked pictures, a run of its own encodes each slot that cannot
// be copied. Such a slot has all its frames and brings its own init segment, so stores take it as they would another encoder's.

// mendsFor bounds that work, which is not booked. With four segments more, it outlasts the voters' step to keyframes that have moved.
const mendsFor = 12 * time.Second

// mayMend reports whether the track's slots may turn out to need encoding. None of their frames is uploaded until that is known.
func (c *cutter) mayMend() bool {
	return c.track.Copy && c.track.Kind == config.Video && c.run.feed.conceals()
}

// mendThrough has the slots up to n encoded, if missing pictures explain why they cannot be copied. The others stay pending.
func (c *cutter) mendThrough(n timeline.Slot) {
	if c.mayMend() && !c.run.ending {
		c.owe(n)
		c.mendEach(func(pending timeline.Slot) bool { return pending <= n })
	}
}

// mendRest is called as the run's input ends. What ffmpeg has yet to give would show a flaw only when the past may be another time base's.
func (c *cutter) mendRest() {
	if c.mayMend() {
		c.mendEach(func(n timeline.Slot) bool { return c.hasRead(n) && !c.cameWhole(n) })
	}
}

// cameWhole reports whether the past has a keyframe at the start of slot n, and a picture for each of its frames.
func (c *cutter) cameWhole(n timeline.Slot) bool {
	f, g := c.run.feed, &c.track.Grid
	var pictures int64
	for _, e := range f.past.events {
		if k := g.NearestFrame(c.run.timeOf(e.unit.PTS)); e.unit.Stream == f.video && e.unit.Timed && g.SlotOf(k) == n {
			if pictures++; k == g.FirstFrame(n) && !e.unit.Key {
				return false
			}
		}
	}
	return pictures == g.Frames(n)
}

// mendEach hands some of the pending slots to runs of their own.
func (c *cutter) mendEach(which func(timeline.Slot) bool) {
	lackedIn := c.run.feed.concealed.lackedIn
	if c.run.padded >= frameOf(c.track.Grid.Rate) {
		lackedIn = max(lackedIn, c.run.from)
	}
	for i, n := range slices.Backward(c.pending) {
		if lackedIn == 0 || n > lackedIn+c.run.cfg.Segment.Into(mendsFor)+4 || !which(n) || !c.mend(n) {
			continue
		}
		if c.pending = slices.Delete(c.pending, i, i+1); i == 0 {
			c.body, c.size = nil, 0
		}
	}
}

// mend starts the run that owes slot n from now on, if the past has a keyframe for it. A sender's first will do for the slot that it is in.
func (c *cutter) mend(n timeline.Slot) (started bool) {
	f, g := c.run.feed, &c.track.Grid
	oldest := slices.IndexFunc(f.past.events, f.isKeyframe)
	for i, key := range slices.Backward(f.past.events) {
		at := c.run.timeOf(key.unit.PTS)
		isPadded := i == oldest && g.SlotOf(g.NearestFrame(at)) == n && f.padsFrom(n, c.run.anchor)
		if !f.isKeyframe(key) || g.NearestFrame(at) > g.FirstFrame(n) && !isPadded {
			continue
		}
		r := newRun(f, c.asEncoded(), f.video, []int{c.index}, key.unit, at, n, n+1)
		r.input.mends, r.cutters[0].pending, r.cutters[0].unowed = true, []timeline.Slot{n}, n+1
		r.process, f.runs = f.launch(r), append(f.runs, r)
		for _, e := range f.past.events[i:] {
			r.take(e.unit)
		}
		if f.concealed.mended++; r.cutters[0].hasRead(n) {
			r.cut()
		}
		return true
	}
	return false
}

// asEncoded returns the channel with the track encoded, in the feed's codec.
func (c *cutter) asEncoded() *config.Channel {
	cfg := *c.run.cfg
	cfg.Tracks = slices.Clone(cfg.Tracks)
	if cfg.Tracks[c.index].Copy = false; c.run.listed.IsHEVC() {
		cfg.Tracks[c.index].Format.Codec = config.HEVC
	}
	return &cfg
}

// isDoneMending reports whether the run only mends a slot, and has had all of that or is to get no more.
func (r *Run) isDoneMending() bool {
	return r.input.mends && !r.ending && (r.cutters[0].hasRead(r.from) || !r.feed.heard(r.input.stream))
}
