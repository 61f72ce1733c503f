package reconcile

import (
	"lockstep/internal/control/catalog"
	"lockstep/internal/protocol/wire"
)

// Report is a region's word to the stores about one channel. Each takes the place of the region's last.
type Report struct {
	Region  string
	Archive uint64
	// Held is what the archive has been seen to have whole. It passes over no hole, so a store that alone has a copy keeps it.
	Held Slots
	// Terms speaks for every region, so a store needs neither the log nor a word from a region that is down.
	Terms catalog.Terms
}

// ForStores returns terms as the stores take them: in slots, and without the regions that have left.
func (g Grid) ForStores(terms catalog.Terms) wire.Terms {
	if terms.Serial == 0 {
		return wire.Terms{}
	}
	told := wire.Terms{Mark: int64(terms.Mark), Serial: terms.Serial}
	for _, d := range terms.Duties {
		if !d.Left {
			told.Duties = append(told.Duties, wire.Duty{
				Region: d.Region, Keeps: min(d.Keeps, wire.Lasting), Wanted: g.Touching(d.Wanted), Owed: g.Touching(d.Owed), Widened: d.Widened,
			})
		}
	}
	return told
}
