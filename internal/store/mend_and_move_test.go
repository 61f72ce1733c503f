package store

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// withSpares returns a trio, and after its hosts the idle stores a2, b2 and a3 of other groups.
func withSpares(t *testing.T) *trio {
	r := afterOneSlot(t)
	spare := func(c *config.Cluster) {
		for _, site := range c.Sites {
			for i := 1; i < len(site.Stores); i++ {
				site.Stores[i].Group = site.Stores[i].Name[1:]
			}
		}
	}
	for _, h := range slices.Concat(r.replan(spare, "a2", "b2"), r.replan(spare, "a3")) {
		h.mustOpen()
		r.hosts = append(r.hosts, h)
	}
	return r
}

func (r *trio) assignStore(a config.Assignment) {
	r.replan(func(c *config.Cluster) { r.ch.Assigned = c.WithStore(r.ch, a) })
}

func (h *host) expectSentOn(n timeline.Slot, to string) {
	h.tb.Helper()
	if _, err := h.Begin(Ref{Channel: h.ch, Slot: n}, h.now); err == nil || !strings.HasSuffix(err.Error(), " to "+to) {
		h.tb.Errorf("%s says %v; want it sent to %s", h.name, err, to)
	}
}

// The source is a minute short of both dates, which are by the hosts' clocks.
func TestAMendDoesNotWaitForAnotherSitesMove(t *testing.T) {
	r := withSpares(t)
	b := r.hosts[1]
	r.assignStore(config.Assignment{Site: 1, From: r.ch.Start(130), Store: "b2"})
	r.hosts = r.hosts[1:]
	r.assignStore(config.Assignment{From: r.ch.Start(135), Store: "a2", AtOnce: true})
	for _, want := range [][2]string{{"a2", "b"}, {"a2", "b2"}} {
		r.feed(40 * time.Second)
		for _, h := range r.hosts {
			votes := slices.ContainsFunc(h.Status(r.now).Channels, func(c ChannelStatus) bool { return c.Voting && !c.Left })
			if votes != (h.name == "c" || slices.Contains(want[:], h.name)) {
				t.Errorf("%s votes: %t; want %v and c; the voter sets are %+v", h.name, votes, want, b.channels[r.ch.ID()].voters.VoterSets())
			}
		}
	}
}

func TestEverySiteShowsAVoteThroughoutAMove(t *testing.T) {
	r := withSpares(t)
	r.feed(10 * time.Second)
	r.assignStore(config.Assignment{From: r.ch.Start(115), Store: "a2"})
	for range 30 {
		r.feed(time.Second)
		said := slices.Concat(r.hosts[0].Status(r.now).Channels, r.hosts[3].Status(r.now).Channels)
		if !slices.ContainsFunc(said, func(c ChannelStatus) bool { return c.Voting && !c.Left }) {
			t.Fatalf("no store of site a votes in slot %d", said[0].Now)
		}
	}
}

func TestAnUploadForAStoreThatDiedBeforeItsMoveGoesToTheOneThatVoted(t *testing.T) {
	r := withSpares(t)
	r.ch.External = true // Lockstep's own encoder turns to a later store only if the voter does not answer
	a3 := r.hosts[5]
	r.hosts = slices.Delete(r.hosts, 3, 4)
	r.assignStore(config.Assignment{From: r.ch.Start(105), Store: "a2"})
	owed := Slots{From: 105, To: 200}
	r.feed(16*time.Second, owed)
	r.assignStore(config.Assignment{From: r.now.Wall, Store: "a3", AtOnce: true})
	r.feed(10*time.Second, owed)
	a3.expectSentOn(105, "a")
}

func TestAnEarlierStoreSendsADeadOnesSlotsToItsSuccessor(t *testing.T) {
	r := withSpares(t)
	r.assignStore(config.Assignment{From: r.ch.Start(105), Store: "a2"})
	r.feed(16 * time.Second)
	r.hosts[0].expectSentOn(108, "a2")
	r.hosts = slices.Delete(r.hosts, 3, 4)
	r.feed(10 * time.Second)
	r.assignStore(config.Assignment{From: r.now.Wall.Add(time.Minute), Store: "a3", AtOnce: true})
	r.feed(20 * time.Second)
	r.hosts[0].expectSentOn(110, "a3")
	r.hosts[0].expectSentOn(r.ch.SlotAt(r.now.Wall), "a3")
}

func TestUnfedSitesThatFollowABacklogToBeforeAMendComeBackWithIt(t *testing.T) {
	r := withSpares(t)
	unfed, successor := r.hosts[1], r.hosts[3]
	r.feedLive(10*time.Second, map[*host]feeding{r.hosts[0]: {}})
	r.hosts = r.hosts[1:]
	r.run(12 * time.Second)
	r.assignStore(config.Assignment{From: r.now.Wall, Store: successor.name, AtOnce: true})
	r.run(6 * time.Second)
	const backlog = -30 * time.Second
	for range 10 { // the resent slots are all that tell it the time
		now := r.now.Wall.Sub(r.ch.Epoch) + backlog
		successor.State(r.ch, ProgressReport{Now: now}, r.now)
		_, _ = successor.Begin(Ref{Channel: r.ch, Slot: r.ch.SlotAt(r.now.Wall) - 1}, r.now)
		r.run(StateEvery)
	}
	if off := unfed.sourceOffset(); (off - backlog).Abs() > time.Second {
		t.Fatalf("an unfed site takes the source to be %v ahead, so the backlog has not misled it", off)
	}
	r.feedLive(4*time.Second, map[*host]feeding{successor: {}})
	if off := unfed.sourceOffset(); off.Abs() > time.Second {
		t.Errorf("4 s after the encoder has caught up, an unfed site takes the source to be %v ahead", off)
	}
}

func TestAStoreThatReplacesOneWhichDiedAtKickOffTakesUploadsFromBeforeIt(t *testing.T) {
	r := withSpares(t)
	successor := r.hosts[3]
	r.ch = r.create("match", 110)
	r.ch.External = true
	r.follow(r.hosts...)
	r.run(r.ch.Start(108).Sub(r.now.Wall))
	r.hosts = r.hosts[1:]
	r.run(10 * time.Second)
	r.assignStore(config.Assignment{From: r.now.Wall, Store: successor.name, AtOnce: true})
	r.feed(6 * time.Second)
	if keep, err := successor.Begin(Ref{Channel: r.ch, Slot: 108}, r.now); keep || err != nil {
		t.Errorf("it keeps the upload: %t; it says %v", keep, err)
	}
}

// a2 is admitted ahead of its first slot, and a mend then leaves it none. With c away, the next voter set needs its vote.
func TestAStoreThatWasAdmittedForNoSlotHelpsToReplaceItself(t *testing.T) {
	r := withSpares(t)
	voters := r.hosts[1].channels[r.ch.ID()].voters
	r.hosts = slices.Delete(r.hosts, 2, 3)
	r.assignStore(config.Assignment{From: r.ch.Start(110), Store: "a2"})
	for voters.VoterSets().Last().Members[0].Store != config.NameID("a2") && r.ch.SlotAt(r.now.Wall) < 109 {
		r.feed(time.Second)
	}
	if last := voters.VoterSets().Last(); last.From != 110 {
		t.Fatalf("a2 has not been admitted ahead: %+v", last)
	}
	r.assignStore(config.Assignment{From: r.now.Wall, Store: "a3", AtOnce: true})
	r.feed(30 * time.Second)
	if last := voters.VoterSets().Last(); last.Members[0].Store != config.NameID("a3") {
		t.Errorf("30 s after the mend, the voters are still %+v", last)
	}
}
