package worker

import (
	"time"

	"lockstep/internal/archive/reconcile"
	"lockstep/internal/control/catalog"
)

// regainedRanges is how many one report names. The rest follow.
const regainedRanges = 16

// Unowed returns those of some spans that a region wants, and whose loss would pass for expiry.
func Unowed(g reconcile.Grid, duty catalog.Duty, spans reconcile.Slots) reconcile.Slots {
	return spans.Intersect(g.Touching(duty.Wanted)).Minus(g.Touching(duty.Owed))
}

// Regained returns a report of whole spans that a region wants and does not owe, or nil. They had expired everywhere or been given up, so without
// that their loss would pass for expiry. whole may be from before the channel's other owner stopped deleting, so lacking lists them again.
func Regained(g reconcile.Grid, rules *catalog.State, region string, whole reconcile.Slots, lacking func(reconcile.Slots) (reconcile.Slots, error)) (*catalog.Regain, error) {
	duty, _ := rules.Terms(g.Channel.Name).Of(region)
	found := Unowed(g, duty, whole)
	report := &catalog.Regain{Region: region, Channel: g.Channel.Name, Whole: g.Times(found), CaughtUp: rules.Regions[region].CaughtUp}
	givenUp := rules.GivenUp(region, g.Channel.Name)
	report.Restored = report.Whole.Intersect(givenUp)
	if len(found) == 0 || rules.Check(catalog.Command{Regain: report}, time.Time{}) != nil { // its check needs no time
		return nil, nil
	}
	gone, err := lacking(found)
	if err != nil {
		return nil, err
	}
	found = found.Minus(gone)
	if len(found) == 0 {
		return nil, nil
	}
	report.Whole = g.Times(found[max(len(found)-2*regainedRanges, 0):])
	report.Restored = report.Whole.Intersect(givenUp)
	return report, nil
}
