package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// Stores a and b take over from old ones before the channel starts. An old store with the file from before
// that move could be deciding the same slots. The third site is down.
func TestANewStoreFoundsAChannelOnlyIfItsOldStoreCannotHave(t *testing.T) {
	for name, c := range map[string]struct {
		ago      time.Duration // the move
		sites    int           // that it concerns
		knew     bool          // it ran with the move before the channel was added
		restarts bool          // in between
		oldRan   bool          // until the channel was added
		oldRuns  bool
		founds   bool
	}{
		"a move still to come":              {ago: -time.Minute, sites: 1},
		"though it knew of it":              {ago: -time.Minute, sites: 1, knew: true},
		"a recent move":                     {ago: time.Minute, sites: 1},
		"an old move":                       {ago: 2 * config.DefaultRetention, sites: 1},
		"a move at two sites":               {ago: time.Minute, sites: 2},
		"one from before the add":           {ago: time.Minute, sites: 2, knew: true, oldRan: true, founds: true},
		"unless two old stores were silent": {ago: time.Minute, sites: 2, knew: true},
		"one may be":                        {ago: time.Minute, sites: 1, knew: true, founds: true},
		"and a restart since":               {ago: time.Minute, sites: 2, knew: true, restarts: true, oldRan: true, founds: true},
		"the old store hands on":            {ago: -time.Minute, sites: 1, oldRuns: true, founds: true},
		"two old stores hand on":            {ago: time.Minute, sites: 2, oldRuns: true, founds: true},
		"long after their service":          {ago: 2 * config.DefaultRetention, sites: 2, oldRuns: true, founds: true},
	} {
		r := newTrio(t)
		r.now.Wall = r.now.Wall.Add(time.Hour) // slots are never negative
		all, at := r.hosts, r.now.Wall.Add(-c.ago)
		a, third := all[0], all[2]
		r.ch.First += 2000
		r.hosts = slices.Clone(all)
		for site := range outcome.Site(c.sites) {
			stores, old := &r.cluster.Sites[site].Stores, "old"+all[site].name
			(*stores)[0].From = at
			if *stores = append(*stores, config.Store{Name: old, Site: site, Until: at}); c.oldRuns || c.oldRan {
				r.hosts = append(r.hosts, &host{trio: r, name: old})
			}
		}
		full, without, other := r.cluster, *r.cluster, *r.ch
		other.Name = "other"
		if without.Channels = []*config.Channel{&other}; c.knew {
			r.cluster = &without
		}
		for _, h := range r.hosts {
			h.saved = Saved{Batches: [][]byte{Format().Records}}
			h.mustOpen()
		}
		if c.knew {
			r.run(policy.WitnessWait + time.Second)
		}
		r.hosts = slices.DeleteFunc(r.hosts, func(h *host) bool { return h == third || c.oldRan && !slices.Contains(all, h) })
		if r.cluster = full; c.restarts {
			a.mustOpen()
		}
		for _, h := range r.hosts {
			h.Reconfigure(full, r.now)
		}
		votes := func() bool {
			role, _ := a.channels[r.ch.ID()].roleAt(r.ch.First)
			return role == slots.Voter
		}
		if r.run(2 * policy.MaxLease); votes() != c.founds {
			t.Errorf("%s: with one peer, it votes: %t", name, votes())
		}
		third.mustOpen()
		r.hosts = append(r.hosts, third)
		// Two dead stores may have voted together, so nobody can replace both.
		if r.run(2 * policy.MaxLease); votes() != (c.founds || c.sites == 1) {
			t.Errorf("%s: with both peers, it votes: %t", name, votes())
		}
	}
}

// Store a loses its disk and comes back with a file from before a channel that it has voted on.
func TestAStoreThatLostStateFoundsNoChannelThatAPeerAlreadyHad(t *testing.T) {
	for _, stale := range []bool{true, false} {
		r := afterOneSlot(t)
		a, before, next, added := r.hosts[0], r.cluster, *r.cluster, *r.ch
		added.Name, added.First = "added", 1000
		next.Channels, next.Edition = []*config.Channel{r.ch, &added}, before.Edition+1
		publish := func() {
			for _, h := range r.hosts {
				h.Reconfigure(&next, r.now)
			}
		}
		if stale {
			publish()
		}
		r.run(time.Second)
		a.loseDisk()
		r.run(5 * time.Second)
		publish()
		if ch := a.channels[added.ID()]; a.lostState || ch.sitsOn(ch.voterSets[0]) == stale {
			t.Errorf("stale %t: it forgot: %t, and founds the channel: %t", stale, a.lostState, ch.sitsOn(ch.voterSets[0]))
		}
	}
}

// a and b found the channel. c's first file has a2 in place of a, and a2 never comes.
func TestAFounderKeepsItsMembershipThoughOnePeerFoundedWithAnother(t *testing.T) {
	r := newTrio(t)
	all := r.hosts
	r.hosts = nil
	r.moveFirstSite(100)
	all[2].saved = Saved{Batches: [][]byte{Format().Records}}
	r.hosts = all[:2:2]
	r.join(all[2])
	r.play(100, 103)
	r.hosts = all[:2]
	r.play(103, 106)
}
