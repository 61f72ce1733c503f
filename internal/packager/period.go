package packager

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

func (ch *channel) hearWaypoint(mark outcome.Bookmark) {
	if mark.Below > ch.waypoint.Below {
		if ch.waypoint = mark; !ch.view.PeriodKnown {
			ch.touch()
		}
	}
}

// findPeriod works out where the Period of the live window's first slot starts, if the rows allow.
func (ch *channel) findPeriod() {
	v, n := &ch.view, ch.view.Rows[0].To
	if ch.run.Below < ch.waypoint.Below && ch.waypoint.Below <= n {
		ch.run = ch.waypoint
	}
	ch.run, v.PeriodKnown = ch.markAt(ch.run, n)
	v.PeriodStart, v.Blackouts = ch.run.PeriodStart, ch.run.Blackouts
	if !v.PeriodKnown && ch.p.since(ch.freshness.neededAt) < watchedFor {
		ch.wantRecent() // a viewer waits, so each answer brings the next question
	}
}

// markAt carries a mark forward to slot n, if every row and its record are known back to it or to the start of a Period.
// A Period of the live MPD starts after a gap, at a slot that was made during a pause, and at a slot
// whose setup is not that of the slot before. On one output, it also starts where that output's blackout begins or ends.
func (ch *channel) markAt(mark outcome.Bookmark, n timeline.Slot) (outcome.Bookmark, bool) {
	// A recovery starts a Period where the archives end. A packager that it did not hear must not go on with the one before.
	if mark.Below < ch.lowWatermark.Below || mark.PeriodStart < ch.lowWatermark.PeriodStart {
		mark = ch.lowWatermark
	}
	known, setup := n, mark.Setup // every row from known to n is known and has this setup, and none starts a Period
	goesOn := func(start timeline.Slot, edges outcome.BlackoutEdges) (outcome.Bookmark, bool) {
		return outcome.Bookmark{Below: n, PeriodStart: start, Setup: setup, Blackouts: ch.edgesThrough(known, n, edges)}, true
	}
	startsAt := func(start timeline.Slot) (outcome.Bookmark, bool) {
		known = start
		return goesOn(start, "")
	}
	for _, sp := range slices.Backward(ch.rows.Within(mark.Below, n)) {
		row := outcome.Row{Tracks: sp.Val}
		hasRecord := ch.record.read(row, ch.view.Inits)
		if known == n {
			setup = row.Setup() ^ ch.record.setup
		}
		switch {
		case sp.To < known, !hasRecord && (known == n || !row.HasGap()):
			return mark, false
		case row.HasGap(), row.Setup()^ch.record.setup != setup:
			return startsAt(known)
		case row.Paused():
			return startsAt(sp.From)
		}
		known = sp.From
	}
	switch {
	case known != mark.Below:
		return mark, false
	case setup != mark.Setup:
		return startsAt(known)
	}
	return goesOn(mark.PeriodStart, mark.Blackouts)
}

// edgesThrough carries blackouts' edges through the slots [from, to), whose records must be known.
func (ch *channel) edgesThrough(from, to timeline.Slot, edges outcome.BlackoutEdges) outcome.BlackoutEdges {
	var last outcome.Digest
	for _, sp := range ch.rows.Within(from, to) {
		if row := (outcome.Row{Tracks: sp.Val}); from < to && row.Record() != last && ch.record.read(row, ch.view.Inits) {
			edges, last = ch.record.EdgesAt(max(from, sp.From), edges), row.Record()
		}
	}
	return edges
}
