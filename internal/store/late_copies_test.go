package store

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/loans"
	"lockstep/internal/store/report"
)

// withGaps returns a trio with two regions, in which the slots from 101 to 110 at least are gaps.
func withGaps(t *testing.T) *trio {
	r := afterOneSlot(t)
	r.replan(func(c *config.Cluster) { c.Regions = append(c.Regions, config.Region{Name: "south"}) })
	r.feed(30 * time.Second)
	if state := r.stateOf(110); state != "gap" {
		t.Fatalf("slot 110 is %s", state)
	}
	return r
}

func lateValue(content string) outcome.Value {
	v := outcome.Of([]byte(content))
	v.Init = outcome.DigestOf(initSegment)
	return v
}

// sendLate uploads a copy into media file 9, if the store wants it, and reports whether it did.
func (h *host) sendLate(n timeline.Slot, content string) bool {
	ref := Ref{Channel: h.ch, Track: 0, Slot: n}
	keep, err := h.Begin(ref, h.now)
	h.check(err)
	if keep {
		h.check(h.Complete(ref, Copy{Value: lateValue(content), At: Location{First: 9, File: 9, Offset: uint32(n)}}, initSegment, h.now))
	}
	return keep
}

func (h *host) holdsLate(n timeline.Slot, content string) bool {
	_, held := h.Lookup(Ref{Channel: h.ch, Track: 0, Slot: n}, lateValue(content).Digest)
	return held
}

// reportLate returns the late copies that a store has for a region's archive, after it has reported some.
func (h *host) reportLate(region string, archive uint64, has ...wire.LateCopy) []wire.LateCopy {
	h.LateChannels(region, archive)
	return h.LateCopies(h.ch.Name, region, wire.LateReport{Archive: archive, Fingerprint: h.ch.Fingerprint(), Has: has}, h.now)
}

// offerOf returns the late copy of a slot that a store offers to an archive which has none.
func (h *host) offerOf(n timeline.Slot) (offer wire.LateCopy) {
	due := h.LateCopies(h.ch.Name, "north", wire.LateReport{Archive: 99, Fingerprint: h.ch.Fingerprint(), After: &wire.LateCopy{Slot: n - 1}}, h.now)
	if len(due) > 0 && due[0].Slot == n {
		offer = due[0]
	}
	return offer
}

// expectLate checks that a store gives that copy of a slot to the archives, with no doubt, and not to viewers.
func (h *host) expectLate(n timeline.Slot, content string) wire.LateCopy {
	h.tb.Helper()
	offer := h.offerOf(n)
	_, serves := h.LateMedia(h.ch.Name, 0, n, offer.Digest)
	if offer.Value != lateValue(content) || offer.Doubted || !serves || h.holds(n) {
		h.tb.Fatalf("%s offers %+v, and not %q of slot %d; it serves it: %t, and as decided: %t", h.name, offer, content, n, serves, h.holds(n))
	}
	return offer
}

// expectLate is that for the store which has the copy, and checks that the slot is still a gap.
func (r *trio) expectLate(n timeline.Slot, content string) {
	r.tb.Helper()
	r.hosts[max(0, slices.IndexFunc(r.hosts, func(h *host) bool { return h.holdsLate(n, content) }))].expectLate(n, content)
	if state := r.stateOf(n); state != "gap" {
		r.tb.Fatalf("slot %d is %s", n, state)
	}
}

// archiveLate has two regions report a store's copy, which must then be freed.
func (h *host) archiveLate(n timeline.Slot, content string) {
	h.tb.Helper()
	offer := h.expectLate(n, content)
	h.reportLate("north", 1, offer)
	h.reportLate("south", 2, offer)
	h.feed(2 * time.Second)
	if _, serves := h.LateMedia(h.ch.Name, 0, n, offer.Digest); serves {
		h.tb.Errorf("%s keeps its copy", h.name)
	}
}

func (r *trio) expectNoLateCopy() {
	r.tb.Helper()
	for _, h := range r.hosts {
		if counts := h.DiskStatus().Late; counts != (LateCounts{}) || h.uses(9) || h.uses(3) {
			r.tb.Fatalf("%s has %+v; it uses their files: %t, %t", h.name, counts, h.uses(9), h.uses(3))
		}
	}
}

