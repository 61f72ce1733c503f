package reconcile

import (
	"slices"

	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
)

// Absence is why no archive has given a span.
type Absence uint8

// The first is final, and a viewer is answered 410. For the others it is 503, since the span may yet come or come back.
const (
	Expired    Absence = iota + 1 // no region owes it
	Lost                          // a region that owes it had come further
	Unrecorded                    // no region that owes it is known to have come so far
)

func (a Absence) String() string {
	return [...]string{Expired: "expired", Lost: "lost", Unrecorded: "not yet recorded"}[a]
}

// Explain says why the span of a slot is missing. It asks no archive, so one that is unmounted, restored or silent cannot change
// the answer. Old terms never call a span expired too soon: what has expired is owed again only once an archive has it whole.
func Explain(g Grid, terms catalog.Terms, slot timeline.Slot) Absence {
	first, end := g.SpanAt(slot)
	from, until := catalog.StartOf(g.Channel, first), catalog.StartOf(g.Channel, end)
	hadIt := func(d catalog.Duty) bool { return d.Owed.Overlaps(from, until) && reached(d) >= until }
	switch {
	case terms.Expired(from, until):
		return Expired
	case slices.ContainsFunc(terms.Duties, hadIt):
		return Lost
	}
	return Unrecorded
}

// Recorded returns the slot below which some archive is known to have come.
func Recorded(g Grid, terms catalog.Terms) timeline.Slot {
	return g.Below(g.slotFrom(reached(terms.Duties...))).FirstMissing(g.Channel.First)
}

// Offered returns the spans that a playlist may list: those that some region wants. One of them that has Expired
// may be there, after a late hold or a longer retention, and is listed only if an archive shows it whole.
func Offered(g Grid, terms catalog.Terms) Slots {
	return inAnyRegion(g, terms, func(d catalog.Duty) catalog.Set { return d.Wanted })
}

// Unexpired returns the spans that some region owes. With no catalog that is all of them.
func Unexpired(g Grid, terms catalog.Terms) Slots {
	return inAnyRegion(g, terms, func(d catalog.Duty) catalog.Set { return d.Owed })
}

func inAnyRegion(g Grid, terms catalog.Terms, times func(catalog.Duty) catalog.Set) Slots {
	if len(terms.Duties) == 0 {
		return Range(g.Channel.First, g.Channel.End)
	}
	var all catalog.Set
	for _, duty := range terms.Duties {
		all = all.Union(times(duty))
	}
	return g.Touching(all)
}
