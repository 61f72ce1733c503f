package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// commit makes the plan's next edition, and gives it to nobody. It names the first voters of each new channel, as the control log does.
func (r *trio) commit(change func(*config.Cluster)) *config.Cluster {
	next := *r.cluster
	next.Channels, next.Edition = slices.Clone(next.Channels), next.Edition+1
	change(&next)
	for _, ch := range next.Channels {
		if was := r.cluster.Channel(ch.Name); ch.Creation == (config.Creation{}) && (was == nil || was.Fingerprint() != ch.Fingerprint()) {
			ch.Creation = config.Creation{Edition: next.Edition, Voters: next.FirstVoters(ch)}
		}
	}
	r.cluster = &next
	return &next
}

// create commits a channel like the first, in place of any of that name.
func (r *trio) create(name string, first timeline.Slot) *config.Channel {
	ch := *r.ch
	ch.Name, ch.First, ch.Creation = name, first, config.Creation{}
	r.commit(func(c *config.Cluster) { c.Channels = append(without(c.Channels, name), &ch) })
	return &ch
}

func (r *trio) remove(name string) {
	r.commit(func(c *config.Cluster) { c.Channels = without(c.Channels, name) })
}

func without(channels []*config.Channel, name string) []*config.Channel {
	return slices.DeleteFunc(channels, func(ch *config.Channel) bool { return ch.Name == name })
}

// follow gives hosts the newest plan, from a member with a quorum.
func (r *trio) follow(hosts ...*host) {
	for _, h := range hosts {
		h.Reconfigure(r.cluster, r.now)
		h.SetCurrent(true)
	}
}

// planMoves commits that so many sites replace their stores at a time, and calls off any other move.
func (r *trio) planMoves(sites int, at time.Time) *config.Cluster {
	return r.commit(func(c *config.Cluster) {
		for site := range outcome.Site(outcome.Sites) {
			old, next := config.Store{Name: c.Sites[site].Name, Site: site}, config.Store{Name: c.Sites[site].Name + "2", Site: site, From: at.Add(1000 * time.Hour)}
			if int(site) < sites {
				old.Until, next.From = at, at
			}
			c.Sites[site].Stores = []config.Store{old, next}
		}
	})
}

// startNewStores formats and runs the plan's stores that have no host.
func (r *trio) startNewStores() {
	for _, s := range r.cluster.Stores() {
		if !slices.ContainsFunc(r.hosts, func(h *host) bool { return h.name == s.Name }) {
			r.join(&host{trio: r, name: s.Name, saved: Saved{Batches: [][]byte{Format().Records}}})
		}
	}
}

func (h *host) votesOn(cfg *config.Channel) bool {
	role, _ := h.channels[cfg.ID()].voters.RoleAt(cfg.First)
	return role == slots.Voter
}

// Moves are called off, a channel is added, and the moves are planned again for the same instant. The new stores miss all
// three changes until their turn has begun. So do some old ones, which they can hear.
func TestASiteHasOneFirstVoterThoughAMoveIsPlannedTwice(t *testing.T) {
	for sites := 1; sites <= outcome.Sites; sites++ {
		r := newTrio(t)
		at := r.now.Wall.Add(5 * time.Second)
		r.planMoves(sites, at)
		r.follow(r.hosts...)
		r.startNewStores()
		r.run(time.Second)
		all, informed := r.hosts, r.hosts[:sites]
		r.planMoves(0, at)
		r.follow(informed...)
		added := r.create("added", 2000)
		r.follow(informed...)
		r.planMoves(sites, at)
		r.follow(informed...)
		r.hosts = all[sites:]
		r.run(10 * time.Second)
		r.follow(all...)
		var first [outcome.Sites][]string
		for _, h := range all {
			if ch := h.channels[added.ID()]; ch.Memberships[0].Member {
				first[h.site] = append(first[h.site], h.name)
			}
		}
		if got := fmt.Sprint(first); got != "[[a] [b] [c]]" {
			t.Errorf("with %d sites moving, the first voters are %s", sites, got)
		}
	}
}