func TestEachSitesLateCopyIsKeptUntilTwoArchivesHaveIt(t *testing.T) {
	r := withGaps(t)
	for _, h := range r.hosts {
		h.sendLate(105, "from "+h.name)
	}
	r.feed(time.Second)
	a := r.hosts[0]
	offer, other := a.expectLate(105, "from a"), r.hosts[1].expectLate(105, "from b")
	if offer.Maker != 1 || other.Maker != 2 || r.stateOf(105) != "gap" {
		t.Fatalf("they offer %+v and %+v, and the slot is %s", offer, other, r.stateOf(105))
	}

	a.reportLate("north", 1, offer)
	a.reportLate("south", 1, offer) // the same archive
	a.reportLate("south", 2, other)
	a.reportLate("north", 3) // it has been wiped
	a.reportLate("south", 2, offer)
	r.feed(r.cluster.Retention + r.cluster.WaitForSite + time.Minute)
	r.restartAllAfter(time.Second)
	r.feed(10 * time.Second)
	for _, h := range r.hosts {
		h.archiveLate(105, "from "+h.name)
	}
	r.expectNoLateCopy()
}

func TestAnArchiveIsToldOfAChannelOnlyWhileItHasSomethingToReport(t *testing.T) {
	r := withGaps(t)
	a := r.hosts[0]
	for _, n := range []timeline.Slot{105, 103} {
		a.sendLate(n, "late")
		r.feed(time.Second)
		due := a.LateChannels("north", 1)
		a.reportLate("north", 1, a.reportLate("north", 1)...)
		if left := a.LateChannels("north", 1); len(due) != 1 || len(left) != 0 {
			t.Errorf("for slot %d it is told of %v, and after its report of %v", n, due, left)
		}
	}
	if len(a.LateChannels("north", 2)) != 1 {
		t.Error("the region's new archive is not told")
	}
}

func TestARegionThatDoesNotWantALateCopyStandsInForNoOther(t *testing.T) {
	r := withGaps(t)
	r.replan(func(c *config.Cluster) { c.Regions = append(c.Regions, config.Region{Name: "east"}) })
	a := r.hosts[0]
	a.sendLate(105, "late")
	offer := a.expectLate(105, "late")
	r.feed(time.Second)
	for _, h := range r.hosts[:2] { // b has the second copy
		for i, region := range []string{"south", "east"} {
			h.LateChannels(region, uint64(2+i))
			h.LateCopies(r.ch.Name, region, wire.LateReport{Archive: uint64(2 + i), Fingerprint: r.ch.Fingerprint(), Unwanted: []wire.LateCopy{offer}}, r.now)
		}
		r.feed(time.Second)
		h.reportLate("north", 1, h.expectLate(105, "late"))
	}
	r.feed(2 * time.Second)
	r.expectNoLateCopy()
}

func TestACopyThatAStoreHeldWhenTimeWonIsKept(t *testing.T) {
	r := afterOneSlot(t)
	all := r.hosts
	r.cutLinks([2]string{"a", "c"}, [2]string{"b", "c"})
	r.deliver(101, "", "", "only c's")
	r.feed(10 * time.Second)
	if state := r.stateOf(101); state != "gap" {
		t.Fatalf("with c cut off, slot 101 is %s", state)
	}
	r.cut, r.hosts = nil, all
	r.feed(10 * time.Second)
	all[2].expectLate(101, "only c's")
}

func TestAFlawedLateCopyIsMarkedAndGivesWayToABetter(t *testing.T) {
	r := withGaps(t)
	a := r.hosts[0]
	a.NoteFlaws(Ref{Channel: r.ch, Track: 0, Slot: 105}, outcome.UnprovenJoin)
	a.sendLate(105, "flawed")
	flawed := a.expectLate(105, "flawed")
	a.sendLate(105, "good")
	if good := a.expectLate(105, "good"); !flawed.Flawed || good.Flawed {
		t.Errorf("it offers %+v, and then %+v", flawed, good)
	}
}

