package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"lockstep/internal/control/mend"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// votersWithin is how soon a failed store must be replaced.
const votersWithin = 15 * time.Second

// RunMending plays one seed on a cluster that has stores to spare, and mends itself.
func RunMending(seed uint64, trace io.Writer) Result {
	return play(seed, trace, func(w *world) {
		story := mendingStories[seed%uint64(len(mendingStories))]
		w.perform(scene{story.name, []setting{dutiful, spareGroups}, func(w *world) {
			m := w.startMending()
			w.unlucky = w.anySite()
			w.runFor(mend.FailedAfter)
			story.play(m)
		}}, w.drawCluster())
	})
}

// spareGroups adds one or two groups, and deals the channels out.
func spareGroups(w *world, c *config.Cluster) {
	groups := []string{""}
	for i := range 1 + w.dice.IntN(2) {
		group := fmt.Sprint("g", i+5)
		groups = append(groups, group)
		for site := range c.Sites {
			name := fmt.Sprint(c.Sites[site].Name, i+5)
			c.Sites[site].Stores = append(c.Sites[site].Stores, config.Store{Name: name, Address: name + ":1", Site: outcome.Site(site), Group: group})
		}
		for r, region := range c.Regions {
			c.Regions[r].Packagers = append(region.Packagers, config.Packager{Name: region.Name + group, Region: region.Name, Group: group})
		}
	}
	c.Channels = c.Channels[:min(len(c.Channels), 4)]
	for _, ch := range c.Channels {
		ch.Group = pick(w.dice, groups...)
	}
}

// mendingTroubles are the faults that mending is most likely to answer, or to be upset by.
var mendingTroubles = append([]string{"crash loop", "flapping links", "pause a store", "slow disk", "failing disk", "full disk", "kill a site", "source jumps"}, moveTroubles...)

var mendingStories = []struct {
	name string
	play func(*menders)
}{
	{"a store fails, and then another site falls silent", func(m *menders) {
		s := m.storeAt(m.unlucky)
		defer m.demandMedia()()
		defer each(m.regions, func(r *region) func() { return add(&r.outages, 1) })() // so that there is something to copy
		m.runFor(3 * m.segment())
		defer m.fail(s)()
		m.onTime = true
		m.during(votersWithin, nothing)
		m.demandVotersWithout(s)
		m.runFor(votersWithin)
		m.demandCopiesWithout(s)
		m.during(m.dice.between(5*time.Second, 20*time.Second), m.harm(int(m.unlucky+1)%outcome.Sites, true, true, 1, cut))
		m.onTime = false
	}},
	{"a store comes back as it is replaced", func(m *menders) {
		s := m.storeAt(m.unlucky)
		defer m.demandMedia()()
		undo := pick(m.dice, s.kill, s.pause, s.cutPower)()
		m.onTime = true
		m.during(mend.FailedAfter+m.dice.between(-time.Second, 5*time.Second), undo)
		m.runFor(votersWithin)
		m.onTime = false
	}},
	// Only the site that is being mended has complete copies.
	{"a replaced store comes back with the only copies", func(m *menders) {
		s := m.storeAt(m.unlucky)
		defer m.dropOuts((m.unlucky+1)%outcome.Sites, (m.unlucky+2)%outcome.Sites)()
		m.runFor(3 * m.segment())
		m.awaitMoment(m.unlucky, pick(m.dice, moments...))
		m.during(mend.FailedAfter+m.dice.between(0, 8*time.Second), m.fail(s))
		m.runFor(votersWithin)
	}},
	{"stores flap", func(m *menders) {
		m.onTime = true
		for range 8 {
			s := pick(m.dice, m.storeAt(m.unlucky), pick(m.dice, m.storesOf(m.unlucky)...))
			m.during(m.dice.between(0, 14*time.Second), pick(m.dice, s.kill, s.pause)())
			m.runFor(m.dice.between(0, 8*time.Second))
		}
		m.onTime = false
		m.demandMovesAtMost(2 * len(m.storesOf(m.unlucky)))
	}},
	{"the leader does not hear a store that is well", func(m *menders) {
		s, from := m.storeAt(m.unlucky), m.leader.host
		m.deaf[[2]*storeNode{s, from}]++
		undo := nothing
		if from.place != s.place && m.dice.chance(0.5) {
			undo = cut(pick(m.dice, &m.net[s.place][from.place], &m.net[from.place][s.place]))
		}
		m.during(3*mend.FailedAfter, undo)
		m.runFor(mend.FailedAfter)
		m.demandMovesAtMost(0)
	}},
	{"a whole site goes, and its stores come back one by one", func(m *menders) {
		if m.dice.chance(0.5) {
			out := m.dice.chance(0.5)
			m.during(3*mend.FailedAfter, m.harm(int(m.unlucky), out, !out || m.dice.chance(0.5), 1, cut))
		} else {
			for _, s := range m.storesOf(m.unlucky) {
				m.after(2*mend.FailedAfter+m.dice.between(0, 30*time.Second), s.cutPower())
			}
			m.during(2*mend.FailedAfter+30*time.Second, nothing)
		}
		m.runFor(mend.FailedAfter)
		m.demandMovesAtMost(0)
	}},
	{"a store fails among other faults", (*menders).failAmongFaults},
	{"two stores fail among other faults", func(m *menders) {
		m.after(m.dice.between(0, 40*time.Second), m.storeAt(m.anySite()).kill())
		m.during(m.dice.between(0, 12*time.Second), nothing)
		m.failAmongFaults()
	}},
}

