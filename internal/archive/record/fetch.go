package record

import (
	"context"
	"slices"

	"lockstep/internal/archive/object"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
)

// storeCopy reads a span's segments from the stores, track after track. A request costs more than a
// small segment's bytes do, so it asks for as many as fit in the memory that a turn is charged anyway.
type storeCopy struct {
	writer  *Writer
	rest    []segments.Decided // not yet given out
	ready   [][]byte           // the first of them
	scratch *segments.Scratch  // owns their bytes
}

// newStoreCopy takes the stores' rows, if they are known, for their hint of which sites hold a segment.
func (w *Writer) newStoreCopy(ch *config.Channel, x *object.Index, rows []outcome.Row) *storeCopy {
	c := &storeCopy{writer: w, scratch: new(segments.Scratch), rest: make([]segments.Decided, 0, len(ch.Tracks)*len(x.Rows))}
	takedowns := w.Takedowns().Of(ch.Name) // the stores would refuse a run with one of those
	for track := range x.Tracks() {
		for i, row := range x.Rows {
			choice := outcome.Choice{Value: row.Tracks[track].Value}
			if len(rows) == len(x.Rows) {
				choice.Holders = rows[i].Tracks[track].Holders
			}
			if !choice.IsGap() && !takedowns.Touch(ch, row.From, row.To) {
				c.rest = append(c.rest, segments.Decided{Ref: segments.Ref{Channel: ch, Track: track, Slot: row.From}, Choice: choice})
			}
		}
	}
	return c
}

// handOver returns a storeCopy that goes on from here, and alone owns what is ready.
func (c *storeCopy) handOver() storeCopy {
	next := *c
	c.ready, c.scratch = nil, new(segments.Scratch)
	return next
}

// hasReady reports whether the last run has segments left, so that the stores may not need to be asked.
func (c *storeCopy) hasReady() bool { return len(c.ready) > 0 }

// next returns a segment that comes after all those asked for before, whose bytes it may reuse.
func (c *storeCopy) next(ctx context.Context, track int, seg object.Segment) (b []byte, err error) {
	passed := slices.IndexFunc(c.rest, func(d segments.Decided) bool { return d.Track == track && d.Slot == seg.Slot })
	c.rest, c.ready = c.rest[passed:], c.ready[min(passed, len(c.ready)):]
	if len(c.ready) == 0 {
		if err := c.writer.Pace.wait(ctx, 1); err != nil {
			return nil, err
		}
		c.scratch.Release()
		if c.ready, err = c.writer.Live.Segments(ctx, segments.Run(c.rest), c.scratch); err != nil {
			return nil, err
		}
		if err := c.writer.Pace.wait(ctx, len(c.ready)-1); err != nil {
			return nil, err
		}
	}
	b, c.ready, c.rest = c.ready[0], c.ready[1:], c.rest[1:]
	return b, nil
}
