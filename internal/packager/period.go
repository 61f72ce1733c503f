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
	v.PeriodStart = ch.run.PeriodStart
	if !v.PeriodKnown && ch.p.since(ch.freshness.neededAt) < watchedFor {
		ch.wantRecent() // a viewer waits, so each answer brings the next question
	}
}

// markAt carries a mark forward to slot n, if every row is known back to it or to the start of a Period.
// A Period of the live MPD starts after a gap, at a slot that was made during a pause, and at a slot
// whose setup is not that of the slot before.
func (ch *channel) markAt(mark outcome.Bookmark, n timeline.Slot) (outcome.Bookmark, bool) {
	if mark.Below < ch.lowWatermark.Below {
		mark = ch.lowWatermark
	}
	known, setup := n, mark.Setup // every row from known to n is known and has this setup, and none starts a Period
	startsAt := func(start timeline.Slot) (outcome.Bookmark, bool) {
		return outcome.Bookmark{Below: n, PeriodStart: start, Setup: setup}, true
	}
	for _, sp := range slices.Backward(ch.rows.Within(mark.Below, n)) {
		row := outcome.Row{Tracks: sp.Val}
		if known == n {
			setup = row.Setup()
		}
		switch {
		case sp.To < known:
			return mark, false
		case row.HasGap(), row.Setup() != setup:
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
	return startsAt(mark.PeriodStart)
}
