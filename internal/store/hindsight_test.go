package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Moves are called off, a channel is added, and the moves are planned again for the same instants. The new
// stores miss all three files until their turns have begun. So do some old ones, which they can hear.
func TestASiteHasOneFounderThoughAMoveIsPlannedTwice(t *testing.T) {
	for name, c := range map[string]struct {
		sites    int      // that move
		informed []string // the old stores that follow every file, and are then cut off
		accepted string   // an old store that has accepted the add, and never hears that it is in force
	}{
		"a whole group moves":               {sites: 3, informed: []string{"a", "b", "c"}},
		"two sites move":                    {sites: 2, informed: []string{"a", "b"}},
		"a peer has only accepted the file": {sites: 1, informed: []string{"a"}, accepted: "b"},
	} {
		r := newTrio(t)
		r.ch.Epoch = r.ch.Epoch.Add(-time.Hour) // slots are never negative
		r.ch.First += 2000
		other := *r.ch
		other.Name = "other"
		file := func(edition uint64, moves int, channels ...*config.Channel) *config.Cluster {
			f := *r.cluster
			f.Edition, f.Channels = edition, channels
			for site := range outcome.Site(moves) {
				old, at := f.Sites[site].Stores[0], r.now.Wall.Add(time.Duration(5+site)*time.Second)
				old.Until = at
				f.Sites[site].Stores = []config.Store{old, {Name: old.Name + "2", Site: site, From: at}}
			}
			return &f
		}
		planned := file(1, c.sites, &other)
		later := []*config.Cluster{file(2, 0, &other), file(3, 0, &other, r.ch), file(4, c.sites, &other, r.ch)}
		r.cluster, r.hosts = planned, nil
		for _, s := range planned.Stores() {
			h := &host{trio: r, name: s.Name, saved: Saved{Batches: [][]byte{Format().Records}}}
			h.mustOpen()
			r.hosts = append(r.hosts, h)
		}
		r.run(time.Second)
		all := r.hosts
		r.hosts = nil
		for _, h := range all {
			if !slices.Contains(c.informed, h.name) {
				h.SetPending(h.name == c.accepted)
				r.hosts = append(r.hosts, h)
				continue
			}
			for _, f := range later {
				h.Reconfigure(f, r.now)
			}
		}
		r.run(10 * time.Second)
		var founders [outcome.Sites][]string
		for _, h := range all {
			h.Reconfigure(later[2], r.now)
			if ch := h.channels[r.ch.ID()]; ch.sitsOn(ch.voterSets[0]) {
				founders[h.site] = append(founders[h.site], h.name)
			}
		}
		if got := fmt.Sprint(founders); got != "[[a] [b] [c]]" {
			t.Errorf("%s: the founders are %s", name, got)
		}
	}
}
