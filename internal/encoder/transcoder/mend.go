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
	return c.track.Copy && c.track.Kind == config.Video && c.run.feed.conceals() && c.run.feed.replay == nil
}

// mendThrough has the slots up to n encoded, if missing pictures explain why they cannot be copied. The others stay pending.
func (c *cutter) mendThrough(n timeline.Slot) {
	r, lackedIn := c.run, c.run.feed.concealed.lackedIn
	if !c.mayMend() || r.ending || lackedIn == 0 || n > lackedIn+r.cfg.Segment.Into(mendsFor)+4 {
		return
	}
	if c.owe(n); len(c.pending) > 0 && c.pending[0] <= n {
		c.body, c.size = nil, 0
	}
	c.pending = slices.DeleteFunc(c.pending, func(pending timeline.Slot) bool { return pending <= n && c.mend(pending) })
}

// mend starts the run that owes slot n from now on, if the past has a keyframe for it.
func (c *cutter) mend(n timeline.Slot) (started bool) {
	f, g := c.run.feed, &c.track.Grid
	for i, key := range slices.Backward(f.past.events) {
		at := c.run.timeOf(key.unit.PTS)
		if !f.isKeyframe(key) || g.NearestFrame(at) > g.FirstFrame(n) {
			continue
		}
		r := newRun(f, c.asEncoded(), f.video, []int{c.index}, key.unit, at, n, n+1)
		r.input.mends, r.cutters[0].pending, r.cutters[0].unowed = true, []timeline.Slot{n}, n+1
		r.process, f.runs = f.launch(r), append(f.runs, r)
		for _, e := range f.past.events[i:] {
			r.take(e.unit)
		}
		f.concealed.mended++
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
