package store

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/slots"
)

var lateSeeds = flag.Uint64("late-seeds", 24, "how many seeds move a group late")

// A whole group comes late, while single links come and go. Whatever each store has heard, no slot may
// have two pairs of voters with no store in common, since each pair could decide it. Once all is well, the
// new group must vote with no operator's help, unless two sites have lost disks.
func TestLateMovesNeverGiveASlotTwoSetsOfVoters(t *testing.T) {
	for seed := range *lateSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { t.Parallel(); moveLate(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

// Neither b nor c hears all that happens, and a2 forgets that it admitted their successors.
func TestAStoreThatLostStateIsNotSeatedByStoresThatWereReplaced(t *testing.T) {
	r := afterOneSlot(t)
	late := r.addLateGroup()
	r.run(80 * time.Second)
	r.join(late[0])
	r.run(3 * time.Second)
	r.cutLinks([2]string{"c", "b2"}, [2]string{"c", "b"}, [2]string{"c", "c2"}, [2]string{"b", "c2"}, [2]string{"c", "a"})
	r.join(late[1])
	r.run(3 * time.Second)
	r.cutLinks([2]string{"c", "a2"})
	r.run(3 * time.Second)
	r.join(late[2])
	r.run(10 * time.Second)

	r.cut, late[0].saved = nil, Saved{}
	r.cutLinks([2]string{"c", "b2"}, [2]string{"c", "c2"}, [2]string{"a2", "b2"}, [2]string{"a2", "c2"})
	r.cutLinks([2]string{"a2", "b"})
	late[0].mustOpen()
	r.run(5 * time.Second)
	delete(r.cut, [2]string{"a2", "b"})
	delete(r.cut, [2]string{"b", "a2"})
	r.run(5 * time.Second)
	r.expectOneSetOfVoters(r.ch.SlotAt(r.now.Wall))

	r.cut = nil
	r.run(10 * time.Second)
	r.expectVoters(r.ch.SlotAt(r.now.Wall), "a2", "b2", "c2")
}

func (r *trio) cutLinks(links ...[2]string) {
	if r.cut == nil {
		r.cut = map[[2]string]bool{}
	}
	for _, link := range links {
		r.cut[link], r.cut[[2]string{link[1], link[0]}] = true, true
	}
}

// addLateGroup moves the channel to a second group from slot 106, and returns its stores, none of them running.
func (r *trio) addLateGroup() []*host {
	return r.replan(func(c *config.Cluster) {
		for site := range c.Sites {
			c.Sites[site].Stores[1].Group = "second"
		}
		r.ch.Moves = []config.Move{{From: r.ch.Start(106), To: "second"}}
	}, "a2", "b2", "c2")
}

func moveLate(t *testing.T, random *rand.Rand) {
	r := afterOneSlot(t)
	late := r.addLateGroup()
	random.Shuffle(len(late), func(i, j int) { late[i], late[j] = late[j], late[i] })
	r.run(time.Duration(random.IntN(80)) * time.Second)
	var lost outcome.SiteSet
	for range 16 {
		if len(late) > 0 && random.IntN(4) > 0 {
			r.join(late[0])
			late = late[1:]
		}
		r.cut = nil
		for i, x := range r.hosts {
			for _, y := range r.hosts[:i] {
				if random.IntN(5) < 2 {
					r.cutLinks([2]string{x.name, y.name})
				}
			}
		}
		switch h := r.hosts[random.IntN(len(r.hosts))]; random.IntN(6) {
		case 0:
			lost = lost.With(h.site)
			h.loseDisk()
		case 1:
			h.mustOpen()
		}
		for range 1 + random.IntN(8) {
			r.run(500 * time.Millisecond)
			now := r.ch.SlotAt(r.now.Wall)
			for n := now - 2; n < now+20; n++ {
				r.expectOneSetOfVoters(n)
			}
		}
	}
	if r.cut = nil; lost.Count() < 2 {
		r.join(late...)
		r.run(config.MoveTakes + 20*time.Second)
		r.expectVoters(r.ch.SlotAt(r.now.Wall), "a2", "b2", "c2")
	}
}

func (r *trio) expectOneSetOfVoters(n timeline.Slot) {
	counts := func(x, y *host) bool {
		ch := x.channels[r.ch.ID()]
		role, _ := ch.voters.RoleAt(n)
		membership, p := ch.MembershipAt(n), x.peers.Named(y.name)
		return role == slots.Voter && p != nil && membership.Peers[p.Site] == p && membership.VoterSet == y.channels[r.ch.ID()].MembershipAt(n).VoterSet
	}
	var pairs [][2]*host
	for i, x := range r.hosts {
		for _, y := range r.hosts[:i] {
			if !counts(x, y) || !counts(y, x) {
				continue
			}
			for _, p := range pairs {
				if p[0] != x && p[0] != y && p[1] != x && p[1] != y {
					r.tb.Fatalf("%s and %s may decide slot %d, and so may %s and %s", x.name, y.name, n, p[0].name, p[1].name)
				}
			}
			pairs = append(pairs, [2]*host{x, y})
		}
	}
}

func TestAStandInSaysSoForTheRetention(t *testing.T) {
	r := afterOneSlot(t)
	late := r.replan(func(c *config.Cluster) {
		c.Retention, c.Sites[0].Stores[0].Until, c.Sites[0].Stores[1].From = time.Minute, r.ch.Start(106), r.ch.Start(106)
	}, "a2")
	expect := func(when string, want bool) {
		t.Helper()
		for _, h := range r.hosts {
			if got := h.Status(r.now).Channels[0].Outgoing; got != (want && h.name == "a") {
				t.Errorf("%s, %s stands in: %v", when, h.name, got)
			}
		}
	}
	expect("before the move", false)
	r.run(2 * time.Minute)
	expect("while its successor is missing", true)
	r.join(late...)
	r.run(10 * time.Second)
	expect("just after the handover", true)
	r.run(time.Minute)
	expect("after the retention", false)
}

// b2 holds an admission from a2, which then forgets, and is admitted by the store that b2 replaces.
func TestAnAdmissionDoesNotOutliveItsSendersDisk(t *testing.T) {
	r := afterOneSlot(t)
	late := r.addLateGroup()
	r.join(late[0])
	r.run(r.ch.Start(120).Sub(r.now.Wall))
	r.cutLinks([2]string{"b", "a2"}, [2]string{"b", "c"}, [2]string{"b2", "c"})
	r.run(time.Second)
	r.join(late[1])
	r.run(3 * time.Second)

	late[0].saved = Saved{}
	r.cutLinks([2]string{"a2", "b2"})
	late[0].mustOpen()
	r.run(3 * time.Second)
	r.cut = nil
	r.cutLinks([2]string{"a2", "b2"}, [2]string{"b", "c"}, [2]string{"a2", "c"})
	r.run(5 * time.Second)
	r.expectOneSetOfVoters(r.ch.SlotAt(r.now.Wall))

	r.cut = nil
	r.run(10 * time.Second)
	r.expectVoters(r.ch.SlotAt(r.now.Wall), "a2", "b2", "c")
}
