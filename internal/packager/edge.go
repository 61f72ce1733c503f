package packager

import (
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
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
		ch.moveEdge()
		if !v.RunKnown && len(v.Rows) > 0 {
			ch.run, v.RunKnown = ch.markAt(ch.run, v.Rows[0].To)
			v.Run = ch.run.Run
		}
		v.FreshUntil = max(v.FreshUntil, ch.freshUntil())
		if v.Edge > edge && v.FreshUntil < ch.freshness.neededAt && ch.p.since(ch.freshness.neededAt) < watchedFor {
			ch.ask() // the slot after the new edge may be one that no region has
		}
	}
	ch.p.env.Publish(ch.view)
}

// moveEdge finds the newest slot whose whole window is decided on every track.
func (ch *channel) moveEdge() {
	for i := len(ch.rows) - 1; i >= 0 && ch.rows[i].To > ch.view.Edge+1; i-- {
		end := ch.rows[i].To
		if i+1 < len(ch.rows) && ch.rows[i+1].From == end {
			continue
		}
		if rows := ch.window(max(end-ch.p.cluster.Window, ch.cfg.First), end); rows != nil {
			ch.view.Edge, ch.view.Rows, ch.view.RunKnown = end-1, rows, false
			ch.listedAt = ch.p.now
			return
		}
	}
}

// window returns a row for each slot of [from, to), or nil unless a player could play them all.
func (ch *channel) window(from, to timeline.Slot) []outcome.Row {
	if start, end := ch.rows.Hole(from, to); start < end {
		return nil
	}
	rows := make([]outcome.Row, 0, to-from)
	for _, row := range ch.rows.Within(from, to) {
		for track, choice := range row.Val {
			if !choice.IsGap() && ch.view.Inits[track] == nil {
				return nil
			}
		}
		for n := max(from, row.From); n < min(to, row.To); n++ {
			rows = append(rows, outcome.Row{From: n, To: n + 1, Tracks: row.Val})
		}
	}
	return rows
}
