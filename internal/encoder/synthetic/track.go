package synthetic

import (
	"math"
	"slices"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// track gathers one rendition's frames into slots.
type track struct {
	channel *channel
	index   int
	grid    timeline.Grid
	coder   *picture.Coder
	cuts    []*cut // oldest first
	// These spare most frames a look at the older cuts.
	filling  *cut          // where the last frame went, or nil
	closesAt time.Duration // no open cut's lastTime is earlier

	out     *uploader.Track
	lag     time.Duration
	lagging []lagging
}

// cut is one slot of a track. Its first have tokens never change, so Frames may share them.
type cut struct {
	slot   timeline.Slot
	first  int64 // frame
	tokens []feed.Token
	have   int // frames before the first hole

	closed   bool          // it is complete, or is to go out short
	lastTime time.Duration // of its last frame

	ready  int // frames that are worth sending ahead of the end
	stride int // frames in Options.MinPart bytes

	keyframes []int // at its splices; those before handedOn never change
	handedOn  int   // frames
}

func (c *cut) complete() bool { return c.have == len(c.tokens) }

func (c *cut) holds(j int64) bool { return c.first <= j && j < c.first+int64(len(c.tokens)) }

// add reports whether frame j is new.
func (t *track) add(j int64, token feed.Token, now time.Duration) bool {
	if t.filling == nil || !t.filling.holds(j) {
		t.filling = t.cutOf(j, now)
	}
	c := t.filling
	if c == nil || c.tokens[j-c.first] != feed.Missing {
		return false
	}
	c.tokens[j-c.first] = token
	for !c.complete() && c.tokens[c.have] != feed.Missing {
		c.have++
	}
	if c.complete() {
		// Even if a short copy went out already: the slot may be undecided yet.
		c.closed = true
		t.publish(c, now)
	} else if !c.closed && t.advanceReady(c) {
		t.publish(c, now)
	}
	return true
}

// publish hands on a cut as it stands.
func (t *track) publish(c *cut, now time.Duration) {
	s, tokens := uploader.Segment{Size: t.coder.Budget(c.slot)}, c.tokens[:c.ready]
	switch {
	case c.complete():
		s.State, tokens = uploader.Complete, c.tokens
	case c.closed:
		s.State, tokens = uploader.Short, slices.Clone(c.tokens) // a late frame may yet fill a hole
	}
	if len(tokens) > 0 {
		s.Body = &Frames{Tokens: tokens, coder: t.coder.WithKeyframes(t.keyframesOf(c, len(tokens))), slot: c.slot, frames: len(c.tokens), evidence: t.evidenceOf(c)}
	}
	t.put(c.slot, s, now)
}

// keyframesOf returns the positions of a cut's splices, as so many of its frames are handed on.
func (t *track) keyframesOf(c *cut, frames int) []int {
	if t.channel.cfg.Tracks[t.index].Kind == config.Video {
		for _, k := range t.channel.out.SpliceFrames(&t.grid, c.first+int64(c.handedOn), c.first+int64(frames)) {
			c.keyframes = append(c.keyframes, int(k-c.first))
		}
	}
	c.handedOn = max(c.handedOn, frames)
	return c.keyframes
}

// advanceReady moves ready on by whole chunks, a stride or more at a time.
func (t *track) advanceReady(c *cut) (moved bool) {
	for c.ready+c.stride <= c.have {
		end := t.coder.ChunkEnd(c.ready+c.stride-1, len(c.tokens))
		if end > c.have {
			break
		}
		c.ready, moved = end, true
	}
	return moved
}

// cutOf returns the cut that frame j belongs to, or nil if it lies outside the track's life.
func (t *track) cutOf(j int64, now time.Duration) *cut {
	at := len(t.cuts)
	for at > 0 && j < t.cuts[at-1].first {
		at--
	}
	if at > 0 && t.cuts[at-1].holds(j) {
		return t.cuts[at-1]
	}
	n := t.grid.SlotOf(j)
	if cfg := t.channel.cfg; n < cfg.First || n >= cfg.End || !cfg.Carries(t.index, n) {
		return nil
	}
	frames := int(t.grid.Frames(n))
	c := &cut{slot: n, first: t.grid.FirstFrame(n), tokens: make([]feed.Token, frames), stride: frames}
	c.lastTime = t.grid.FrameTime(c.first + int64(frames) - 1)
	if size, part := t.coder.Budget(n), t.channel.encoder.minPart(); part < size {
		c.stride = part*frames/size + 1
	}
	if t.sendsMostAhead() {
		c.stride = min(c.stride, frames*3/4+1)
	}
	t.cuts, t.closesAt = slices.Insert(t.cuts, at, c), min(t.closesAt, c.lastTime)
	t.publish(c, now)
	return c
}

// sendsMostAhead reports whether three quarters of any segment go before its end, when all tracks compete for the store.
// In a short slot they would only compete with the slot before.
func (t *track) sendsMostAhead() bool {
	e := t.channel.encoder
	return t.channel.cfg.Duration() >= time.Second && !e.node.Habits.Whole && e.options.HasStreams != nil && e.options.HasStreams()
}

// closePassed closes short each slot whose end the input has reached, and whose first hole it has
// passed by patience or more. No slot closes before its end: leases count on that.
func (t *track) closePassed(reached, patience, now time.Duration) {
	if reached < t.closesAt {
		return
	}
	t.closesAt = math.MaxInt64
	for _, c := range t.cuts {
		if c.closed {
			continue
		}
		if reached < c.lastTime || reached < t.grid.FrameTime(c.first+int64(c.have))+patience {
			t.closesAt = min(t.closesAt, c.lastTime)
			continue
		}
		t.closeShort(c, now)
	}
}

func (t *track) closeShort(c *cut, now time.Duration) {
	c.closed = true
	t.channel.encoder.alarms.raiseFor(ShortCopy, t.channel.cfg, t.index, c.slot)
	t.publish(c, now)
}

// expired reports whether a cut is of no more use. A complete one stays while a duplicate of one of
// its frames is credible, and a short one while a jump of the clock could bring its frames.
func (t *track) expired(c *cut) bool {
	const keptComplete, keptShort = 2, 10 // slots
	age := t.channel.current - c.slot
	return max(age, -age) > keptShort || age > keptComplete && c.complete()
}

func (t *track) forget(which func(*cut) bool, now time.Duration) {
	t.cuts = slices.DeleteFunc(t.cuts, func(c *cut) bool {
		if !which(c) {
			return false
		}
		if t.filling = nil; !c.closed {
			t.closeShort(c, now)
		}
		return true
	})
}
