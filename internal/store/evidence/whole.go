package evidence

import (
	"bytes"
	"slices"

	"lockstep/internal/outcome"
)

// Only tracks of one provenance are published together, so the best copy of one track can cost the slot another track.
// For example, one site has the primary's pictures and no sound, and two have both from the backup. This file looks at all
// of a slot's tracks, and picks the best provenance that has every one. See journal/provenance.md.

// Row is what a store knows of a slot's pictures and sound.
type Row struct {
	Active     uint8
	Made       Set                  // see Book.Made
	Decided    outcome.Provenance   // the lead's, or another decided track's if the lead is a gap
	Voted      outcome.Provenance   // of the latest vote on the lead, among live sites
	PassedOver []outcome.Provenance // those whose tracks this site could not gather in time
	Open       []OpenTrack
}

// OpenTrack is a track that has no outcome yet.
type OpenTrack struct {
	Held    []outcome.Provenance // of the copies on this site's disk
	InReach []outcome.Provenance // of those, and the ones that live sites have
	Awaited outcome.SiteSet      // live sites that have neither a copy nor said that they will have none
}

// Pick is what follows from a Row for each of its tracks. The zero value leaves each to itself.
type Pick struct {
	Provenance outcome.Provenance // ranks above every other; zero if none is whole
	Unsettled  bool               // copies that may yet come could change that
	Rivalled   bool               // another is whole too
	Mixed      bool               // sites are known to have made the slot differently

	// LeadIsOpen says that the provenance is still to be agreed. The rest matters only then.
	LeadIsOpen bool
	Inactive   bool                              // the pick is of the input that is not active
	Gathered   [outcome.Sites]outcome.Provenance // those of which this site holds every open track
	Fetching   bool                              // some track is on its way here
	Comparing  bool                              // some track is held up by a wait for evidence
}

// HasGathered reports whether this site holds every open track of p.
func (pick *Pick) HasGathered(p outcome.Provenance) bool {
	return !p.IsZero() && slices.Contains(pick.Gathered[:], p)
}

// Mixed reports whether the copies are of more than one provenance.
func (set *Set) Mixed() bool {
	a, b, c := set[0].Provenance(), set[1].Provenance(), set[2].Provenance()
	return !a.GoesWith(b) || !b.GoesWith(c) || !a.GoesWith(c)
}

// MayMix reports whether the copies are of a feed, and some site has yet to say how it has made its own.
func (set *Set) MayMix() bool {
	ofFeed := set[0].Measured || set[1].Measured || set[2].Measured
	return ofFeed && (!set[0].Stated() || !set[1].Stated() || !set[2].Stated())
}

// Pick prefers what is decided, then what may be, and then the best provenance that is whole.
func (r *Row) Pick() Pick {
	pick := Pick{Provenance: r.Decided}
	if !r.Decided.IsZero() {
		return pick
	}
	var best outcome.Evidence
	for site, e := range r.Made {
		if !e.Measured || !r.isWhole(e.Provenance(), 0) {
			continue
		}
		if r.isHeld(e.Provenance()) {
			pick.Gathered[site] = e.Provenance()
		}
		pick.Rivalled = pick.Rivalled || !best.Provenance().GoesWith(e.Provenance())
		if !best.Measured || r.prefers(e, best) {
			best = e
		}
	}
	pick.Provenance, pick.Inactive = best.Provenance(), best.Measured && best.Input != r.Active
	pick.Unsettled = !best.Measured || slices.ContainsFunc(r.Made[:], func(e outcome.Evidence) bool {
		return e.Measured && r.prefers(e, best) && r.isWhole(e.Provenance(), r.mayMake(e.Provenance()))
	})
	return pick
}

func (r *Row) isHeld(p outcome.Provenance) bool {
	return !slices.ContainsFunc(r.Open, func(t OpenTrack) bool { return !slices.ContainsFunc(t.Held, p.GoesWith) })
}

// isWhole reports whether every open track has a copy of p in reach, or is awaited from one of some sites.
func (r *Row) isWhole(p outcome.Provenance, from outcome.SiteSet) bool {
	return !slices.ContainsFunc(r.Open, func(t OpenTrack) bool { return t.Awaited&from == 0 && !slices.ContainsFunc(t.InReach, p.GoesWith) })
}

func (r *Row) mayMake(p outcome.Provenance) (sites outcome.SiteSet) {
	for site, e := range r.Made {
		if e.Provenance().GoesWith(p) {
			sites = sites.With(outcome.Site(site))
		}
	}
	return sites
}

func (r *Row) isLate(p outcome.Provenance) bool {
	return slices.Contains(r.PassedOver, p) && !r.isHeld(p)
}

// prefers reports whether a's provenance ranks above b's. No two are level, so stores that know the same pick the same.
func (r *Row) prefers(a, b outcome.Evidence) bool {
	p, q := a.Provenance(), b.Provenance()
	switch {
	case p == q:
		return false
	case r.isLate(p) != r.isLate(q):
		return r.isLate(q)
	case p == r.Voted || q == r.Voted:
		return p == r.Voted
	case a.Input != b.Input:
		return a.Input == r.Active
	case a.Anchor.Precedes(b.Anchor) != b.Anchor.Precedes(a.Anchor):
		return b.Anchor.Precedes(a.Anchor)
	}
	return bytes.Compare(p[:], q[:]) < 0
}

// Follow ranks the copies that go with the pick above the others. Within each of the two groups the order stays.
func (c *Case) Follow(pick Pick) {
	before := c.Ranking
	isOdd := func(site int) bool { return !c.Set[site].Provenance().GoesWith(pick.Provenance) }
	for site, e := range c.Set {
		c.Ranking[site].Level = 0
		for other, theirs := range c.Set {
			above := before[other].Level < before[site].Level
			if isOdd(site) != isOdd(other) {
				above = isOdd(site)
			}
			if above && e.Stated() && theirs.Stated() {
				c.Ranking[site].Level++
			}
		}
	}
}
