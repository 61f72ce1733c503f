package store

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
)

// addGroups adds so many groups of 50 channels, with a store at each site and a packager.
func (r *trio) addGroups(count int) {
	c := *r.cluster
	c.Regions = []config.Region{r.cluster.Regions[0]}
	for g := range count {
		group := fmt.Sprint("g", g)
		for site := range outcome.Site(outcome.Sites) {
			c.Sites[site].Stores = append(c.Sites[site].Stores, config.Store{Name: c.Sites[site].Name + group, Site: site, Group: group})
		}
		c.Regions[0].Packagers = append(c.Regions[0].Packagers, config.Packager{Name: "p" + group, Region: "north", Group: group})
		for i := range 50 {
			ch := *r.ch
			ch.Name, ch.Group = fmt.Sprint(group, "-", i), group
			c.Channels = append(c.Channels, &ch)
		}
	}
	c.Place()
	r.cluster = &c
	for _, h := range r.hosts {
		h.Reconfigure(r.cluster, r.now)
	}
}

func TestAnotherGroupsPackagerIsAPeerOnlyWhileItTalks(t *testing.T) {
	r := afterOneSlot(t)
	r.addGroups(20)
	a := r.hosts[0]
	if len(a.peers.All()) != 3 || len(a.channelList) != 1 {
		t.Fatalf("it has %d peers and %d channels", len(a.peers.All()), len(a.channelList))
	}
	ch := a.channelList[0]
	subscribe := wire.Append(nil, wire.Topic{ID: ch.ID, Fingerprint: ch.Fingerprint}, &wire.Subscribe{})
	r.check(a.Receive("pg7", wire.Seal(wire.Header{}, subscribe), r.now))
	if err := a.Receive("bg7", wire.Seal(wire.Header{}, nil), r.now); err == nil {
		t.Error("it hears another group's store")
	}
	if len(a.peers.All()) != 4 || ch.Subscribers() != 2 {
		t.Errorf("with a visitor it has %d peers and %d subscribers", len(a.peers.All()), ch.Subscribers())
	}
	r.run(wire.SubscriptionLasts + time.Second)
	if len(a.peers.All()) != 3 || ch.Subscribers() != 1 {
		t.Errorf("after the visit it has %d peers and %d subscribers", len(a.peers.All()), ch.Subscribers())
	}
}

func TestAnOwnerOrAVisitorShowsThatADiskIsOld(t *testing.T) {
	for _, name := range []string{"p", "pg1"} {
		r := afterOneSlot(t)
		r.addGroups(2)
		a := r.hosts[0]
		heard := a.history.Now
		heard = witness.Stamp{Incarnation: heard.Incarnation, Boot: heard.Boot, Position: heard.Position + 100}
		if r.check(a.Receive(name, wire.Seal(wire.Header{Yours: heard}, nil), r.now)); !a.lostState {
			t.Errorf("%s heard more than the disk holds, and the store goes on voting", name)
		}
	}
}

// BenchmarkReconfigure is how long a reload holds the lock of a store with 50 channels.
func BenchmarkReconfigure(b *testing.B) {
	for _, channels := range []int{400, 4000, 40000} {
		b.Run(fmt.Sprint(channels), func(b *testing.B) {
			r := newTrio(b)
			r.addChannels(49)
			r.addGroups(channels/50 - 1)
			for a := r.hosts[0]; b.Loop(); {
				a.Reconfigure(r.cluster, r.now)
				a.commits.Records = a.commits.Records[:0]
			}
		})
	}
}

// changeOneChannel commits a plan that has copies of all the channels, as a node's has, and another end for the first.
func (r *trio) changeOneChannel() *config.Cluster {
	return r.commit(func(c *config.Cluster) {
		for i, ch := range c.Channels {
			c.Channels[i] = new(*ch)
		}
		c.Channels[0].End = 10_000 + timeline.Slot(c.Edition)
		c.Place()
		c.ShareOf("a")
	})
}

func TestAChangeToOneChannelSavesNoOther(t *testing.T) {
	saved := func(others int) int {
		r := newTrio(t)
		a := r.hosts[0]
		r.addChannels(others)
		r.follow(a)
		before := len(a.commits.Records)
		a.Reconfigure(r.changeOneChannel(), r.now)
		return len(a.commits.Records) - before
	}
	if alone, amongMany := saved(0), saved(100); alone == 0 || amongMany != alone {
		t.Errorf("it saves %d bytes, and %d beside 100 other channels", alone, amongMany)
	}
}

// BenchmarkChangeOfOneChannel is how long that holds the lock of a store with 1,000 channels.
func BenchmarkChangeOfOneChannel(b *testing.B) {
	r := newTrio(b)
	r.addChannels(999)
	a, plan, next := r.hosts[0], r.changeOneChannel(), r.changeOneChannel()
	r.follow(a)
	for b.Loop() {
		a.commits.Records = a.commits.Records[:0]
		a.Reconfigure(plan, r.now)
		plan, next = next, plan
	}
	b.ReportMetric(float64(len(a.commits.Records)), "saved-B/op")
}
