package store

import (
	"bytes"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// replaceAllStores gives each site a new store by the manual, and then takes the old ones out of the file.
func (r *trio) replaceAllStores(names ...string) {
	heirs := r.replan(func(c *config.Cluster) {
		for site := range c.Sites {
			at := r.now.Wall.Add(time.Duration(site+1) * config.StoreChangeSpacing)
			c.Sites[site].Stores[0].Until, c.Sites[site].Stores[1].From = at, at
		}
	}, names...)
	for _, h := range heirs {
		h.mustOpen()
	}
	r.hosts = append(r.hosts, heirs...)
	r.run(4 * config.StoreChangeSpacing)
	r.hosts = heirs
	r.replan(func(c *config.Cluster) {
		for site, name := range names {
			c.Sites[site].Stores = []config.Store{{Name: name, Site: outcome.Site(site)}}
		}
	})
	r.run(5 * time.Second)
}

func TestAnEndedChannelOutlastsTheStoresThatDecidedIt(t *testing.T) {
	r := afterOneSlot(t)
	r.replan(func(*config.Cluster) { r.ch.End = 106 })
	r.play(101, 106)
	r.run(5 * time.Second)
	last, _ := r.hosts[0].channels[r.ch.ID()].RowFrom(105, 106)
	expect := func(when string) {
		t.Helper()
		for _, h := range r.hosts {
			status := h.Status(r.now)
			if !status.Voting || status.LostState || !status.Channels[0].Ended {
				t.Fatalf("%s, %s says %+v", when, h.name, status)
			}
			row, ok := h.channels[r.ch.ID()].RowFrom(105, 106)
			if !ok || row.Tracks[0].Value != last.Tracks[0].Value || !bytes.Equal(h.Init(r.ch, 0, row.Tracks[0].Init), initSegment) {
				t.Fatalf("%s, %s has the last row %+v", when, h.name, row)
			}
			if len(h.fetched) > 0 || h.counters.Gaps > 0 {
				t.Fatalf("%s, %s has fetched %v, and counted %d gaps", when, h.name, h.fetchedSlots(), h.counters.Gaps)
			}
		}
	}
	r.replaceAllStores("a2", "b2", "c2")
	expect("after one replacement")
	r.restartAllAfter(time.Second)
	r.run(5 * time.Second)
	expect("after a restart")
	r.replaceAllStores("a3", "b3", "c3")
	expect("after two replacements")

	r.hosts[0].loseDisk()
	r.run(10 * time.Second)
	r.hosts[0].fetched = nil // it cannot know that it never held the bytes
	expect("after a lost disk")
}
