package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/slots"
)

// replan gives the running stores an edited file, and returns a formatted host for each store that it adds.
func (r *trio) replan(edit func(*config.Cluster), added ...string) (hosts []*host) {
	next, ch := *r.cluster, *r.ch
	next.Channels, r.ch = []*config.Channel{&ch}, &ch
	for site, name := range added {
		next.Sites[site].Stores = append(slices.Clone(next.Sites[site].Stores), config.Store{Name: name, Site: outcome.Site(site)})
		hosts = append(hosts, &host{trio: r, name: name, saved: Saved{Batches: [][]byte{Format().Records}}})
	}
	edit(&next)
	ch.Assigned.Former = config.Handover{Old: r.cluster, Next: &next, Was: r.cluster.Channels[0], Is: &ch, Now: r.now.Wall}.Former()
	r.cluster = &next
	for _, h := range r.hosts {
		h.Reconfigure(r.cluster, r.now)
	}
	return hosts
}

func (r *trio) join(hosts ...*host) {
	for _, h := range hosts {
		h.mustOpen()
		h.putInits()
		r.hosts = append(r.hosts, h)
	}
}

// play gives each slot to whichever running stores sit for it, and demands that two decide it with media.
func (r *trio) play(from, to timeline.Slot) {
	r.tb.Helper()
	for n := from; n < to; n++ {
		r.run(r.ch.Start(n + 1).Sub(r.now.Wall))
		for _, h := range r.hosts {
			if h.channels[r.ch.ID()].MembershipAt(n).Mine {
				h.complete(r.ch, n, 1)
			}
		}
		r.run(time.Second)
		var sites outcome.SiteSet
		for _, h := range r.hosts {
			if e := h.channels[r.ch.ID()].tracks[0].Ledger().At(n); e != nil && !e.Val.IsGap() {
				sites = sites.With(h.site)
			}
		}
		if sites&(sites-1) == 0 {
			r.tb.Fatalf("slot %d is decided at the sites %03b", n, sites)
		}
	}
}

