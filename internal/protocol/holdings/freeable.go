package holdings

import (
	"cmp"
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// Report is a region's last word about one channel. The fields are those of wire.Archived.
type Report struct {
	Region   string
	Archive  uint64
	Verified Slots
	Terms    wire.Terms
}

// Proof is what some reports show. Once has all of Twice.
type Proof struct {
	Once  Slots `json:"once,omitempty"`  // one archive stands in for a store, so a disk under pressure may leave the copy to one other store
	Twice Slots `json:"twice,omitempty"` // no store needs a copy
}

// NewestTerms returns the latest terms among some reports.
func NewestTerms(reports []Report) (newest wire.Terms) {
	for _, r := range reports {
		if cmp.Or(cmp.Compare(r.Terms.Mark, newest.Mark), cmp.Compare(r.Terms.Serial, newest.Serial)) >= 0 {
			newest = r.Terms
		}
	}
	return newest
}

// Freeable returns the slots that need no copy at a store, given each region's last report.
//
// A slot must stay in two archives for as long as two regions want it, and in one for as long as one does, with nobody's
// help. Retentions of wire.Lasting or more count as equal. So with 1 h, 1 h and 30 d it takes the last and either other,
// and with 7 d, 7 d and 30 d any two.
func Freeable(terms wire.Terms, reports []Report) Proof {
	if len(terms.Duties) == 0 {
		return Proof{}
	}
	reports = slices.DeleteFunc(slices.Clone(reports), func(r Report) bool { return DutyOf(terms, r.Region).Region == "" })
	duties := slices.Clone(terms.Duties)
	slices.SortStableFunc(duties, func(a, b wire.Duty) int { return cmp.Compare(b.Keeps, a.Keeps) })
	wanted := unmet(duties, reports, func(d wire.Duty) Slots { return d.Wanted })
	// What a region wants and does not owe was once free to delete, and a paused packager may yet do so.
	// That copy cannot stand in for one that is owed.
	owed := unmet(duties, reports, func(d wire.Duty) Slots { return d.Owed })
	once := span.Range(0, config.Forever).Minus(wanted.once).Minus(owed.once)
	return Proof{Once: once, Twice: once.Minus(wanted.twice).Minus(owed.twice)}
}

// Recorded reports whether every region has reported, and no store needs any slot.
func Recorded(reports []Report) bool {
	terms := NewestTerms(reports)
	isSilent := func(d wire.Duty) bool {
		return !slices.ContainsFunc(reports, func(r Report) bool { return r.Region == d.Region })
	}
	return len(terms.Duties) > 0 && !slices.ContainsFunc(terms.Duties, isSilent) && span.Range(0, config.Forever).Within(Freeable(terms, reports).Twice)
}

// unmet returns the slots that lack their first archive, and their second. It adds the regions from the longest
// retention to the shortest, and after each length compares how many ask for a slot with how many of those have it.
func unmet(duties []wire.Duty, reports []Report, asks func(wire.Duty) Slots) (lacking counted) {
	var asked, held counted
	for i, duty := range duties {
		asked.add(asks(duty))
		held.add(HeldBy(duty, reports).Intersect(asks(duty)))
		if i+1 == len(duties) || duties[i+1].Keeps < duty.Keeps {
			lacking.once = lacking.once.Union(asked.once.Minus(held.once))
			lacking.twice = lacking.twice.Union(asked.twice.Minus(held.twice))
		}
	}
	return lacking
}

// counted is the slots that are in at least one, and at least two, of some sets.
type counted struct{ once, twice Slots }

func (c *counted) add(slots Slots) {
	c.once, c.twice = c.once.Union(slots), c.twice.Union(c.once.Intersect(slots))
}

// HeldBy returns what a region has reported. An archive that two regions report counts for the first by name alone.
func HeldBy(duty wire.Duty, reports []Report) Slots {
	region := duty.Region
	i := slices.IndexFunc(reports, func(r Report) bool { return r.Region == region })
	if i < 0 || reports[i].Archive == 0 {
		return nil
	}
	isShared := func(r Report) bool { return r.Archive == reports[i].Archive && r.Region < region }
	if slices.ContainsFunc(reports, isShared) {
		return nil
	}
	then := DutyOf(reports[i].Terms, region)
	if then.Widened != duty.Widened { // it may have deleted, since that report, what it now wants again
		return reports[i].Verified.Intersect(then.Owed).Intersect(duty.Owed)
	}
	return reports[i].Verified
}

// DutyOf returns the zero Duty for a region that the terms do not have.
func DutyOf(terms wire.Terms, region string) wire.Duty {
	for _, duty := range terms.Duties {
		if duty.Region == region {
			return duty
		}
	}
	return wire.Duty{}
}
