package evidence

import (
	"slices"

	"lockstep/internal/outcome"
)

// PoorScore is the score below which an encoder is taken to say that its input is bad.
const PoorScore = 50

// Case is what a store knows of one track's slot, for which some site has stated evidence.
type Case struct {
	Set     Set
	Ranking Ranking
	Active  uint8            // the slot's active input
	Anchor  outcome.AnchorID // that input's, as far as this store knows

	Expected outcome.SiteSet // sites that have lately stated evidence, or have not yet had the time to
	Latest   Set             // what each of those said last
	Opens    bool            // no site has stated any of the slot before, as at a channel's start or after a break in every input

	// By the sites' statuses.
	KeepUp outcome.SiteSet // their encoders have begun each slot in time for it to be listed
	Lag    outcome.SiteSet // theirs have stalled or fallen behind, and may still deliver
}

// Wait is how much a site's missing evidence is worth waiting for. Package policy gives each a time.
type Wait uint8

// From the shortest.
const (
	NoWait        Wait = iota // it could not change the winner
	BriefWait                 // it could, but nothing suggests so
	CheckWait                 // no second site has the best copy's payload, and a site cannot see all of its own damage
	LongWait                  // the best copy so far is suspect
	ProgrammeWait             // the best copies so far are all of another programme, and that site's last was not
	GapWait                   // the best copy so far may only fill what would be a gap
)

// Suspect reports whether a site's evidence speaks against its copy, even with no other to compare it with.
func (c *Case) Suspect(site outcome.Site) bool {
	e := c.Set[site]
	return e.Blank() > 0 || isInactive(e, c.Active) || e.Anchor.Precedes(c.Anchor) || isPoor(e) || e.OtherProgramme || e.Losses > 0
}

func isPoor(e outcome.Evidence) bool { return e.Scored && e.Score < PoorScore }

// Beats reports whether site a's copy ranks above site b's.
func (c *Case) Beats(a, b outcome.Site) bool {
	return c.Set[a].Stated() && c.Ranking[a].Level < c.Ranking[b].Level
}

// Contested reports whether some copy ranks below another.
func (c *Case) Contested() bool { return c.Ranking != Ranking{} }

// best returns the evidence of a copy that no other ranks above.
func (c *Case) best() (best outcome.Evidence, stated int) {
	for site, e := range c.Set {
		if e.Stated() {
			stated++
		}
		if e.Stated() && c.Ranking[site].Level == 0 {
			best = e
		}
	}
	return best, stated
}

// hasProgramme reports whether a site with the channel's programme has one of the best copies.
func (c *Case) hasProgramme() bool {
	for site, e := range c.Set {
		if e.Stated() && !e.OtherProgramme && c.Ranking[site].Level == 0 {
			return true
		}
	}
	return false
}

// hasRivals reports whether the best copy is level with one of another payload, so that only a third site can say which is damaged.
func (c *Case) hasRivals(best outcome.Evidence) bool {
	for site, e := range c.Set {
		if e.Measured && best.Measured && c.Ranking[site].Level == 0 && !e.SamePayload(best) {
			return true
		}
	}
	return false
}

// Awaits says how long to wait for a site's evidence before any copy gets a second offer, which cannot be taken back.
//
// For example, two sites are black. If the third had pictures in its last slot, it may have them still, and gets a LongWait.
// If it was black too, the programme is, and a BriefWait keeps that on time.
func (c *Case) Awaits(site outcome.Site) Wait {
	best, stated := c.best()
	latest := c.Latest[site]
	confirmed := agreeing(best, c.Set[:]) > 1 || !best.Measured && stated > 1
	bySize := slices.ContainsFunc(c.Ranking[:], func(p Place) bool { return p.Reason == Smaller })
	mayBeBetter := blanker(best, latest) || isPoor(best) && !isPoor(latest)
	inDoubt := !confirmed && (bySize || c.hasRivals(best) || best.Losses > 0 && stated == 1 || best.OtherProgramme)
	switch {
	case c.Set[site].Stated():
		return NoWait
	case best.OtherProgramme && !c.hasProgramme() && !latest.OtherProgramme:
		return ProgrammeWait
	case isInactive(best, c.Active):
		return GapWait
	case best.Anchor.Precedes(c.Anchor):
		return LongWait
	case confirmed && best.Blank() == 0 && !isPoor(best):
		return NoWait
	case c.Expected.Has(site) && (mayBeBetter || inDoubt):
		return LongWait
	case c.Expected.Has(site) && !confirmed && best.Measured:
		return CheckWait
	}
	return BriefWait
}