// The old stores are switched off, and the third site is down.
func TestNewStoresStartAChannelThatNamesThemWithNoWordFromTheOldOnes(t *testing.T) {
	for _, ago := range []time.Duration{-time.Minute, time.Minute, 2 * config.DefaultRetention} {
		for sites, running := range map[int][]string{1: {"a2", "b"}, 2: {"a2", "b2"}} {
			r := newTrio(t)
			r.now.Wall = r.now.Wall.Add(time.Hour) // slots are never negative
			r.remove(r.ch.Name)
			r.planMoves(sites, r.now.Wall.Add(-ago))
			added := r.create("added", 2100)
			r.follow(r.hosts...)
			r.startNewStores()
			r.hosts = slices.DeleteFunc(r.hosts, func(h *host) bool { return !slices.Contains(running, h.name) })
			r.run(policy.WitnessWait + 2*policy.MaxLease)
			if !r.hosts[0].votesOn(added) || !r.hosts[1].votesOn(added) {
				t.Errorf("%v do not both vote, %v after their move", running, ago)
			}
		}
	}
}

// Store a loses its disk, and comes back on a plan that lacks a channel. The third site is then lost.
func TestAStoreThatLostStateIsAFirstVoterOnlyOfAChannelThatWasCreatedSince(t *testing.T) {
	for name, c := range map[string]struct{ createdBefore, toldCurrent, votes bool }{
		"it may have voted":                  {createdBefore: true},
		"and asks a member that is behind":   {createdBefore: true, toldCurrent: true},
		"the log was down, so it can't tell": {},
		"the log had no such channel":        {toldCurrent: true, votes: true},
	} {
		r := afterOneSlot(t)
		a, before := r.hosts[0], r.cluster
		added := r.create("added", 1000)
		after := r.cluster
		if c.createdBefore {
			r.follow(r.hosts...)
		}
		r.run(time.Second)
		r.cluster = before
		a.loseDisk()
		a.SetCurrent(c.toldCurrent)
		r.run(5 * time.Second)
		a.mustOpen()
		r.cluster, r.hosts = after, r.hosts[:2]
		r.follow(r.hosts...)
		r.run(policy.WitnessWait + 2*policy.MaxLease)
		if a.lostState || a.votesOn(added) != c.votes {
			t.Errorf("%s: it has lost state: %t, and votes: %t", name, a.lostState, a.votesOn(added))
		}
	}
}

// c's first plan already has a2 in place of a, and a2 never comes.
func TestAFirstVoterKeepsItsMembershipThoughOnePeerFirstHearsOfAnother(t *testing.T) {
	r := newTrio(t)
	all := r.hosts
	r.ch = r.create("added", 100)
	r.follow(all[:2]...)
	r.planMoves(1, r.ch.Start(100))
	r.follow(all[2])
	for _, h := range all {
		h.putInits()
	}
	r.play(100, 103)
	r.hosts = []*host{all[0], all[2]}
	r.play(103, 106)
	r.hosts = all[:2]
	r.play(106, 109)
}

// Before the channel starts, c loses its disk and is admitted again. The start is then put off and put back, which only b misses.
func TestAChannelThatIsCreatedAgainLeavesItsEarlierVoterSetsBehind(t *testing.T) {
	for _, catchesUp := range []bool{true, false} {
		r := afterOneSlot(t)
		a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
		r.create("match", 120)
		r.follow(a, b, c)
		c.loseDisk()
		r.follow(c)
		r.run(5 * time.Second)
		r.create("match", 150)
		r.follow(a, c)
		r.ch = r.create("match", 120)
		if r.follow(a, c); catchesUp {
			r.follow(b)
		}
		for _, h := range r.hosts {
			h.putInits()
		}
		r.play(120, 123)
		for _, h := range r.hosts {
			if chain := h.channels[r.ch.ID()].voters.VoterSets(); len(chain) != 1 || chain[0].Edition() != r.cluster.Edition || !h.votesOn(r.ch) {
				t.Errorf("b catches up: %t; %s votes: %t, by %v", catchesUp, h.name, h.votesOn(r.ch), chain)
			}
		}
	}
}

func TestAnImportedChannelGivesNoStoreAMembership(t *testing.T) {
	r := afterOneSlot(t)
	imported := *r.ch
	imported.Name, imported.Creation = "imported", config.Creation{Voters: config.VoterSet{"a", "b", "c"}, Imported: true}
	older := imported
	older.Creation = config.Creation{}
	r.cluster.Channels = append(r.cluster.Channels, &older)
	all := r.hosts
	r.follow(all[1:]...)
	r.commit(func(c *config.Cluster) { c.Channels[1] = &imported })
	r.follow(all...)
	for _, running := range []int{2, 3} {
		r.hosts = all[:running]
		if r.run(5 * time.Second); all[0].channels[imported.ID()].voters.OnLastSet() != (running == 3) {
			t.Errorf("a has a membership just when %d stores do not run", running)
		}
	}
}

