package encoder

import (
	"math"
	"slices"
	"time"

	"lockstep/internal/feed"
	"lockstep/internal/picture"
	"lockstep/internal/timeline"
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
	delivery
}

// cut is one slot of a track. Its first have tokens never change, so a Part may share them.
type cut struct {
	slot   timeline.Slot
	first  int64 // frame
	tokens []feed.Token
	have   int // frames before the first hole

	closed   bool          // it is complete, or is to go out short
	lastTime time.Duration // of its last frame

	upload *Upload // under way
	ready  int     // frames that are worth sending ahead of the end
	stride int     // frames in Options.MinPart bytes
	tried  bool    // an upload of it has failed
	taken  bool    // nothing more is to be sent
}

func (c *cut) complete() bool { return c.have == len(c.tokens) }

func (c *cut) holds(j int64) bool { return c.first <= j && j < c.first+int64(len(c.tokens)) }

// add reports whether frame j is new.
func (t *track) add(j int64, token feed.Token, now time.Duration) bool {
	if t.filling == nil || !t.filling.holds(j) {
		t.filling = t.cutOf(j)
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
		c.closed, c.taken = true, false
		t.pump(now)
	} else if !c.closed && t.advanceReady(c) {
		t.pump(now)
	}
	return true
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

// cutOf returns the cut that frame j belongs to, or nil if it lies outside the channel's life.
func (t *track) cutOf(j int64) *cut {
	at := len(t.cuts)
	for at > 0 && j < t.cuts[at-1].first {
		at--
	}
	if at > 0 && t.cuts[at-1].holds(j) {
		return t.cuts[at-1]
	}
	n := t.grid.SlotOf(j)
	if cfg := t.channel.cfg; n < cfg.First || n >= cfg.End {
		return nil
	}
	frames := int(t.grid.Frames(n))
	c := &cut{slot: n, first: t.grid.FirstFrame(n), tokens: make([]feed.Token, frames), stride: frames}
	c.lastTime = t.grid.FrameTime(c.first + int64(frames) - 1)
	if size, part := t.coder.Budget(n), t.channel.encoder.minPart; part < size {
		c.stride = part*frames/size + 1
	}
	t.cuts, t.closesAt = slices.Insert(t.cuts, at, c), min(t.closesAt, c.lastTime)
	return c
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
		c.closed = true
		if alarms := &t.channel.encoder.alarms; alarms.raise(ShortCopy, 1) {
			alarms.describe(ShortCopy, t.about(c.slot)...)
		}
		t.pump(now)
	}
}

// expired reports whether a cut is of no more use. One that was taken stays while a duplicate or a
// late frame of it is credible, and a short one while a jump of the clock could bring its frames.
func (t *track) expired(c *cut) bool {
	age, keep := t.channel.current-c.slot, t.channel.encoder.keep
	return age > keep || -age > keep || age > 2 && c.taken && c.complete()
}

func (t *track) forget(which func(*cut) bool) {
	t.cuts = slices.DeleteFunc(t.cuts, func(c *cut) bool {
		if !which(c) {
			return false
		}
		t.filling = nil
		if c.closed = true; c.upload != nil {
			t.proceed(c)
		} else if alarms := &t.channel.encoder.alarms; !c.taken && alarms.raise(Abandoned, 1) {
			alarms.describe(Abandoned, t.about(c.slot)...)
		}
		return true
	})
}

func (t *track) about(n timeline.Slot) []any {
	cfg := t.channel.cfg
	return []any{"channel", cfg.Name, "track", cfg.Tracks[t.index].Name, "slot", n}
}