func TestALateCopyIsOfferedAtOnceThoughNoOtherStoreRuns(t *testing.T) {
	r := withGaps(t)
	r.hosts = r.hosts[:1]
	r.hosts[0].sendLate(105, "late")
	r.hosts[0].archiveLate(105, "late")
}

func TestALateCopyIsOfferedAtOnceThoughItsGapsVotersHaveBeenReplaced(t *testing.T) {
	r := withGaps(t)
	at := r.now.Wall.Add(20 * time.Second)
	next := r.replan(func(c *config.Cluster) {
		for site := range c.Sites {
			c.Sites[site].Stores[0].Until, c.Sites[site].Stores[1].From = at, at
		}
	}, "a2", "b2", "c2")
	r.join(next...)
	r.feed(time.Minute)
	r.hosts = next
	next[0].sendLate(105, "late")
	next[0].archiveLate(105, "late")
}

// archiveChannel takes the channel out of the stores' plan, as the log's leader does, and returns it as a lookup gives it.
func (r *trio) archiveChannel() *config.Channel {
	archived, cluster := *r.ch, *r.cluster
	archived.Archived, archived.End = true, 120
	cluster.Channels, cluster.Edition = nil, cluster.Edition+1
	r.cluster = &cluster
	for _, h := range r.hosts {
		h.Reconfigure(r.cluster, r.now)
	}
	return &archived
}

func TestALateCopyIsOfferedThoughItsChannelIsArchivedMeanwhile(t *testing.T) {
	r := withGaps(t)
	a := r.hosts[0]
	a.sendLate(105, "late")
	r.archiveChannel()
	r.feed(time.Second)
	r.restartAllAfter(24 * time.Hour)
	a.SetCurrent(true)
	r.feed(r.cluster.Retention + r.cluster.WaitForSite + time.Minute)
	if due := a.LateChannels("north", 1); len(due) != 1 || due[0] != (wire.LateChannel{Name: r.ch.Name, Unasked: true}) {
		t.Fatalf("it names %+v", due)
	}
	a.archiveLate(105, "late")
}

func TestAStoreThatHasNeverHadAnArchivedChannelTakesItsLateCopies(t *testing.T) {
	r := withGaps(t)
	a, archived := r.hosts[0], r.archiveChannel()
	a.loseDisk()
	r.feed(24 * time.Second)
	if _, err := a.BeginArchived(Ref{Channel: archived, Slot: archived.End}, r.now); !errors.Is(err, ErrOutOfTime) {
		t.Errorf("a slot past its end gets %v", err)
	}
	for _, n := range []timeline.Slot{105, 106} {
		ref := Ref{Channel: archived, Slot: n}
		if keep, err := a.BeginArchived(ref, r.now); !keep || err != nil {
			t.Fatalf("the host is told %t, %v", keep, err)
		}
		a.check(a.CompleteArchived(ref, Copy{Value: lateValue("late"), At: Location{First: 9, File: 9, Offset: uint32(n)}}, initSegment, 0, r.now))
	}
	r.feed(10 * time.Second)
	r.restartAllAfter(time.Second)
	r.restartAllAfter(time.Second) // the second start reads a checkpoint
	a.SetCurrent(true)
	r.feed(r.cluster.Retention + time.Minute)
	if offer := a.expectLate(105, "late"); !offer.Unsure || !a.uses(9) || a.Status(r.now).LateCopies[r.ch.Name] != 2 {
		t.Errorf("it offers %+v, and says %v", offer, a.Status(r.now).LateCopies)
	}
	a.archiveLate(105, "late")
	a.LateCopies(r.ch.Name, "north", wire.LateReport{Archive: 1, Fingerprint: r.ch.Fingerprint(), Needless: []wire.LateCopy{a.offerOf(106)}}, r.now)
	r.feed(2 * time.Second)
	if a.uses(9) {
		t.Error("it keeps the copy of a slot that is no gap")
	}
	if r.feed(time.Minute); a.channels[r.ch.ID()] != nil {
		t.Error("it keeps the channel")
	}
}

