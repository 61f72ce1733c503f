package record

import (
	"context"
	"sync"
	"sync/atomic"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Chain is how far one channel is archived. Its Recorder moves the end, and may leave holes behind
// it; a repairer fills those, and checks what others wrote. The stores are told only of what lies below all three.
type Chain struct {
	writer *Writer
	known  atomic.Pointer[Extent] // nil until it has been read from the archive

	mu      sync.Mutex    // held while the Extent changes, and while the archive's note of it does
	skipped timeline.Slot // the newest slot from which there may be new holes
	foreign timeline.Slot // from here on there is nothing that others wrote
}

// Extent is a Chain at one moment.
type Extent struct {
	End    timeline.Slot // where recording goes on
	Filled timeline.Slot // holes lie at or after this; config.Forever if there are none
	// Unchecked is the first slot that is archived only by the word of an index or a note; config.Forever if none is.
	Unchecked timeline.Slot
}

// Held returns the slot below which the archive counts as a copy.
func (e Extent) Held() timeline.Slot { return min(e.End, e.Filled, e.Unchecked) }

// Extent returns false until the chain has been read from the archive.
func (c *Chain) Extent() (Extent, bool) {
	if e := c.known.Load(); e != nil {
		return *e, true
	}
	return Extent{}, false
}

// load takes an end that was read from the archive. Its note is read afterwards, since it is
// written before. A chain with no index has no holes.
func (c *Chain) load(ctx context.Context, ch *config.Channel, end timeline.Slot) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := c.writer
	filled, err := w.Claim.Filled(ctx, w.Store, ch)
	if err == nil && end == ch.First && filled != config.Forever {
		filled, err = config.Forever, w.Claim.SetFilled(ctx, w.Store, ch, config.Forever)
	}
	if err == nil {
		c.take(ch, end, filled)
	}
	return err
}

// take accepts the archive's word on its end and its holes. Whatever that adds is unchecked.
func (c *Chain) take(ch *config.Channel, end, filled timeline.Slot) {
	before, ok := c.Extent()
	if !ok {
		before = Extent{ch.First, config.Forever, config.Forever}
	}
	next := Extent{end, filled, before.Unchecked}
	if from, to := min(before.End, before.Filled), min(end, filled); from < to {
		next.Unchecked, c.foreign = min(next.Unchecked, from), max(c.foreign, to)
	}
	if end > before.End && filled != config.Forever {
		c.skipped = max(c.skipped, end-1)
	}
	c.known.Store(&next)
}

// Check says that a repairer has looked at an Extent, and that nothing below a slot is left to check.
func (c *Chain) Check(over Extent, below timeline.Slot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := *c.known.Load()
	if next.Unchecked != over.Unchecked {
		return
	}
	if next.Unchecked = below; below >= min(c.foreign, next.End, next.Filled) {
		next.Unchecked = config.Forever // what lies among holes is checked as they are filled
	}
	c.known.Store(&next)
}

// Reread takes up what an operator or another packager has noted about the holes.
func (c *Chain) Reread(ctx context.Context, ch *config.Channel) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	filled, err := c.writer.Claim.Filled(ctx, c.writer.Store, ch)
	if err == nil {
		c.take(ch, c.known.Load().End, filled)
	}
	return err
}

func (c *Chain) extend(end timeline.Slot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := *c.known.Load()
	next.End = end
	c.known.Store(&next)
}

// Skip notes that there are holes from a slot on. It must return before the index after them is written.
func (c *Chain) Skip(ctx context.Context, ch *config.Channel, from timeline.Slot) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.skipped = max(c.skipped, from)
	return c.note(ctx, ch, min(from, c.known.Load().Filled))
}

// Fill says that a repairer has gone over an Extent, and that nothing below a slot is left to get.
func (c *Chain) Fill(ctx context.Context, ch *config.Channel, over Extent, below timeline.Slot) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if below >= over.End && c.skipped < over.End {
		below = config.Forever
	}
	if now := c.known.Load().Filled; now != over.Filled || below <= now {
		return nil
	}
	return c.note(ctx, ch, below)
}

func (c *Chain) note(ctx context.Context, ch *config.Channel, filled timeline.Slot) error {
	w := c.writer
	if err := w.Claim.SetFilled(ctx, w.Store, ch, filled); err != nil {
		return err
	}
	next := *c.known.Load()
	next.Filled = filled
	c.known.Store(&next)
	return nil
}
