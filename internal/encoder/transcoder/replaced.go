package transcoder

import (
	"slices"
	"time"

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
	shown   timeline.PTS // the first
	cameAt  time.Time
	lasts   time.Duration
}

// extents returns those of the stretches since the last that had an anchor, oldest first. The present one is the last.
func (rec *recorder) extents() (all []extent) {
	var last timeline.PTS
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
		all[0] = extent{p.stretch, p.label.Shown, p.label.Began, mpegts.Between(p.label.First, last) + frameOf(rec.feed.grid().Rate)}
	}
	return all
}

// slots returns those of the segments that it needs.
func (e extent) slots(cfg *config.Channel) timeline.Slot {
	return cfg.Slots(cfg.SegmentFrom(cfg.Segment.Into(e.lasts-2*rounding) + 1))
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
		needed, lasts = needed+f.cfg.Segment.Times(e.slots(f.cfg)), lasts+e.lasts
	}
	before := max(needed, present.cameAt.Sub(replaced[0].cameAt))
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
		start, until := cfg.Segment.Times(from), from+e.slots(cfg)
		if displaced := began - present.cameAt.Sub(e.cameAt) - start; until > s.beganIn || displaced.Abs() > mostDisplaced(cfg) {
			continue
		}
		offset := (timeline.PTSOf(f.grid().FrameTime(f.grid().FirstFrame(from))) - e.shown) & (timeline.PTSWrap - 1)
		f.recorder.setAnchors(e.stretch, []anchor.Anchor{{From: from, Until: until, Offset: offset, Series: by.Series}})
		e.stretch.spilled, from = true, until
	}
	s.replaced, f.unaired.reviewAt = nil, 0
}

// mostDisplaced returns how far from where it came a push may air. Rounding its start and its length to segments takes up to two.
func mostDisplaced(cfg *config.Channel) time.Duration { return 2*cfg.SegmentDuration() + leap }

// awaits reports whether a stretch is to get its anchor with the present one's.
func (rec *recorder) awaits(s *stretch) bool {
	return rec.stretch != nil && slices.ContainsFunc(rec.stretch.replaced, func(e extent) bool { return e.stretch == s })
}
