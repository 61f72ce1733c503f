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
	Me      outcome.Site
	Live    outcome.SiteSet
	Active  uint8
	Made    Set                // each site's evidence of any one track; a site's copies of a slot never mix
	MayFill bool               // a site that has made nothing may yet make the slot from another input
	Decided outcome.Provenance // of the tracks that are decided
	Open    []OpenTrack
}

// OpenTrack is a track that has no outcome yet.
type OpenTrack struct {
	InReach []outcome.Provenance // of the copies that live sites have
	Held    []outcome.Provenance // of those on this site's disk
	Backed  []outcome.Provenance // of those that a live site has voted for, or that two have offered
	Awaited outcome.SiteSet      // live sites that have neither a copy nor said that they will have none
}

// Pick is what follows from a Row for each of its tracks. The zero value leaves each to itself.
type Pick struct {
	Provenance outcome.Provenance // ranks above every other
	Unsettled  bool               // copies that may yet come could change that
	Gathering  bool               // this site lacks some of its tracks, and the site that has them could be lost
}

// Mixed reports whether the copies are of more than one provenance.
func (set *Set) Mixed() bool {
	a, b, c := set[0].Provenance(), set[1].Provenance(), set[2].Provenance()
	return !a.GoesWith(b) || !b.GoesWith(c) || !a.GoesWith(c)
}

// MayMix reports whether the slot has copies of two provenances, or may come to. It needs neither Decided nor Open.
func (r *Row) MayMix() bool {
	for site, e := range r.Made {
		if r.MayFill && r.Live.Has(outcome.Site(site)) && !e.Stated() {
			return true
		}
	}
	return r.Made.Mixed()
}

// Pick prefers what is decided, then what may be, and then the best provenance that is whole.
func (r *Row) Pick() Pick {
	if !r.Decided.IsZero() {
		return Pick{Provenance: r.Decided}
	}
	var best outcome.Evidence
	for _, e := range r.Made {
		if e.Measured && r.isWhole(e.Provenance(), 0) && (!best.Measured || r.prefers(e, best)) {
			best = e
		}
	}
	if !best.Measured {
		return Pick{Unsettled: slices.ContainsFunc(r.Made[:], func(e outcome.Evidence) bool { return e.Measured })}
	}
	pick := Pick{Provenance: best.Provenance()}
	pick.Unsettled = slices.ContainsFunc(r.Made[:], func(e outcome.Evidence) bool {
		return e.Measured && r.prefers(e, best) && r.isWhole(e.Provenance(), r.mayMake(e.Provenance()))
	})
	lacks := func(t OpenTrack) bool { return !slices.ContainsFunc(t.Held, pick.Provenance.GoesWith) }
	pick.Gathering = (r.Made.Mixed() || !r.Made[r.Me].Stated()) && slices.ContainsFunc(r.Open, lacks)
	return pick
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

func (r *Row) isBacked(p outcome.Provenance) bool {
	return slices.ContainsFunc(r.Open, func(t OpenTrack) bool { return slices.Contains(t.Backed, p) })
}

// prefers reports whether a's provenance ranks above b's. No two are level, so stores that know the same pick the same.
func (r *Row) prefers(a, b outcome.Evidence) bool {
	p, q := a.Provenance(), b.Provenance()
	switch {
	case p == q:
		return false
	case r.isBacked(p) != r.isBacked(q):
		return r.isBacked(p)
	case a.Input != b.Input:
		return a.Input == r.Active
	case a.Anchor.Precedes(b.Anchor) != b.Anchor.Precedes(a.Anchor):
		return b.Anchor.Precedes(a.Anchor)
	}
	return bytes.Compare(p[:], q[:]) < 0
}

// Follow ranks the copies that go with the pick above the others. Within each of the two groups the order stays.
func (c *Case) Follow(pick Pick) {
	c.Pick = pick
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
