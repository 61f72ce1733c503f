package packager

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// touch has the channel's View worked out again at the next Flush.
func (ch *channel) touch() {
	if !ch.changed {
		ch.changed, ch.p.changed = true, append(ch.p.changed, ch)
	}
}

func (ch *channel) publish() {
	ch.changed = false
	if v := &ch.view; !v.Halted {
		edge := v.Edge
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
	ch.p.env.Publish(ch.view)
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
		if rows := ch.window(ch.windowFrom(end), end); rows != nil {
			ch.noteListing(end)
			ch.view.Edge, ch.view.Rows, ch.view.PeriodKnown = end-1, rows, false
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

// window returns a row for each slot of [from, to), or nil unless a player could play them all.
func (ch *channel) window(from, to timeline.Slot) []outcome.Row {
	if start, end := ch.rows.Hole(from, to); start < end {
		return nil
	}
	rows := make([]outcome.Row, 0, to-from)
	for _, row := range ch.rows.Within(from, to) {
		for n := max(from, row.From); n < min(to, row.To); n++ {
			rows = append(rows, outcome.Row{From: n, To: n + 1, Tracks: row.Val})
		}
	}
	if _, lacks := ch.view.Inits.Lacks(rows...); lacks {
		return nil
	}
	return rows
}
