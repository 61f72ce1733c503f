package manifest

import (
	"slices"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// period is a DASH Period: slots in which each track either has every segment or has none, since
// a Representation has one template for all its URLs.
type period struct {
	start    timeline.Slot // its id and start; below from once its first slots have left the window
	from, to timeline.Slot // the slots listed
	tracks   []outcome.Choice
}

// periods cuts a listing at its gaps, and leaves no slot out. A Period's start must never change, and Run
// is all that is known of the slots that have left a live window: so there, each slot with a gap stands alone.
// A slot that was made during a pause starts a live Period too, since those before it may be undecided.
func periods(l *Listing) []period {
	var all []period
	for i, row := range l.Rows {
		grows := !row.HasGap() || l.Form != Live
		if last := len(all) - 1; grows && last >= 0 && (l.Form != Live || !row.Paused()) && sameGaps(all[last].tracks, row.Tracks) {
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

// hasMedia reports whether any track of a kind has a segment.
func hasMedia(ch *config.Channel, choices []outcome.Choice, kind config.Kind) bool {
	for i, choice := range choices {
		if ch.Tracks[i].Kind == kind && !choice.IsGap() {
			return true
		}
	}
	return false
}

func sameGaps(a, b []outcome.Choice) bool {
	return slices.EqualFunc(a, b, func(x, y outcome.Choice) bool { return x.IsGap() == y.IsGap() })
}
