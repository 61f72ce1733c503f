package store

import (
	"errors"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/slots"
)

// afterALongCut returns a trio in which c has the only copy of slot 101. It is still cut off, and the others have made that slot
// a gap, archived it, forgotten its outcome and restarted.
func afterALongCut(t *testing.T) *trio {
	r := afterOneSlot(t)
	r.replan(func(c *config.Cluster) {
		c.Regions, c.Retention = append(c.Regions, config.Region{Name: "south"}), 30*time.Second
	})
	r.cutLinks([2]string{"a", "c"}, [2]string{"b", "c"})
	r.deliver(101, "", "", "only c's")
	for range 90 {
		r.feed(time.Second)
		r.archive("north", 110, 1)
		r.archive("south", 110, 2)
	}
	r.restartAllAfter(time.Second)
	r.restartAllAfter(time.Second) // the second start reads a checkpoint
	if a := r.hosts[0].news(); a.LowWatermark.Below != 110 || a.tracks[0].Ledger().At(101) != nil {
		t.Fatalf("the low watermark is %d", a.LowWatermark.Below)
	}
	return r
}

// expectOffered checks that a store has a late copy for the archives.
func (h *host) expectOffered(n timeline.Slot, content string) {
	h.tb.Helper()
	h.feed(config.DefaultWaitForSite + time.Minute)
	if due := h.reportLate("north", 1); len(due) != 1 || due[0].Slot != n || due[0].Value != lateValue(content) || !h.holdsLate(n, content) {
		h.tb.Errorf("%s offers %+v, and has %+v", h.name, due, h.DiskStatus().Late)
	}
}

func TestASiteThatWasAwayForLongerThanTheRetentionKeepsItsCopiesOfGaps(t *testing.T) {
	r := afterALongCut(t)
	r.cut = nil
	r.hosts[2].expectOffered(101, "only c's")
	if below := r.hosts[2].news().LowWatermark.Below; below != 110 {
		t.Errorf("its low watermark stays at %d", below)
	}
}

func TestAnEncoderThatKeepsForLongerThanTheRetentionFillsOldGaps(t *testing.T) {
	r := afterALongCut(t)
	a := r.hosts[0]
	r.feed(5 * time.Second)
	a.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
	if a.sendLate(100, "no gap") || !a.sendLate(105, "kept") {
		t.Fatal("the store should want only the gap")
	}
	a.expectOffered(105, "kept")
}

// afterALongOutage is afterALongCut for a channel with outside encoders. Its gaps from slot 101 on are older than max_source_skew too.
func afterALongOutage(t *testing.T) *trio {
	r := afterALongCut(t)
	r.ch.External = true
	r.feed(2 * r.cluster.MaxSourceSkew)
	return r
}

func TestAnOutsideEncoderFillsAGapThatIsPastTheRetention(t *testing.T) {
	r := afterALongCut(t)
	r.ch.External = true
	r.hosts[0].sendLate(105, "kept")
	r.hosts[0].expectOffered(105, "kept")
}

func TestAnOutsideEncodersBacklogIsKeptAtAnyAge(t *testing.T) {
	r := afterALongOutage(t)
	for n := timeline.Slot(102); n < 125; n++ {
		r.hosts[0].sendLate(n, "kept")
		r.run(r.ch.Duration() / 4)
	}
	r.feed(15 * time.Second)
	for n := timeline.Slot(102); n < 125; n++ {
		r.hosts[0].expectLate(n, "kept")
	}
}

func TestAClockThatIsSlowByMoreThanTheRetentionLeavesOnlyDoubtedCopies(t *testing.T) {
	for name, from := range map[string]timeline.Slot{"over gaps": 102, "from slots that are none": 96} {
		r := afterALongOutage(t)
		a, to := r.hosts[0], from
		for ; to < from+7; to++ {
			if to > 100 {
				a.sendLate(to, "pictures of now")
			} else if _, err := a.Begin(Ref{Channel: r.ch, Slot: to}, r.now); !errors.Is(err, ErrNotNeeded) {
				t.Fatalf("%s: slot %d gets %v", name, to, err)
			}
			r.feed(r.ch.Duration())
		}
		r.feed(15 * time.Second)
		a.expectDoubted(max(from, 101), to-1, "pictures of now")
	}
}

func TestACopyThatIsOlderThanAllRememberedGapsIsLeftToTheArchives(t *testing.T) {
	r := afterALongCut(t)
	c := r.hosts[2]
	var later span.Set[timeline.Slot]
	for i := range timeline.Slot(slots.MaxOldGaps) {
		later = append(later, 120+2*i, 121+2*i)
	}
	c.news().hearFact(&wire.OldGaps{Slots: later})
	c.news().hearFact(&wire.LowWatermark{Bookmark: outcome.Bookmark{Below: 110, PeriodStart: 100}})
	a := r.hosts[0]
	a.news().hearFact(&wire.OldGaps{Slots: later})
	if !a.sendLate(100, "perhaps no gap") {
		t.Error("it takes no upload of a slot that it has forgotten")
	}
	r.feed(10 * time.Second)
	if !c.expectLate(101, "only c's").Unsure || !a.expectLate(100, "perhaps no gap").Unsure {
		t.Error("it says that they are gaps")
	}
}

