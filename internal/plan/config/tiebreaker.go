package config

import "lockstep/internal/outcome"

// A tiebreaker is a site with stores and no encoders. It votes as any other, and comes last in every order, so media reaches it only
// while one of the other two is of no use. No slot's outcome depends on which site it is, so a change needs no notice.

// Tiebreaker returns the site that is one, if any is.
func (c *Cluster) Tiebreaker() (site outcome.Site, ok bool) {
	for site := range outcome.Site(outcome.Sites) {
		if c.Sites[site].Tiebreaker {
			return site, true
		}
	}
	return 0, false
}

// HasTiebreaker reports whether only two sites encode.
func (c *Cluster) HasTiebreaker() bool {
	_, ok := c.Tiebreaker()
	return ok
}

// EncodingSites returns all sites but the tiebreaker, in the plan's order.
func (c *Cluster) EncodingSites() []outcome.Site {
	sites := make([]outcome.Site, 0, outcome.Sites)
	for site := range outcome.Site(outcome.Sites) {
		if !c.Sites[site].Tiebreaker {
			sites = append(sites, site)
		}
	}
	return sites
}

// readTiebreaker reads a site's key of that name, given the sites before it.
func readTiebreaker(c *Cluster, site *Site, field func(string) value) {
	if !field("tiebreaker").flag() {
		return
	}
	if other, ok := c.Tiebreaker(); ok {
		field("tiebreaker").failf("%s is one already, and two sites must encode", c.Sites[other].Name)
	}
	if len(site.Encoders) > 0 {
		field("encoders").failf("%s is a tiebreaker, and so has none; take them out, or take `tiebreaker` out", site.Name)
	}
	site.Tiebreaker = true
}
