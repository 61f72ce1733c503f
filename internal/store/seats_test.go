package store

import (
	"testing"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/wire"
)

// Store a takes over from "old" before the channel starts. A peer with the file from before that
// move could be deciding the same slots with the old store.
func TestAStoreThatMayDisplaceAnotherVotesOnlyOnceBothPeersAdmitIt(t *testing.T) {
	for name, c := range map[string]struct {
		ago          time.Duration // the move
		sites        int           // that it concerns
		knew, trusts bool          // it ran with the move before the channel was added
		restarts     bool          // in between
		stagger      time.Duration // of each site's move before the last one's
	}{
		"a move still to come":    {ago: -time.Second, sites: 1},
		"a recent move":           {ago: time.Minute, sites: 1},
		"one from before the add": {ago: time.Minute, sites: 1, knew: true, trusts: true},
		"and a restart since":     {ago: time.Minute, sites: 1, knew: true, restarts: true, trusts: true},
		"after another site's":    {ago: -time.Second, sites: 2, stagger: time.Minute},
		"an old move":             {ago: 2 * config.DefaultRetention, sites: 1, trusts: true},
		"a move at two sites":     {ago: time.Minute, sites: 2, trusts: true},
	} {
		r := newTrio(t)
		all, at := r.hosts, r.now.Wall.Add(-c.ago)
		r.ch.Epoch = r.ch.Epoch.Add(-time.Hour) // slots are never negative
		r.ch.First += 1800
		for site := range outcome.Site(c.sites) {
			stores := &r.cluster.Sites[site].Stores
			at := at.Add(-time.Duration(site) * c.stagger)
			(*stores)[0].From = at
			*stores = append(*stores, config.Store{Name: "old" + all[site].name, Site: site, Until: at})
		}
		full, without, other := r.cluster, *r.cluster, *r.ch
		other.Name = "other"
		if without.Channels = []*config.Channel{&other}; c.knew {
			r.cluster = &without
		}
		for _, h := range all {
			h.saved = Saved{Batches: [][]byte{Format().Records}}
			h.mustOpen()
		}
		if c.restarts {
			r.run(time.Second)
			r.cluster = full
			all[0].mustOpen()
		}
		for _, h := range all {
			h.Reconfigure(full, r.now)
		}
		votes := func() bool {
			role, _ := all[0].channels[r.ch.ID()].roleAt(wire.InitSlot)
			return role == voter
		}
		r.hosts = all[:2]
		if r.run(2 * startDelay); votes() != c.trusts {
			t.Errorf("%s: with one peer, it votes: %t", name, votes())
		}
		r.hosts = all
		if r.run(2 * startDelay); !votes() {
			t.Errorf("%s: it does not vote with both peers", name)
		}
	}
}
