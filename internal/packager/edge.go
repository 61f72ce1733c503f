package packager

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/cue"
)

// touch has the channel's View worked out again at the next Flush.
func (ch *channel) touch() {
	ch.touchFreshness()
	ch.hasNews = true
}

// touchFreshness is touch for what can only make the View fresher. It is not published again unless that happens:
// three stores answer each question, and it is the second answer that counts.
func (ch *channel) touchFreshness() {
	if !ch.changed {
		ch.changed, ch.p.changed = true, append(ch.p.changed, ch)
	}
}

func (ch *channel) publish() {
	v, hasNews := &ch.view, ch.hasNews
	edge, freshUntil, periodKnown := v.Edge, v.FreshUntil, v.PeriodKnown
	if ch.changed, ch.hasNews = false, false; !v.Halted {
		ch.findFirstInits()
		ch.moveEdge()
		if v.Unfed = 0; ch.unfed.Below > v.Edge {
			v.Unfed = ch.unfed.Unfed
		}
		if !v.PeriodKnown && len(v.Rows) > 0 {
			ch.findPeriod()
		}
		v.FreshUntil = max(v.FreshUntil, ch.freshUntil(), ch.vouchedUntil())
		if v.Edge > edge && v.FreshUntil < ch.freshness.neededAt && ch.p.since(ch.freshness.neededAt) < watchedFor {
			ch.ask() // the slot after the new edge may be one that no region has
		}
		ch.vouch()
	}
	hasMoved := v.Edge != edge || v.FreshUntil != freshUntil || v.PeriodKnown != periodKnown
	if hasNews || hasMoved {
		ch.p.env.Publish(ch.view)
	}
}

// moveEdge finds the newest slot that is not skipped, and whose window is decided on every track.
func (ch *channel) moveEdge() {
	tried := false // a later slot of this run of rows, whose window reaches back less far
	for i := len(ch.rows) - 1; i >= 0 && ch.rows[i].To > ch.view.Edge+1; i-- {
		end := ch.rows[i].To
		tried = tried && ch.rows[i+1].From == end
		if skipped := (outcome.Row{Tracks: ch.rows[i].Val}).Has(outcome.Skipped) && end != ch.cfg.End; skipped || tried {
			continue
		}
		if rows, before := ch.window(end); rows != nil {
			ch.noteListing(end)
			ch.view.Edge, ch.view.Rows, ch.view.Before, ch.view.PeriodKnown = end-1, rows, before, false
			ch.listedAt = ch.p.now
			return
		}
		tried = true
	}
}

// windowFrom returns where the live window starts if it ends at that slot. After a long pause it starts short, and
// grows. The slot that says so is in every window that it shortens, so no region can list one without knowing.
func (ch *channel) windowFrom(end timeline.Slot) timeline.Slot {
	from := max(ch.p.cluster.WindowFrom(ch.cfg, end-1), ch.cfg.First)
	for _, row := range ch.rows.Within(from, max(from, end)) {
		if (outcome.Row{Tracks: row.Val}).Has(outcome.Resumes) {
			from = max(from, ch.cfg.ShortWindowFrom(row.From))
		}
	}
	return from
}

// neededFrom returns the first slot that the live window depends on, if it ends at that slot.
func (ch *channel) neededFrom(end timeline.Slot) timeline.Slot {
	from := ch.windowFrom(end)
	if ch.carriedLeadIn(from, end) != nil {
		return from
	}
	if row := ch.rows.At(from); row != nil && ch.record.read(outcome.Row{Tracks: row.Val}, ch.view.Inits) && !ch.record.PairsTags() {
		return from
	}
	return max(from-ch.cfg.LeadIn(), ch.cfg.First)
}

// carriedLeadIn returns the cues of the segment before the window [from, to), if that is a short one whose first edge repeats them.
func (ch *channel) carriedLeadIn(from, to timeline.Slot) *outcome.Cues {
	for _, sp := range ch.rows.Within(from, max(from, to)) {
		if row := (outcome.Row{Tracks: sp.Val}); row.Has(outcome.Resumes) && ch.cfg.ShortWindowFrom(sp.From) == from {
			if cues, carried := cue.LeadIn(row.Cues()); carried {
				return &cues
			}
		}
	}
	return nil
}

// window returns a row for each slot of the live window that ends at to, and the cues that its first tags follow from.
// It returns nil unless those are known, and a player could play every row.
func (ch *channel) window(to timeline.Slot) (rows []outcome.Row, before *outcome.Cues) {
	from, leadIn := ch.windowFrom(to), ch.neededFrom(to)
	if start, end := ch.rows.Hole(leadIn, to); start < end {
		return nil, nil
	}
	rows = make([]outcome.Row, 0, to-from)
	for _, row := range ch.rows.Within(from, to) {
		for n := max(from, row.From); n < min(to, row.To); n++ {
			rows = append(rows, outcome.Row{From: n, To: n + 1, Tracks: row.Val})
		}
	}
	unlisted := rows // a View keeps the init segments of its rows
	if v := &ch.view; len(v.Rows) > 0 && v.Rows[0].From <= from {
		unlisted = rows[min(max(0, v.Edge+1-from), to-from):]
	}
	if _, lacks := ch.view.Inits.Lacks(unlisted...); lacks {
		return nil, nil
	}
	if leadIn == from {
		return rows, ch.carriedLeadIn(from, to)
	}
	before = new(outcome.Cues)
	for _, row := range ch.rows.Within(leadIn, from) {
		*before = cue.Merge(*before, outcome.Row{Tracks: row.Val}.Cues())
	}
	return rows, before
}