// RunReplacements plays one seed in which a channel's stores fail for good, one site after another, while no archive records.
func RunReplacements(seed uint64, trace io.Writer) Result {
	return play(seed, trace, func(w *world) {
		w.perform(scene{"every store is replaced in turn", []setting{dutiful, spareGroups}, func(w *world) {
			m := w.startMending()
			defer each(m.regions, func(r *region) func() { return add(&r.outages, 1) })()
			m.runFor(mend.FailedAfter + 3*m.segment())
			first := w.anySite()
			var failed []*storeNode
			for i := range outcome.Site(outcome.Sites) {
				m.unlucky = (first + i) % outcome.Sites
				s := m.storeAt(m.unlucky)
				m.members[m.unlucky].host = m.storesOf(m.unlucky)[slices.IndexFunc(m.storesOf(m.unlucky), func(other *storeNode) bool { return other != s })]
				m.runFor(time.Minute) // for the member to know the stores
				failed = append(failed, s)
				defer s.kill()()
				m.runFor(2 * votersWithin)
				m.demandVotersWithout(s)
				m.runFor(2 * votersWithin)
				m.demandCopiesWithout(failed...)
			}
		}}, w.drawCluster())
	})
}

// RunMendingWithTwoSites plays one seed in which a site is away, and a store of another stalls or has a crawling disk.
// The input at the third keeps dropping out, so the move must lose nothing of the second's.
// With no longestSync it stalls. It must have been left within that time.
func RunMendingWithTwoSites(seed uint64, longestSync, within time.Duration, trace io.Writer) Result {
	return play(seed, trace, func(w *world) {
		w.perform(scene{"a store is left while a site is away", []setting{dutiful, spareGroups}, func(w *world) {
			m := w.startMending()
			w.unlucky = w.anySite()
			m.runFor(mend.FailedAfter)
			s := m.storeAt(m.unlucky)
			defer m.harm(int(m.unlucky+1)%outcome.Sites, true, true, 1, cut)()
			m.during(m.dice.between(5*time.Second, 15*time.Second), nothing)
			defer m.demandMedia()()
			defer m.dropOuts((m.unlucky + 2) % outcome.Sites)()
			end := m.now + within
			if longestSync > 0 {
				defer add(&s.disk.slowVotes, longestSync)()
				m.during(within, nothing)
			}
			for m.now < end {
				m.slow = s
				m.during(m.dice.between(50*ms, 500*ms), s.pause())
				m.during(m.dice.between(50*ms, 500*ms), nothing)
			}
			m.demandVotersWithout(s)
			m.demandMovesAtMost(1)
		}}, w.drawCluster())
	})
}

func (m *menders) failAmongFaults() {
	m.faults = append(m.faults, &activeFault{fault{name: "a store fails"}, m.unlucky, m.fail(m.storeAt(m.unlucky))})
	m.during(m.dice.between(5*time.Second, 12*time.Second), nothing)
	var menu []fault
	for range 1 + m.dice.IntN(4) {
		menu = append(menu, faultNamed(pick(m.dice, mendingTroubles...)))
	}
	m.round(menu)
}

func (w *world) storesOf(site outcome.Site) []*storeNode {
	return slices.DeleteFunc(slices.Clone(w.stores), func(s *storeNode) bool { return s.site != site })
}

// fail kills or hangs a store, or breaks or slows its disk.
func (w *world) fail(s *storeNode) (undo func()) {
	return pick(w.dice, s.kill, s.cutPower, s.pause,
		func() func() { return add(&s.disk.mediaFails, 1) },
		func() func() { return add(&s.disk.slowVotes, 8*time.Second) },
	)()
}

// demandVotersWithout needs each channel to have, at the failed store's site, another that votes on the live slot.
func (m *menders) demandVotersWithout(failed *storeNode) {
	for _, ch := range m.channels {
		s := m.voter(ch, failed.site, m.liveSlot(ch))
		votes := false
		if s != failed {
			for _, said := range s.core.Status(s.instant()).Channels {
				votes = votes || said.Name == ch.Name && said.Voting && said.VotersFrom <= m.liveSlot(ch)
			}
		}
		if !votes {
			m.failf("not mended", "%s has no voter at site %d but %s", ch.Name, failed.site, failed.name)
		}
	}
}

func (m *menders) demandCopiesWithout(failed ...*storeNode) {
	for _, ch := range m.channels {
		for track, fates := range ch.fates {
			for _, s := range fates.Within(m.archivedBelow(ch), m.liveSlot(ch)) {
				spared := s.Val
				spared.copies = slices.DeleteFunc(slices.Clone(spared.copies), func(c *heldCopy) bool { return slices.Contains(failed, c.at) })
				if spared.announced && !spared.value.IsGap() && !several(spared.intactAt(false)) {
					m.failf("not mended", "%s %d/%d is at one site without %s", ch.Name, track, s.From, failed[len(failed)-1].name)
				}
			}
		}
	}
}

func (m *menders) demandMovesAtMost(most int) {
	moves := map[string]int{}
	for _, r := range m.made {
		moves[r.Channel]++
		if moves[r.Channel] > most {
			m.failf("needless move", "%s has its move number %d at %v, to %s: %s", r.Channel, moves[r.Channel], r.at, r.Store, r.Reason)
		}
	}
}