// The second release left a placeholder for a store's own site until it had been handed the membership.
func TestAChannelWhoseFirstVotersWereUnsettledAtTwoSitesStartsAfterTheImport(t *testing.T) {
	for _, losesState := range []bool{false, true} {
		r := newTrio(t)
		a, b := r.hosts[0], r.hosts[1]
		r.commit(func(c *config.Cluster) { c.Inherited = true })
		for _, h := range []*host{a, b} {
			h.news().voters.VoterSets()[0].Members[h.site].Store = 1
		}
		r.follow(r.hosts...)
		for i, want := range []voterset.Standing{voterset.NeverVoted, voterset.NeverVoted, voterset.Sitting} {
			if got, said := r.hosts[i].Status(r.now).FirstVoters[r.ch.Name]; !said || got != want {
				t.Errorf("store %d says %q, not %q", i, got, want)
			}
		}
		if losesState {
			a.loseDisk()
		}
		imported, all := *r.ch, config.VoterSet{"a", "b", "c"}
		imported.Creation = config.Creation{Voters: all, Imported: true, Settled: all}
		r.commit(func(c *config.Cluster) { c.Inherited, c.Channels[0] = false, &imported })
		r.follow(r.hosts...)
		r.hosts = r.hosts[:2]
		r.run(policy.WitnessWait + 2*policy.MaxLease)
		if a.votesOn(r.ch) == losesState || !b.news().voters.OnLastSet() {
			t.Errorf("a loses state: %t; a votes: %t, and b: %t", losesState, a.votesOn(r.ch), b.news().voters.OnLastSet())
		}
	}
}

func TestAStoreThatWasCutOffWhileAStartWasPutOffJoinsTheNewBooking(t *testing.T) {
	r := afterOneSlot(t)
	a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
	r.ch = r.create("match", 110)
	r.follow(a, b, c)
	r.run(5 * time.Second)
	later := r.create("match", 130)
	r.follow(a, b)

	r.hosts = []*host{c}
	c.putInits()
	r.feedLive(r.ch.Start(113).Sub(r.now.Wall), map[*host]feeding{c: {}})
	if !c.channels[r.ch.ID()].voters.IsBound() {
		t.Fatal("the store that is cut off has offered nothing")
	}
	r.hosts, r.ch = []*host{a, b, c}, later
	if r.follow(c); c.votesOn(r.ch) {
		t.Error("it votes before its peers have admitted it")
	}
	if r.run(10 * time.Second); !c.votesOn(r.ch) {
		t.Error("it does not vote")
	}
}

// A late source's first uploads are from before the start. Its encoder may send them to any store of its site.
func TestAnUploadFromBeforeTheStartIsPassedOnToTheFirstVoter(t *testing.T) {
	r := afterOneSlot(t)
	r.ch = r.create("match", 120)
	r.ch.External = true
	r.follow(r.hosts...)
	r.planMoves(outcome.Sites, r.ch.Start(200))
	r.startNewStores()
	r.follow(r.hosts...)
	r.run(r.ch.Start(120).Sub(r.now.Wall))
	first, next, ref := r.hosts[0], r.hosts[outcome.Sites], Ref{Channel: r.ch, Slot: 105}
	if _, err := next.Begin(ref, r.now); !errors.Is(err, ErrNotMine) || next.Recipient(ref) != first.name {
		t.Errorf("%s says %v, and names %s", next.name, err, next.Recipient(ref))
	}
	if keep, err := first.Begin(ref, r.now); keep || err != nil {
		t.Errorf("%s keeps it: %t; it says %v", first.name, keep, err)
	}
}

// The plan gave the store no channel when it was formatted, as after a recovery of the log that has lost one.
func TestAStoreThatIsFormattedLaterIsAFirstVoterOnlyOfLaterChannels(t *testing.T) {
	r := newTrio(t)
	earlier := r.create("earlier", 2000)
	h := r.hosts[0]
	h.saved = Saved{Batches: [][]byte{FormatFrom(voterset.After(r.cluster.Edition)).Records}}
	later := r.create("later", 2000)
	h.mustOpen()
	r.follow(h)
	if h.channels[earlier.ID()].Memberships[0].Member || !h.channels[later.ID()].Memberships[0].Member {
		t.Error("it should be a member of the later channel alone")
	}
}