func TestADiskThatIsOnlyUnderPressureTakesLateCopies(t *testing.T) {
	r := withGaps(t)
	for _, h := range r.hosts {
		h.SetRoom(Room{Spare: -1, Fullness: wire.Pressed})
	}
	r.hosts[0].sendLate(105, "late")
	r.feed(3 * time.Second)
	r.hosts[0].expectLate(105, "late")
}

func TestAStoreOnTheLastOfItsRoomLendsItsLateCopy(t *testing.T) {
	for _, outside := range []bool{false, true} {
		r := withGaps(t)
		a, ref := r.hosts[0], Ref{Channel: r.ch, Track: 0, Slot: 105}
		r.ch.External = outside
		a.SetRoom(Room{Spare: -1, Urgent: true})
		keep, err := a.Begin(ref, r.now)
		if !keep || err != nil || !errors.Is(a.LateRefusal(ref), ErrNoRoomForLate) {
			t.Fatalf("the host is told %t, %v, %v", keep, err, a.LateRefusal(ref))
		}
		err = a.Lend(ref, Loan{Value: lateValue("late")}, initSegment, r.now)
		if errors.Is(err, ErrNotKept) != outside {
			t.Fatalf("in place of the disk's refusal, the encoder gets %v", err)
		}
		r.feed(20 * time.Second)
		a.archiveLate(105, "late")
	}
}

func TestALateCopyThatNoDiskTakesWaitsForTheArchivesBeyondTheRetention(t *testing.T) {
	r := withGaps(t)
	r.cluster.Retention, r.cluster.WaitForSite = time.Minute, time.Minute
	r.hosts[0].SetRoom(Room{Spare: -1, Urgent: true})
	r.hosts[0].sendToFullStore(105, "late")
	r.feed(5 * time.Minute)
	r.hosts[0].archiveLate(105, "late")
}

func TestNoLateCopyIsConfirmedThatIsOnNoDisk(t *testing.T) {
	for name, spoil := range map[string]func(*trio){
		"it is lent from memory": func(r *trio) {
			r.hosts[0].SetRoom(Room{Spare: -1, Urgent: true})
			r.hosts[0].sendToFullStore(105, "late")
		},
		"memory is full too": func(r *trio) {
			r.hosts[0].SetRoom(Room{Spare: -1, Urgent: true})
			huge := lateValue("late")
			huge.Size = loans.MaxBytes / 2
			_ = r.hosts[0].Lend(Ref{Channel: r.ch, Slot: 104}, Loan{Value: huge}, initSegment, r.now)
		},
	} {
		r := withGaps(t)
		r.ch.External = true
		spoil(r)
		keep, err := r.hosts[0].Begin(Ref{Channel: r.ch, Slot: 105}, r.now)
		if keep || !errors.Is(err, ErrTooLate) {
			t.Errorf("if %s, the host is told %t, %v", name, keep, err)
		}
		if lost := r.hosts[0].DiskStatus().Late.GivenUp; lost > 0 != (name == "memory is full too") {
			t.Errorf("if %s, %d are counted as lost", name, lost)
		}
	}
}

func TestALateCopyIsMovedLikeAnyOtherAndAskedForAgainOnceUnreadable(t *testing.T) {
	r := withGaps(t)
	a, ref := r.hosts[0], Ref{Channel: r.ch, Track: 0, Slot: 105}
	a.sendLate(105, "late")
	r.feed(r.cluster.Retention + 2*time.Minute)
	a.SetRoom(Room{FileSize: 1 << 20, Files: map[uint32]int64{9: 1 << 20}})
	moves := a.ToMove(r.now)
	if len(moves) != 1 {
		t.Fatalf("to empty its file, it moves %+v", moves)
	}
	a.Moved(moves[0], Location{First: 10, File: 10}, r.now)
	r.feed(time.Second)
	a.mustOpen()
	r.feed(5 * time.Second)
	moved, _ := a.Lookup(ref, lateValue("late").Digest)
	if moved.At.File != 10 || a.uses(9) {
		t.Fatalf("after a restart it is at %+v", moved.At)
	}
	r.hosts = r.hosts[:1] // or the second site would give it back
	a.Corrupt(ref, moved, r.now)
	r.feed(10 * time.Second)
	if a.offerOf(105).Slot != 0 || !a.sendLate(105, "again") {
		t.Error("after a failed read it is still offered, or not wanted again")
	}
}

