package transcoder

import (
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// No picture that came during a blackout may air outside it. The voters see to that for the anchors that they give: see anchor.Leaks.
// This file has what they cannot see to.

// movedOver returns a distance by which anchor.Leaks covers all the slots that a time base's anchors leave out between them.
// Labels have it, since they do not say where an anchor ends.
func movedOver(cfg *config.Channel, anchors []anchor.Anchor) (moved time.Duration) {
	for n := 1; n < len(anchors); n++ {
		from, to := anchors[n-1].Until, anchors[n].From
		if from == to || anchors[n-1].Offset != anchors[n].Offset {
			continue
		}
		var ended config.Blackout
		for _, b := range cfg.Blackouts {
			if b.From == to {
				moved = min(moved, -cfg.Segment.Times(to-from))
			} else if ended.To < b.To && b.To <= from {
				ended = b
			}
		}
		if moved >= 0 && ended.To > 0 {
			moved = max(moved, cfg.Segment.Times(to-ended.To))
		}
	}
	return moved
}

// guardHole is called with each timed picture but a run's first. ffmpeg fills a hole before it with the picture before,
// so slots in which it would hold one of a blackout are short. A sender's usual pause between pictures is no hole.
func (r *Run) guardHole(in *input, u mpegts.Unit) {
	if r.timeOf(u.DTS)-max(in.from, in.to) <= r.feed.pace.longestPause() {
		return
	}
	shown := r.timeOf(u.PTS)
	for _, b := range r.feed.cfg.Blackouts {
		if b.Covers(r.cfg.Segment.Into(in.furthest+rounding)) && b.To <= r.cfg.Segment.Into(shown-rounding) {
			r.markIncomplete(hole{r.cfg.Segment.Times(b.To), shown})
		}
	}
}

// unfillable returns the slots that an input may make only while it is active. A copied backup is up to a segment from the
// channel's time, and also fills in while the voters can decide nothing. So it never does that beside a blackout.
func (c *common) unfillable(upTo time.Duration) slots {
	if !c.cfg.CopiesPictures() {
		return nil
	}
	reach := c.cfg.SegmentDuration()
	return anchor.Leaks(c.cfg, 0, upTo+reach, reach).Union(anchor.Leaks(c.cfg, 0, upTo+2*reach, -reach))
}

// guardFill is called with each timed picture or sound, and makes such a slot short.
func (r *Run) guardFill(u mpegts.Unit) {
	shown := r.timeOf(u.PTS) + rounding
	if n := r.cfg.Segment.Into(shown); !r.feed.isActiveIn(n) && r.feed.unfillable(shown).Has(n) {
		middle := r.cfg.Segment.Times(n) + r.cfg.Segment.Times(1)/2 // the sound of its neighbours reaches a little into it
		r.markIncomplete(hole{middle, middle})
	}
}
