package transcoder

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/encoder/tape"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// Voters anchor only an input's newest time base. So pushes that were replaced before they had an anchor get theirs from the next one's.
// Its join asks for a first slot that leaves them whole segments, about where they came. They take those in turn, and replays make them:
//
//	segments   | old push | first | first | second |      | the push that has the anchor ...
//	                      ^ the anchor's first slot
//
// That slot is decided and the pushes' lengths are in their timestamps, so all sites place them alike. See journal/joining-time-bases.md.

// extent is where a stretch's pictures begin, and how long they last.
type extent struct {
	stretch *stretch
	shown   timeline.PTS  // the first
	cameAt  time.Duration // by the channel's time
	lasts   time.Duration
}

// extents returns those of the stretches since the last that had an anchor, oldest first. The present one is the last.
func (rec *recorder) extents() (all []extent) {
	var last timeline.PTS
	f := rec.feed
	for _, p := range slices.Backward(append(slices.Clip(rec.pieces), &piece{label: rec.open, stretch: rec.stretch})) {
		if len(p.stretch.anchors) > 0 {
			break
		}
		if p.label.First == tape.None {
			continue
		}
		if len(all) == 0 || all[0].stretch != p.stretch {
			all, last = slices.Insert(all, 0, extent{}), p.label.Last
		}
		cameAt := f.channelNow() - f.now.Wall.Sub(p.label.Began)
		all[0] = extent{p.stretch, p.label.Shown, cameAt, mpegts.Between(p.label.First, last) + frameOf(f.grid().Rate)}
	}
	return all
}

// slotsToHold returns how many are in the whole segments that some length of time needs.
func slotsToHold(cfg *config.Channel, d time.Duration) timeline.Slot {
	return cfg.Slots(cfg.SegmentFrom(cfg.Segment.Into(d-2*rounding) + 1))
}

// makeRoomForReplaced extends the join of the present time base back to the pushes that wait with it.
func (f *feed) makeRoomForReplaced() {
	s, all := f.recorder.stretch, f.recorder.extents()
	if len(all) < 2 || all[len(all)-1].stretch != s || f.cfg.Feed.HasBackup() {
		return
	}
	present, replaced := all[len(all)-1], all[:len(all)-1]
	var needed, lasts time.Duration
	for _, e := range replaced {
		needed, lasts = needed+f.cfg.Segment.Times(slotsToHold(f.cfg, e.lasts)), lasts+e.lasts
	}
	before := max(needed, present.cameAt-replaced[0].cameAt)
	// If all came within the held segment, room for them would put the channel so far ahead that more pictures are skipped than they have.
	if before > anchor.WaitsFor || len(f.join.held) > 0 && lasts < f.cfg.SegmentDuration() {
		return
	}
	f.padHeld()
	f.stateJoin(max(f.join.Free, rounding), present.shown-timeline.PTSOf(before))
	s.replaced = all
}

// placeReplaced takes the present time base's first anchor. A push for which that leaves no place near its own stays in files.
func (f *feed) placeReplaced(by anchor.Anchor) {
	s, cfg := f.recorder.stretch, f.cfg
	present := s.replaced[len(s.replaced)-1]
	began := f.place(present.shown, by)
	s.beganIn = cfg.SegmentStart(cfg.Segment.Into(began + rounding))
	from := cfg.Slots(cfg.SegmentFrom(by.From))
	for _, e := range s.replaced[:len(s.replaced)-1] {
		start, until := cfg.Segment.Times(from), from+slotsToHold(cfg, e.lasts)
		if displaced := began - (present.cameAt - e.cameAt) - start; until > s.beganIn || displaced.Abs() > mostDisplaced(cfg) {
			continue
		}
		offset := (timeline.PTSOf(f.grid().FrameTime(f.grid().FirstFrame(from))) - e.shown) & (timeline.PTSWrap - 1)
		e.stretch.moved = (start - e.cameAt).Round(time.Millisecond)
		f.recorder.setAnchors(e.stretch, []anchor.Anchor{{From: from, Until: until, Offset: offset, Series: by.Series}})
		e.stretch.spilled, from = true, until
	}
	s.replaced, f.unaired.reviewAt = nil, 0
}

// leaks returns the segments outside each blackout to which pictures that came during it have been moved. They stay in files.
func (s *stretch) leaks(cfg *config.Channel) (all slots) {
	reach := slotsToHold(cfg, s.moved.Abs())
	for _, b := range cfg.Blackouts {
		if s.moved < 0 {
			all = all.Union(span.Range(b.From-reach, b.From))
		} else if b.To != config.Forever {
			all = all.Union(span.Range(b.To, b.To+reach))
		}
	}
	return all
}

// mostDisplaced returns how far from where it came a push may air. Rounding its start and its length to segments takes up to two.
func mostDisplaced(cfg *config.Channel) time.Duration { return 2*cfg.SegmentDuration() + leap }

// awaits reports whether a stretch is to get its anchor with the present one's.
func (rec *recorder) awaits(s *stretch) bool {
	return rec.stretch != nil && slices.ContainsFunc(rec.stretch.replaced, func(e extent) bool { return e.stretch == s })
}