func TestAnOnlyLateCopyOutlastsAFailedRead(t *testing.T) {
	r := withGaps(t)
	a, ref := r.hosts[0], Ref{Channel: r.ch, Track: 0, Slot: 105}
	a.sendLate(105, "late")
	held, _ := a.Lookup(ref, lateValue("late").Digest)
	a.Corrupt(ref, held, r.now)
	r.feed(3 * time.Second)
	for _, h := range a.ToScrub(r.now) {
		a.Intact(h, r.now)
	}
	r.feed(3 * time.Second)
	r.hosts[0].expectLate(105, "late")
}

func TestATakedownFreesALateCopyAndNoOtherIsTaken(t *testing.T) {
	r := withGaps(t)
	r.hosts[0].sendLate(105, "late")
	r.feed(3 * time.Second)
	r.hosts[0].expectLate(105, "late")
	for _, h := range r.hosts {
		h.Forsake(config.Takedown{Channel: r.ch.Name, From: 105, To: 106}, r.now)
	}
	r.feed(time.Second)
	r.expectNoLateCopy()
	if r.hosts[0].sendLate(105, "another") {
		t.Error("another copy is taken")
	}
}

func TestAnEncoderIsToldWhichOfItsBacklogAreGaps(t *testing.T) {
	r := withGaps(t)
	a := r.hosts[0]
	a.sendLate(103, "late")
	r.feed(time.Second)
	a.sendLate(104, "on one disk")
	a.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{{{From: 100, To: 105}}}}, r.now)
	reply, _ := a.Reply(r.ch)
	if done, gaps := reply.Done[0], reply.Gaps[0]; len(done) != 1 || len(gaps) != 2 || gaps[0] != (wire.Pending{From: 101, To: 103}) || gaps[1].From != 104 {
		t.Errorf("it is done with %v, and is to send %v late", done, gaps)
	}
}

func TestNoLateCopyIsOfferedWhileAnOlderReleaseRuns(t *testing.T) {
	r := newTrio(t)
	r.outdate()
	for _, h := range r.hosts[:2] {
		h.outdated = false
	}
	r.supply(100, 101, 1, r.hosts...)
	r.feed(30 * time.Second)
	a := r.hosts[0]
	a.sendLate(105, "late")
	r.feed(10 * time.Second)
	if !a.holdsLate(105, "late") || len(a.reportLate("north", 1)) > 0 {
		t.Fatal("it should be held, and not offered")
	}
	a.OpenGate(outcome.Recorded)
	r.hosts[2].outdated = false
	r.feed(10 * time.Second)
	r.hosts[0].expectLate(105, "late")
}

// sendBehind is an encoder whose timestamps are behind by a steady lag. It returns the last slot that it sent.
func (h *host) sendBehind(lag time.Duration, content string) (n timeline.Slot) {
	for range 5 {
		h.feed(h.ch.Duration())
		n = h.ch.SlotAt(h.now.Wall.Add(-lag))
		h.sendLate(n, content)
	}
	return n
}

func TestAStoreReportsAnEncoderThatIsOverTheSkewBehind(t *testing.T) {
	r := withGaps(t)
	a, lag := r.hosts[0], r.cluster.MaxSourceSkew+time.Minute
	expectBehind := func(want bool, when string) {
		t.Helper()
		if got := a.Status(r.now).Channels[0].Behind; got != want {
			t.Errorf("%s, Behind is %t", when, got)
		}
	}
	r.feed(lag)
	a.sendBehind(time.Minute, "resent")
	expectBehind(false, "within the skew")
	a.sendBehind(lag, "old")
	expectBehind(true, "beyond the skew")
	r.feed(report.UnfedSegments * r.ch.Duration())
	expectBehind(false, "once it has stopped")

	a.sendBehind(lag, "resent")
	a.complete(r.ch, r.ch.SlotAt(r.now.Wall)-1, 1)
	expectBehind(false, "with live slots beside the old ones")
}
