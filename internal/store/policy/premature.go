package policy

import "lockstep/internal/outcome"

// An encoder that runs faster than real time, or has the wrong time, completes slots before they have happened.
// Being first, its copies would be published in place of the live ones. So a copy that exists while the scene
// is Early comes last, and the slot goes on as if it were not there until the other sites have had their time.

// prematureSite returns the one site whose copy came too early, or none. If two did, this site is more likely behind.
func (c *Contest) prematureSite(sc *Scene) outcome.SiteSet {
	count, lone := 0, c.Me
	for site := range outcome.Site(outcome.Sites) {
		if sc.Early && (c.Records[site].Offered() || site == c.Me && sc.hasCopy()) {
			c.premature = c.premature.With(site)
		}
		if c.premature.Has(site) {
			count, lone = count+1, site
		}
	}
	if count != 1 || c.seconded(lone) {
		return 0
	}
	return outcome.Only(lone)
}
