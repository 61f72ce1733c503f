package incident

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// MaxListed is the most incidents that Group returns.
	MaxListed = 200
	// maxNames is how many of its channels or stores an incident names.
	maxNames = 8
)

// Kind is what went wrong.
type Kind string

// The kinds.
const (
	Gap     Kind = "gap"     // slots of a channel have a gap on some track
	Late    Kind = "late"    // slots of a channel were listed over a segment later than usual
	Cue     Kind = "cue"     // an ad break was listed after the slot in which it starts
	Unheard Kind = "unheard" // a packager did not hear a store

	// Stores tell of these, and give their sites in place of regions.
	Input  Kind = "input"  // a site's copies of a channel ranked below another site's
	Blank  Kind = "blank"  // the programme was long black, frozen or silent
	Filled Kind = "filled" // slots were published from the input that was not active
	Cancel Kind = "cancel" // an ad break aired, since its cancel came too late
)

// Incident is runs of one kind that began together. Its Slots and Lag are those of the worst.
type Incident struct {
	Kind Kind `json:"kind"`
	Run
	Names   []string `json:"names"` // some of the channels or stores; From is the first one's
	Regions []string `json:"regions"`
	// Count is a number that the channels or stores are sure to reach.
	Count int `json:"count"`
	// Firsts is, for each packager that told of it, how many of the channels it is the first owner of.
	// A region's add up without counting a channel twice, so no packager has to send all their names.
	Firsts map[string]int `json:"firsts,omitempty"`

	// seen has every name that Of was given, and whether this is its first owner.
	seen map[string]bool
}

// Of returns the incident of one run of a channel or store, as one packager saw it.
func Of(kind Kind, name string, isFirstOwner bool, run Run) Incident {
	return Incident{Kind: kind, Run: run, Names: []string{name}, seen: map[string]bool{name: isFirstOwner}}
}

// Account groups what Of returned at one packager, for sending to an operator.
func Account(packager, region string, all []Incident) []Incident {
	groups := Group(all)
	for i := range groups {
		g := &groups[i]
		g.Regions, g.Count, g.Firsts[packager] = []string{region}, len(g.seen), 0
		for _, isFirstOwner := range g.seen {
			if isFirstOwner {
				g.Firsts[packager]++
			}
		}
	}
	return groups
}

// Group joins the incidents that began together, or that are one seen from two places. It returns
// them oldest first. If that leaves too many, it takes "together" more widely.
func Group(all []Incident) []Incident {
	slices.SortStableFunc(all, func(a, b Incident) int { return cmp.Or(a.From.Compare(b.From), cmp.Compare(a.Kind, b.Kind)) })
	for together := near; ; together *= 2 {
		// Doubling ends at the latest with an overflow, which only absurd times or kinds can reach.
		if groups, fits := group(all, together); fits || 2*together < together {
			return groups
		}
	}
}

func group(all []Incident, together time.Duration) (groups []Incident, fits bool) {
	groups = []Incident{}
	for _, next := range all {
		i := len(groups) - 1
		for i >= 0 && !groups[i].takes(&next, together) {
			i--
		}
		if i < 0 {
			if i = len(groups); i == MaxListed {
				return groups, false
			}
			groups = append(groups, Incident{Kind: next.Kind, Run: next.Run, Firsts: map[string]int{}, seen: map[string]bool{}})
		}
		groups[i].add(&next)
	}
	return groups, true
}

// takes reports whether an incident that began no earlier is part of this one. Overlapping is not
// enough, or one channel that is off air for a day would swallow every other's gaps.
func (g *Incident) takes(next *Incident, together time.Duration) bool {
	switch {
	case g.Kind != next.Kind:
		return false
	case next.From.Sub(g.From) <= together:
		return true
	}
	isNew := func(name string) bool { return !slices.Contains(g.Names, name) }
	return next.From.Before(g.To) && g.isNewReporter(next) && !slices.ContainsFunc(next.Names, isNew)
}

// isNewReporter reports whether next is from a packager that has not told of this incident. One that
// started in the middle of it knows only the end.
func (g *Incident) isNewReporter(next *Incident) bool {
	for packager := range next.Firsts {
		if _, told := g.Firsts[packager]; !told {
			return true
		}
	}
	return false
}

func (g *Incident) add(next *Incident) {
	slots := max(g.Slots, next.Slots)
	g.Run = g.joined(next.Run)
	g.Slots = slots
	g.Names, g.Regions = union(g.Names, next.Names), union(g.Regions, next.Regions)
	g.Count = max(g.Count, next.Count, len(g.Names))
	maps.Copy(g.seen, next.seen)
	for packager, n := range next.Firsts {
		g.Firsts[packager] = max(g.Firsts[packager], n)
	}
}

func union(names, more []string) []string {
	for _, name := range more {
		if len(names) < maxNames && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}
