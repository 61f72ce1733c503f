package packager

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestFreshnessTakesTwoMembersOfEveryVoterSetUpToAnOpenOne(t *testing.T) {
	a, a2, b, c := &peer{site: 0}, &peer{site: 0}, &peer{site: 1}, &peer{site: 2}
	open := func(p *peer) deponent { return deponent{p, 0, -1, config.Forever} }
	closed := func(p *peer) deponent { return deponent{p, 0, -1, 20} }
	next := func(p *peer) deponent { return deponent{p, 1, 20, config.Forever} }
	for name, c := range map[string]struct {
		said  []deponent
		edge  int64
		fresh bool
	}{
		"two of an open bench":               {[]deponent{open(a), open(b)}, 10, true},
		"one has heard of a successor":       {[]deponent{open(a), closed(b)}, 10, false},
		"two of each bench":                  {[]deponent{open(a), closed(b), next(a2), next(c)}, 10, true},
		"one of each bench":                  {[]deponent{open(a), next(c)}, 25, false},
		"two stores of one site":             {[]deponent{next(a), next(a2)}, 25, false},
		"only a bench that is still to come": {[]deponent{next(a2), next(c)}, 10, false},
		"the edge has reached that bench":    {[]deponent{next(a2), next(c)}, 19, true},
	} {
		var all depositions
		for _, who := range c.said {
			all = append(all, deposition{deponent: who})
		}
		until := all.shownFrom(0, c.edge+1, func(*testimony) time.Duration { return time.Second })
		if fresh := until == time.Second; fresh != c.fresh {
			t.Errorf("%s: fresh: %t", name, fresh)
		}
	}
}
