package sim

import (
	"io"
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// A tiebreaker's encoder is in no plan, and is kept down for as long as its site is one.

// RunWithTiebreaker plays a round of faults in a cluster of which only two sites encode. In some runs the operator changes that meanwhile.
func RunWithTiebreaker(seed uint64, trace io.Writer) Result {
	return play(seed, trace, func(w *world) {
		c, site := w.drawCluster(), w.anySite()
		changes := w.dice.chance(0.3)
		c.Sites[site].Tiebreaker = !changes || w.dice.chance(0.5)
		w.build(c)
		menu := w.drawMenu()
		if changes {
			menu = append(menu, fault{"change the number of encoding sites", false, func(w *world, _ outcome.Site) func() {
				w.setTiebreaker(site, !w.cluster.Sites[site].Tiebreaker)
				return nothing
			}})
		}
		w.round(menu)
	})
}

// tiebreakerAt is the setting for a cluster that starts with one.
func tiebreakerAt(site outcome.Site) setting {
	return func(_ *world, c *config.Cluster) { c.Sites[site].Tiebreaker = true }
}

// retireEncoder stops a site's encoder, and takes it out of a plan that is being made.
func (s *site) retireEncoder(c *config.Cluster) {
	s.rehire, c.Sites[s.index].Encoders = s.encoder.kill(), nil
}

// setTiebreaker is the operator's change from three encoding sites to two, or back.
func (w *world) setTiebreaker(index outcome.Site, is bool) {
	s := w.sites[index]
	if w.control.outages > 0 || s.encoder.staleFile > 0 {
		return
	}
	w.mark("encoding sites changed")
	w.spread(edited(w.cluster, func(c *config.Cluster) {
		if c.Sites[index].Tiebreaker = is; is {
			s.retireEncoder(c)
		} else {
			c.Sites[index].Encoders = []config.Encoder{s.planned}
		}
	}))
	if !is {
		s.encoder.file = w.cluster
		s.rehire()
	}
}

// followTime says whether a tiebreaker's store is misled about the source's time, which it has only from its peers.
func (s *storeNode) followTime() {
	others := slices.DeleteFunc(slices.Clone(s.stores), func(other *storeNode) bool { return other.site == s.site || !other.up })
	isMisled := func(other *storeNode) bool { return other.misled }
	tells := func(other *storeNode) bool {
		isFed := s.sites[other.site].fed.lasted(s.now, grace) && s.feeds(other)
		return isFed && other.timely.lasted(s.now, grace) && other.healthy.lasted(s.now, grace) && s.linkedFor(other.place, s.place, grace)
	}
	if slices.ContainsFunc(others, isMisled) {
		s.misled = true
	} else if s.source.flawless.lasted(s.now, grace) && s.healthy.lasted(s.now, grace) && slices.ContainsFunc(others, tells) {
		s.misled = false
	}
}