func TestAReplyListsOnlySoManyGapsAndCallsNoOthersDone(t *testing.T) {
	r := afterALongCut(t)
	a := r.hosts[0]
	a.news().hearFact(&wire.OldGaps{Slots: span.Range[timeline.Slot](-50_000, 50)})
	a.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
	reply := wire.Reply{Done: [][]wire.Pending{{{From: -100_000, To: 110}}}}
	a.news().tracks[0].lateCopies.ListGaps(&reply)
	done, gaps := reply.Done[0], reply.Gaps[0]
	if len(gaps) != 1 || gaps[0].From != -50_000 || gaps[0].To > -45_000 || len(done) != 1 || done[0] != (wire.Pending{From: -100_000, To: gaps[0].To}) {
		t.Errorf("it is done with %v, and is to send %v late", done, gaps)
	}
}

func TestAReplyCallsNoScatteredGapDoneThatItHasNoRoomToList(t *testing.T) {
	r := afterALongCut(t)
	a := r.hosts[0]
	var scattered span.Set[timeline.Slot]
	for n := timeline.Slot(-3 * wire.MaxPending); n < 0; n += 2 {
		scattered = append(scattered, n, n+1)
	}
	a.news().hearFact(&wire.OldGaps{Slots: scattered})
	a.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
	reply := wire.Reply{Done: [][]wire.Pending{{{From: scattered[0], To: 0}}}}
	a.news().tracks[0].lateCopies.ListGaps(&reply)
	if done, listed := reply.Done[0][0].To, reply.Gaps[0][len(reply.Gaps[0])-1].To; done > listed+1 {
		t.Errorf("it is done with the slots below %d, and lists only the gaps below %d", done, listed)
	}
}

func TestAGapIsFilledThoughItsChannelsEndIsPastTheRetention(t *testing.T) {
	r := afterALongCut(t)
	r.ch.External, r.ch.End = true, 110
	r.hosts[0].sendLate(105, "kept")
	r.hosts[0].expectOffered(105, "kept")
}

func TestASiteThatIsAwayUntilTheChannelIsArchivedOffersWhatItNeverSawDecided(t *testing.T) {
	r := afterALongCut(t)
	c := r.hosts[2]
	r.archiveChannel()
	r.cut = nil
	c.SetCurrent(true)
	r.feed(10 * time.Second)
	if offer := c.expectLate(101, "only c's"); !offer.Unsure || offer.Maker != 4 {
		t.Errorf("it offers %+v", offer)
	}
}

// So it is with a store that has lost the channel: regions still tell it of their archives, and no peer tells it of outcomes.
func TestAStoreThatNeverHadAnArchivedSlotsOutcomeTakesItsLateCopy(t *testing.T) {
	r := afterOneSlot(t)
	r.replan(func(c *config.Cluster) {
		c.Regions, c.Retention = append(c.Regions, config.Region{Name: "south"}), 30*time.Second
	})
	r.cutLinks([2]string{"a", "c"}, [2]string{"b", "c"})
	c := r.hosts[2]
	for range 120 {
		r.feed(time.Second)
		below := max(r.ch.SlotAt(r.now.Wall)/10*10-10, 100)
		r.archive("north", below, 1)
		r.archive("south", below, 2)
	}
	r.restartAllAfter(time.Second)
	r.restartAllAfter(time.Second)
	if below := c.news().LowWatermark.Below; below <= 105 {
		t.Fatalf("the low watermark is %d", below)
	}
	c.expectCustody(105, wire.Lacked)
	if !c.sendLate(105, "late") || !c.holdsLate(105, "late") {
		t.Error("the copy is dropped")
	}
}

// So it is with a store that gained the channel while c was away.
func TestAPeerThatNeverKnewTheGapsCostsNoCopyOfThem(t *testing.T) {
	r := afterOneSlot(t)
	r.replan(func(c *config.Cluster) {
		c.Regions, c.Retention = append(c.Regions, config.Region{Name: "south"}), 30*time.Second
	})
	r.cutLinks([2]string{"a", "b"}, [2]string{"a", "c"}, [2]string{"b", "c"})
	r.deliver(101, "", "", "only c's")
	b, c := r.hosts[1], r.hosts[2]
	for range 120 { // b alone hears of the archives
		r.feed(time.Second)
		below := max(r.ch.SlotAt(r.now.Wall)/10*10-10, 100)
		b.news().hearRegion("north", archivedTo(below, 1))
		b.news().hearRegion("south", archivedTo(below, 2))
	}
	r.cut = nil
	r.cutLinks([2]string{"a", "b"}, [2]string{"a", "c"})
	r.feed(10 * time.Second)
	if below := c.news().LowWatermark.Below; below <= 105 {
		t.Fatalf("the low watermark is %d", below)
	}
	c.expectCustody(105, wire.Lacked)
	if !c.expectLate(101, "only c's").Unsure {
		t.Error("it says that the slot is a gap")
	}
}
