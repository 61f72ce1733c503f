package transcoder

import (
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/encoder/tape"
	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// No picture that came during a blackout may air outside it. Stores hide the slots to which anchors move such pictures: see anchor.Moves.
// This file has what they cannot see to.

// made is a slot of a track, as far as a feed has got with it.
type made struct {
	feed    *feed
	out     *uploader.Track
	track   int
	slot    timeline.Slot
	segment uploader.Segment
}

// upload hands one over, unless it is complete and the voters have yet to record a move that hides it, or to say whose it is (padded.go).
// Stores then wait for it as for any that is growing, and its input stays on the tape. No more can wait than that move hides, and one segment.
func (c *common) upload(m made) {
	isComplete := m.segment.State == uploader.Complete
	if isComplete && (c.follower.KeepsBack(m.slot, m.slot+1, c.cfg) || m.feed.padding.has(m.slot)) {
		c.unaired.keptBack = append(c.unaired.keptBack, m)
		return
	}
	if m.out.Put(m.slot, m.segment, c.now.Mono); isComplete {
		c.unaired.noteMade(m.feed, m.track, m.slot)
	}
}

// uploadKeptBack goes on with those that need wait no longer.
func (t *Transcoder) uploadKeptBack() {
	waiting := t.unaired.keptBack
	t.unaired.keptBack = nil
	for _, m := range waiting {
		t.upload(m)
	}
}

// awaitsMove reports whether a replay must not start yet, and then asks for the move that it needs. The process that received its pieces may
// have ended before the voters knew how far ahead those were.
func (t *Transcoder) awaitsMove(p *replay) bool {
	for _, one := range p.pieces {
		if one.label.First == tape.None || len(one.stretch.anchors) == 0 {
			continue
		}
		last, _ := one.timeOf(t.cfg, one.label.Last)
		m := t.follower.MoveFor(p.from, last, t.now.Mono-t.now.Wall.Sub(one.label.Ended), t.cfg)
		if t.follower.WouldLeak(m, p.from, p.until, t.cfg) {
			t.follower.Need(m, t.cfg)
		}
	}
	return t.follower.KeepsBack(p.from, p.until, t.cfg)
}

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
