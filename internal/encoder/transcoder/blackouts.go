package transcoder

import (
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/plan/config"
)

// No picture that came during a blackout may air outside it. Stores hide the slots to which anchors move such pictures: see anchor.Moves.
// This file has what they cannot see to.

// leaksOf returns the segments outside each blackout that get its pictures, if a stretch airs so much later than it came.
// That is for one which 9b6c3242 has placed and labelled, with no word to the voters.
func leaksOf(cfg *config.Channel, moved time.Duration) (all slots) {
	for _, b := range cfg.Blackouts {
		if moved.Abs()+rounding < frameOf(cfg.FinestGrid().Rate) || b.From >= b.To {
			continue
		}
		from, to := cfg.SegmentStart(cfg.Segment.Into(cfg.Segment.Times(b.From)+moved+rounding)), b.To
		if to != config.Forever {
			to = cfg.Slots(cfg.SegmentFrom(cfg.Segment.Into(cfg.Segment.Times(b.To)+moved-rounding) + 1))
		}
		all = all.Union(span.Range(from, to).Minus(span.Range(b.From, b.To)))
	}
	return all
}

// guardHole is called with each timed picture but a run's first. ffmpeg fills a hole before it with the picture before,
// so slots in which it would hold one of a blackout are short. A sender's usual pause between pictures is no hole.
func (r *Run) guardHole(in *input, u mpegts.Unit) {
	if r.timeOf(u.DTS)-max(in.from, in.to) <= r.feed.pace.longestPause() {
		return
	}
	held, shown := r.cfg.Segment.Into(in.furthest+rounding), r.timeOf(u.PTS)
	for _, b := range r.feed.cfg.Blackouts {
		for from, to := range r.feed.follower.Moves().Hidden(b, r.cfg).Ranges() {
			if from <= held && held < to && to <= r.cfg.Segment.Into(shown-rounding) {
				r.markIncomplete(hole{r.cfg.Segment.Times(to), shown})
			}
		}
	}
}
