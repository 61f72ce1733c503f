package store

import "lockstep/internal/plan/config"

// expectAgain forgets the short copies of slots that, by the progress source's word, have not begun. The source has
// jumped back and will pass them again, so those copies rule nothing out.
func (ch *channel) expectAgain() {
	next := ch.slotAt(ch.progressSource.Now) + 1
	for _, t := range ch.tracks {
		ahead := t.open.Within(next, config.Forever)
		for i := range ahead {
			if sp := &ahead[i]; sp.Val.own == ownShort {
				sp.Val.own = ownAbsent
				t.saveRange(sp)
			}
		}
	}
}
