package reconcile

import (
	"cmp"
	"slices"
	"time"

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

// NewestTerms returns the latest terms among some reports.
func NewestTerms(reports []Report) (newest catalog.Terms) {
	for _, r := range reports {
		if cmp.Or(cmp.Compare(r.Terms.Mark, newest.Mark), cmp.Compare(r.Terms.Serial, newest.Serial)) >= 0 {
			newest = r.Terms
		}
	}
	return newest
}

// Freeable returns the spans that need no copy at any store, given each region's last report.
//
// A span must stay in two archives for as long as two regions want it, and in one for as long as one does, with nobody's
// help. Retentions of wire.Lasting or more count as equal. So with 1 h, 1 h and 30 d it takes the last and either other,
// and with 7 d, 7 d and 30 d any two.
func Freeable(g Grid, reports []Report) Slots {
	duties := slices.DeleteFunc(slices.Clone(NewestTerms(reports).Duties), func(d catalog.Duty) bool { return d.Left })
	if len(duties) == 0 {
		return nil
	}
	reports = slices.DeleteFunc(slices.Clone(reports), func(r Report) bool {
		return !slices.ContainsFunc(duties, func(d catalog.Duty) bool { return d.Region == r.Region })
	})
	slices.SortStableFunc(duties, func(a, b catalog.Duty) int { return cmp.Compare(life(b), life(a)) })
	wanted := unmet(g, duties, reports, func(d catalog.Duty) catalog.Set { return d.Wanted })
	// What a region wants and does not owe was once free to delete, and a paused packager may yet do so.
	// That copy cannot stand in for one that is owed.
	owed := unmet(g, duties, reports, func(d catalog.Duty) catalog.Set { return d.Owed })
	return Range(g.Channel.First, g.Channel.End).Minus(wanted).Minus(owed)
}

func life(d catalog.Duty) time.Duration { return min(d.Keeps, wire.Lasting) }

// unmet returns the spans that too few archives hold. It adds the regions from the longest life to the shortest,
// and after each length compares how many ask for a span with how many of those have it.
func unmet(g Grid, duties []catalog.Duty, reports []Report, asks func(catalog.Duty) catalog.Set) (lacking Slots) {
	var asked, held counted
	for i, duty := range duties {
		slots := g.Touching(asks(duty))
		asked.add(slots)
		held.add(heldBy(g, duty, reports).Intersect(slots))
		if i+1 == len(duties) || life(duties[i+1]) < life(duty) {
			lacking = lacking.Union(asked.once.Minus(held.once)).Union(asked.twice.Minus(held.twice))
		}
	}
	return lacking
}

// counted is the slots that are in at least one, and at least two, of some sets.
type counted struct{ once, twice Slots }

func (c *counted) add(slots Slots) {
	c.once, c.twice = c.once.Union(slots), c.twice.Union(c.once.Intersect(slots))
}

// heldBy returns what a region has reported. An archive that two regions report counts for the first by name alone.
func heldBy(g Grid, duty catalog.Duty, reports []Report) Slots {
	region := duty.Region
	i := slices.IndexFunc(reports, func(r Report) bool { return r.Region == region })
	if i < 0 || reports[i].Archive == 0 {
		return nil
	}
	isShared := func(r Report) bool { return r.Archive == reports[i].Archive && r.Region < region }
	if slices.ContainsFunc(reports, isShared) {
		return nil
	}
	then, _ := reports[i].Terms.Of(region)
	if then.Widened != duty.Widened { // it may have deleted, since that report, what it now wants again
		return reports[i].Held.Intersect(g.Touching(then.Owed.Intersect(duty.Owed)))
	}
	return reports[i].Held
}
