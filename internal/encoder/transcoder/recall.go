package transcoder

import (
	"cmp"
	"slices"

	"lockstep/internal/encoder/tape"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// To a feed that conceals, the end of its process is the end of its push, unless the next process finds that the pictures go on.
// That process needs no picture of its own to air what is on the tape. See journal/bugs/push-cut-by-a-restart-loses-its-end.md.

// recall takes on the pieces that an earlier process has left of an input.
func (rec *recorder) recall(found []*tape.Piece, input anchor.Input) {
	cfg := rec.feed.cfg
	fingerprint := cfg.Fingerprint()
	for _, saved := range found {
		label := saved.Label()
		// A push may have started the channel meanwhile, which gives that another fingerprint.
		hasStartedIt := cfg.Feed.Conceal && label.Anchor.Series == 0 && label.Ended.After(cfg.Start(cfg.First))
		if label.Input != input || label.Fingerprint != fingerprint && !hasStartedIt {
			continue
		}
		label.Fingerprint = fingerprint
		if rec.stretch == nil || rec.stretch.id != label.Stretch {
			rec.beginStretch(&stretch{id: label.Stretch, input: input, spilled: true, unheard: true})
		}
		if rec.feed.conceals() {
			rec.stretch.recallAnchor(label.Anchor)
			rec.placedBy = max(rec.placedBy, label.Anchor.Series)
			rec.stretch.moved = cmp.Or(rec.stretch.moved, label.Moved)
		}
		rec.pieces = append(rec.pieces, &piece{Piece: saved, label: label, stretch: rec.stretch})
		rec.isIndexed = false
	}
	// Stores are not to give up the slots of a push that has yet to ask for its anchor.
	if f := rec.feed; f.conceals() && rec.lastRecalled() != nil && len(rec.stretch.recalled) == 0 {
		f.follower.SetAside(input, f.now.Mono-f.channelNow()+rec.extents()[0].cameAt)
	}
}

func (s *stretch) recallAnchor(a anchor.Anchor) {
	last := len(s.recalled) - 1
	if a.Series == 0 || last >= 0 && a.From <= s.recalled[last].From {
		return
	}
	if a.Until = config.Forever; last >= 0 {
		s.recalled[last].Until = a.From
	}
	s.recalled = append(s.recalled, a)
}

// lastRecalled returns the present stretch's newest piece that has pictures, or nil.
func (rec *recorder) lastRecalled() *piece {
	for _, p := range slices.Backward(rec.pieces) {
		if p.stretch == rec.stretch && p.label.Last != tape.None {
			return p
		}
	}
	return nil
}

// goesOnAt takes this process's first picture. It reports whether that is where the time since the last that an earlier one kept would have brought it.
func (rec *recorder) goesOnAt(dts timeline.PTS) bool {
	last := rec.lastRecalled()
	if last == nil {
		return true
	}
	step := mpegts.Between(last.label.Last, dts)
	goesOn := (step-rec.feed.now.Wall.Sub(last.label.Ended)).Abs() <= leap && (step > 0 || !rec.feed.conceals())
	for _, p := range rec.pieces {
		if goesOn && p.closedAt == 0 && p.label.Number >= last.label.Number {
			p.label.EndsPush = false
		}
	}
	return goesOn
}

// endRecalled ends an earlier process's push, once its last segment is over and no picture has come. If it has no anchor, the voters are asked for one.
func (rec *recorder) endRecalled() {
	f, s, last := rec.feed, rec.stretch, rec.lastRecalled()
	if last == nil || f.now.Wall.Sub(last.label.Ended) < f.cfg.SegmentDuration() {
		return
	}
	if len(s.recalled) > 0 {
		rec.closePiece()
		rec.beginStretch(&stretch{id: f.now.Wall.UnixMilli(), input: f.which})
		f.joinAfter(last, 0)
		f.unaired.reviewAt = 0
		return
	}
	waiting, lastAt := rec.extents(), f.now.Mono-f.now.Wall.Sub(last.label.Ended)
	push := waiting[len(waiting)-1]
	f.follower.Recall(f.which, push.first, push.shown, last.label.Last, lastAt, f.now.Mono)
	f.clock.begun, f.clock.lastDTS, f.clock.at, f.kept.waits = true, last.label.Last, lastAt, true
	rec.newest = stamp{last: last.label.Last, at: lastAt}
	s.isLeft, rec.pieces[len(rec.pieces)-1].label.EndsPush = true, true // even after a crash, since none of it can have aired from here
}

// joinIfRecalled tells the next push where such a one has been placed, since no live run will.
func (rec *recorder) joinIfRecalled() {
	if s, last := rec.stretch, rec.lastRecalled(); s.isLeft && len(s.anchors) > 0 && last != nil && last.closedAt == 0 && rec.feed.conceals() {
		rec.feed.joinAfter(last, 0)
	}
}

// isJoinedTo reports whether the piece ends an earlier process's push, and the next push awaits an anchor. It alone tells joinRecalled where that may begin.
func (rec *recorder) isJoinedTo(p *piece) bool {
	if p.closedAt != 0 || !p.label.EndsPush || len(p.stretch.anchors) == 0 || p.stretch.next == nil {
		return false
	}
	next := p.stretch.next
	return len(next.anchors)+len(next.recalled) == 0 && (next == rec.stretch || rec.awaits(next)) && (next.spilled || rec.newest.at != 0)
}
