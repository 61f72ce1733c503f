package manifest

import (
	"slices"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// period is a DASH Period: slots in which each track either has every segment or has none. So no
// timeline has a jump in it, which dash.js would not cross.
type period struct {
	start    timeline.Slot // its id and start; below from once its first slots have left the window
	from, to timeline.Slot // the slots listed
	tracks   []outcome.Choice
}

// periods cuts a listing at its gaps. A Period's start must never change, and Run is all that is
// known of the slots that have left a live window: so there, each slot with a gap stands alone.
func periods(l *Listing) []period {
	var all []period
	for i, row := range l.Rows {
		whole := !row.HasGap()
		if !whole && !l.Channel.Slate && !playable(l.Channel, row) {
			continue
		}
		grows := whole || l.Form != Live
		if last := len(all) - 1; grows && last >= 0 && all[last].to == row.From && sameGaps(all[last].tracks, row.Tracks) {
			all[last].to = row.To
			continue
		}
		if !grows {
			for n := row.From; n < row.To; n++ {
				all = append(all, period{start: n, from: n, to: n + 1, tracks: row.Tracks})
			}
			continue
		}
		p := period{start: row.From, from: row.From, to: row.To, tracks: row.Tracks}
		if i == 0 && l.Form == Live {
			p.start = l.Run
		}
		all = append(all, p)
	}
	return all
}

// playable reports whether a row has a segment of each kind in the ladder. Browsers cannot play a
// Period that lacks sound or pictures between two that have both.
func playable(ch *config.Channel, row outcome.Row) bool {
	var wanted, found [2]bool
	for i, choice := range row.Tracks {
		kind := slices.Index(kinds[:], ch.Tracks[i].Kind)
		wanted[kind] = true
		found[kind] = found[kind] || !choice.IsGap()
	}
	return wanted == found
}

func sameGaps(a, b []outcome.Choice) bool {
	return slices.EqualFunc(a, b, func(x, y outcome.Choice) bool { return x.IsGap() == y.IsGap() })
}
