package transcoder

import (
	"slices"
	"time"

	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// rounding covers a timestamp that its source rounded to a millisecond.
const rounding = time.Millisecond

// cutter sorts one track's frames into slots. ffmpeg is made to give every frame of the grid from the
// anchor on, so they are placed by counting, and nothing depends on how a version writes times.
type cutter struct {
	run     *Run
	input   *input
	index   int
	track   *config.Track
	out     *uploader.Track
	outputs []*output // in turn; the last is its run's
	init    []byte
	scale   timeline.Ratio // of that

	// ffmpeg reports a damaged picture only when it is to be shown, which is after the B-frames that are
	// predicted from it. So a slot's last frames are held until ffmpeg has got to the time that it rests on.
	restsOn map[timeline.Slot]time.Duration
	held    []cmaf.Sample

	captions captions
	copied   []int64 // the frames that a copied track has had of its newest slot

	next     int64           // frame
	unowed   timeline.Slot   // the first slot that has never been pending
	pending  []timeline.Slot // in order
	body     uploader.Chunks // of the first that is pending
	size     int
	evidence *outcome.Evidence // which that states, once it has its last chunk
}

// newCutter also returns the first frame that ffmpeg is to make.
func newCutter(r *Run, index int) (c *cutter, anchor int64) {
	t := &r.cfg.Tracks[index]
	c = &cutter{run: r, input: r.input, index: index, track: t, out: r.feed.out.Track(index), restsOn: map[timeline.Slot]time.Duration{}}
	anchor = t.Grid.NearestFrame(r.keyAt - r.padded)
	if t.Kind == config.Audio {
		anchor = t.Grid.NearestFrame(r.keyAt - r.padded - soundEarly)
	}
	c.next, c.unowed = anchor, max(r.from, t.Grid.SlotOf(anchor-1)+1)
	switch {
	case t.Kind == config.Video:
		// Pictures before the first whole slot are only decoded. That spares a run the most work just when it
		// has to catch up, and two runs that overlap cost little more than one.
		anchor = t.Grid.FirstFrame(c.unowed)
		c.next = anchor
	case !c.isDolby() && !t.Copy:
		c.next-- // AAC starts with a frame of priming
	}
	return c, anchor
}

// whole reports whether slot n may still lie within the run's unbroken input.
func (c *cutter) whole(n timeline.Slot) bool {
	g, in := &c.track.Grid, c.input
	start, end := g.FrameTime(g.FirstFrame(n))+rounding, g.FrameTime(g.FirstFrame(n+1))-rounding
	inside := (start >= in.from || c.run.padded > 0) && (!c.run.ending || c.hasRead(n))
	return inside && n < c.run.until && !slices.ContainsFunc(in.holes, func(h hole) bool { return h.from < end && start < h.to })
}

// giveUpBroken closes the slots that are pending and can no longer be whole.
func (c *cutter) giveUpBroken() { c.giveUp(func(n timeline.Slot) bool { return !c.whole(n) }) }

// owe tells the uploader of the slots up to n, so that the store waits for them.
func (c *cutter) owe(n timeline.Slot) {
	for ; c.unowed <= n && c.unowed < c.run.until; c.unowed++ {
		// A run of the time base before may still be finishing that slot.
		if c.whole(c.unowed) && !c.out.IsGrowing(c.unowed) {
			c.pending = append(c.pending, c.unowed)
			c.send(c.unowed, uploader.Segment{})
		}
	}
}

// take makes one chunk of the frames that come together and share a slot, since a header outweighs a frame of sound.
func (c *cutter) take(samples []cmaf.Sample) {
	g := &c.track.Grid
	for _, s := range samples {
		// A frame takes the captions of its own picture, and of the next if the feed has twice the rate.
		k := c.given()
		if s.Offset != 0 {
			k += s.Offset * c.scale.Den / (c.scale.Num * g.FrameTicks)
		}
		past := (g.FrameTime(k+1) - g.FrameTime(k)) * 3 / 5
		s.Data = c.captions.into(s.Data, c.declared().Codec, g.FrameTime(k-1)+past, g.FrameTime(k)+past)
		c.held = append(c.held, s)
	}
	reached := g.FrameTime(c.next+int64(len(c.held))-1) + rounding
	for len(c.held) > 0 {
		k, n := c.next, g.SlotOf(c.next)
		frames := c.held[:min(int64(len(c.held)), g.FirstFrame(n+1)-k)]
		if k+int64(len(frames)) == g.FirstFrame(n+1) {
			awaitsJoin := n >= c.run.feed.join.from && c.run.isHeld()
			if awaitsJoin || reached < c.restsOn[n] || c.awaitsReadings(n) || c.awaitsOtherLanes(n) || c.awaitsNextPicture(n) {
				return
			}
			delete(c.restsOn, n)
		}
		c.held, c.next = c.held[len(frames):], k+int64(len(frames))
		c.owe(n)
		c.giveUp(func(pending timeline.Slot) bool { return pending < n || pending == n && !c.whole(n) })
		if len(c.pending) == 0 || c.pending[0] != n {
			continue
		}
		if c.add(k, frames); c.next < g.FirstFrame(n+1) {
			if !c.mayMend() {
				c.put(uploader.Growing)
			}
			continue
		}
		c.put(uploader.Complete)
		c.run.feed.madeSlot(c.run.lane, n)
		c.pending = c.pending[1:]
	}
}

func (c *cutter) add(first int64, frames []cmaf.Sample) {
	if c.body == nil {
		// A segment may be sent again after another run has begun, so it brings its own init segment.
		c.body = uploader.Chunks{c.init}
		c.run.emit(func() { c.out.SetInit(c.init) })
	}
	g := &c.track.Grid
	header := cmaf.Chunk{
		Sequence: uint32(c.pending[0]), DecodeTime: g.DecodeTime(first) * c.scale.Num / c.scale.Den, SampleDuration: g.FrameTicks * c.scale.Num / c.scale.Den,
		FirstIsSync: frames[0].Sync, RestAreSync: c.track.Kind == config.Audio,
	}
	box := c.evidenceBefore(first + int64(len(frames)) - 1)
	var data []byte
	for _, s := range frames {
		header.Sizes, data = append(header.Sizes, uint32(len(s.Data))), append(data, s.Data...)
		if !header.RestAreSync && len(frames) > 1 { // a splice's keyframe may be any of them
			header.Sync = append(header.Sync, s.Sync)
		}
	}
	if slices.ContainsFunc(frames, func(s cmaf.Sample) bool { return s.Offset != 0 }) {
		for _, s := range frames {
			header.Offsets = append(header.Offsets, int32(s.Offset))
		}
	}
	c.body, c.size = append(c.body, append(cmaf.AppendChunkHeader(box, header), data...)), c.size+len(data)
}

// put hands over the first slot that is pending.
func (c *cutter) put(state uploader.State) {
	s := uploader.Segment{State: state, Size: c.size, Evidence: c.evidence}
	if c.body != nil {
		s.Body = c.body
	}
	c.send(c.pending[0], s)
	if state != uploader.Growing {
		c.body, c.size, c.evidence = nil, 0, nil
	}
}

func (c *cutter) send(n timeline.Slot, s uploader.Segment) {
	f := c.run.feed
	if f.replay != nil && (s.State != uploader.Complete || !f.replay.wanted[c.index].Has(n)) {
		return // its slots are pending already, and no viewer waits for their first frames
	}
	c.run.emit(func() { f.upload(made{f, c.out, c.index, n, s}) })
}

// giveUp closes some of the slots that are pending as short. They lack their last frame at least, so no store takes them for complete.
func (c *cutter) giveUp(which func(timeline.Slot) bool) {
	for i, n := range slices.Backward(c.pending) {
		switch {
		case !which(n):
			continue
		case i == 0:
			c.put(uploader.Short)
		default:
			c.send(n, uploader.Segment{State: uploader.Short})
		}
		c.pending = slices.Delete(c.pending, i, i+1)
	}
}