func (r *trio) expectVoters(n timeline.Slot, want ...string) {
	r.tb.Helper()
	var got []string
	for _, h := range r.hosts {
		if role, _ := h.channels[r.ch.ID()].voters.RoleAt(n); role == slots.Voter {
			got = append(got, h.name)
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		r.tb.Fatalf("slot %d has the voters %v, want %v", n, got, want)
	}
}

func TestTheOldOwnerVotesUntilALateStoreComesWhileASiteIsDown(t *testing.T) {
	for _, formatted := range []bool{true, false} {
		r := afterOneSlot(t)
		r.hosts = r.hosts[:2]
		late := r.replan(func(c *config.Cluster) {
			c.Sites[0].Stores[0].Until, c.Sites[0].Stores[1].From = r.ch.Start(106), r.ch.Start(106)
		}, "a2")
		r.play(101, 112)
		r.expectVoters(111, "a", "b")
		if !formatted {
			late[0].saved = Saved{}
		}
		r.join(late...)
		r.play(112, 120)
		r.expectVoters(119, "a2", "b")

		// Where its membership begins is on its disk.
		r.hosts = r.hosts[1:]
		late[0].mustOpen()
		r.run(3 * time.Second)
		r.play(122, 125)
	}
}

func TestAGroupThatComesLateTakesOverInAnyOrder(t *testing.T) {
	r := afterOneSlot(t)
	late := r.replan(func(c *config.Cluster) {
		for site := range c.Sites {
			c.Sites[site].Stores[1].Group = "second"
		}
		r.ch.Moves = []config.Move{{From: r.ch.Start(106), To: "second"}}
	}, "a2", "b2", "c2")
	r.play(101, 145)
	r.join(late[1:]...)
	r.play(145, 155)
	r.expectVoters(154, "a", "b2", "c2")
	r.join(late[0])
	r.play(155, 170)
	r.expectVoters(169, "a2", "b2", "c2")
	r.hosts = late
	r.play(170, 175)
}

func TestAWrongEpochNeverDropsAnOffer(t *testing.T) {
	r := afterOneSlot(t)
	r.addChannels(1)
	a, right := r.hosts[0], r.cluster
	wrong, mistaken := *right, *right.Channels[1]
	mistaken.Epoch = mistaken.Epoch.Add(time.Second)
	wrong.Channels = []*config.Channel{r.ch, &mistaken}
	offered := func(cfg *config.Channel) bool {
		r.check(a.PutInit(cfg, 0, initSegment, r.now))
		a.complete(cfg, 100, 1)
		r.run(time.Second)
		open := a.channels[cfg.ID()].tracks[0].Open().At(100)
		return open != nil && open.Val.Mine().Offered()
	}
	for _, h := range r.hosts {
		h.Reconfigure(right, r.now)
	}
	if a.Reconfigure(&wrong, r.now); offered(&mistaken) {
		t.Fatal("it offers on a timeline that no peer has")
	}
	a.Reconfigure(right, r.now)
	r.run(time.Second)
	r.hosts[1].losing, r.hosts[2].losing = true, true
	if !offered(right.Channels[1]) {
		t.Fatal("it does not offer once the mistake is mended")
	}
	a.Reconfigure(&wrong, r.now)
	a.Reconfigure(right, r.now)
	if open := a.channels[mistaken.ID()].tracks[0].Open().At(100); open == nil || !open.Val.Mine().Offered() {
		t.Fatal("it has dropped its offer, so it could make another")
	}
}

func TestALateStoreReplacesAStandInThatLostState(t *testing.T) {
	r := afterOneSlot(t)
	late := r.replan(func(c *config.Cluster) {
		c.Sites[0].Stores[0].Until, c.Sites[0].Stores[1].From = r.ch.Start(106), r.ch.Start(106)
	}, "a2")
	r.play(101, 110)
	r.hosts[0].saved = Saved{}
	r.hosts[0].mustOpen()
	r.run(3 * time.Second)
	r.join(late...)
	r.play(112, 118)
	r.expectVoters(118, "a2", "b", "c")
}

// a2 has had its encoder's copy of a slot that a goes on voting on, and no other store has one.
func TestALateStoreLendsItsCopyOfASlotThatItNeverVotesOn(t *testing.T) {
	r := afterOneSlot(t)
	a2, old := r.moveFirstSite(106), r.hosts
	r.play(101, 106)
	r.cutLinks([2]string{"a2", "b"}, [2]string{"a2", "c"})
	r.join(a2)
	r.supply(106, 107, 1, a2)
	r.cut = nil
	r.run(10 * time.Second)
	r.expectVoters(106, "a", "b", "c")
	for _, h := range old {
		if e := h.channels[r.ch.ID()].tracks[0].Ledger().At(106); e == nil || e.Val.IsGap() {
			t.Errorf("%s has %+v", h.name, e)
		}
	}
}

// The encoders send to the new group. The old one must neither give their slots up while it is away, nor
// keep waiting for a slot once it has come and has no copy.
func TestStandInsGoByTheWordOfALateGroup(t *testing.T) {
	r := afterOneSlot(t)
	late, a := r.addLateGroup(), r.hosts[0]
	r.play(101, 140)
	r.run(r.ch.Start(150).Sub(r.now.Wall))
	r.join(late...)
	for _, h := range late {
		h.complete(r.ch, 145, 1)
	}
	r.run(8 * time.Second)
	ledger := a.channels[r.ch.ID()].tracks[0].Ledger()
	if kept, lost := ledger.At(145), ledger.At(146); kept == nil || kept.Val.IsGap() || lost == nil || !lost.Val.IsGap() {
		t.Errorf("the slot that was kept is %+v, and the one that was not is %+v", kept, lost)
	}
}

// Site c is down, and b's encoder misses one slot. Site a's copy, if there is one, waits for a2.
func TestAStandInDoesNotHoldUpLiveForItsLateStore(t *testing.T) {
	r := afterOneSlot(t)
	a, b := r.hosts[0], r.hosts[1]
	r.hosts = r.hosts[:2]
	r.moveFirstSite(104)
	r.play(101, 104)
	r.supply(104, 115, 1, b)
	r.deliver(115)
	b.Short(Ref{Channel: r.ch, Track: 0, Slot: 115}, r.now)
	for n := timeline.Slot(116); n < 118; n++ {
		a.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{{{From: 104, To: n + 1}}}, From: "encoder"}, r.now)
		r.supply(n, n+1, 1, b)
	}
	r.run(time.Second)
	if e := a.channels[r.ch.ID()].tracks[0].Ledger().At(115); e == nil {
		t.Fatal("the slot is still open 5 s after its end")
	}
}

// The encoders fall silent at the old group, and only the late group can hear from them again.
func TestStandInsWaitForCutOffEncodersOnlyUntilTheyTellALateGroup(t *testing.T) {
	r := waitingAfterOneSlot(t)
	late := r.addLateGroup()
	r.listEncoders()
	r.play(101, 140)
	state := func(hosts []*host, pending ...Slots) {
		for _, h := range hosts {
			h.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{pending}}, r.now)
		}
	}
	state(r.hosts)
	r.run(20 * time.Second)
	r.restartAllAfter(time.Second)
	r.join(late...)
	r.run(30 * time.Second)
	if got := r.stateOf(146); got == "gap" {
		t.Fatal("the late group's word gave a slot up, though it has heard no encoder")
	}
	speak := func(pending ...Slots) {
		for end := r.now.Mono + 10*time.Second; r.now.Mono < end; r.run(StateEvery) {
			state(late, pending...)
		}
	}
	if speak(Slots{From: 140, To: 150}); r.stateOf(146) == "gap" {
		t.Fatal("a slot that the encoders owe the late group is a gap")
	}
	if speak(); r.stateOf(146) != "gap" {
		t.Errorf("a slot that the encoders have disowned is %s", r.stateOf(146))
	}
}
