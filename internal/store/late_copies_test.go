package store

import (
	"errors"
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
	return h.LateCopies(h.ch, region, wire.LateReport{Archive: archive, Fingerprint: h.ch.Fingerprint(), Has: has}, h.now)
}

// expectLate checks that the slot is still a gap, and that each store holds that copy of it and offers it to the archives.
func (r *trio) expectLate(n timeline.Slot, content string) wire.LateCopy {
	r.tb.Helper()
	want := wire.LateCopy{Slot: n, Value: lateValue(content)}
	for _, h := range r.hosts {
		due := h.LateCopies(h.ch, "north", wire.LateReport{Archive: 99, Fingerprint: h.ch.Fingerprint(), After: &wire.LateCopy{Slot: n - 1}}, r.now)
		if len(due) == 0 || due[0] != want || !h.holdsLate(n, content) || h.holds(n) {
			r.tb.Fatalf("%s offers %+v; it holds %q of slot %d: %t, and serves it as decided: %t", h.name, due, content, n, h.holdsLate(n, content), h.holds(n))
		}
	}
	if state := r.stateOf(n); state != "gap" {
		r.tb.Fatalf("slot %d is %s", n, state)
	}
	return want
}

func (r *trio) expectNoLateCopy() {
	r.tb.Helper()
	for _, h := range r.hosts {
		if counts := h.DiskStatus().Late; counts != (LateCounts{}) || h.uses(9) || h.uses(3) {
			r.tb.Fatalf("%s has %+v; it uses their files: %t, %t", h.name, counts, h.uses(9), h.uses(3))
		}
	}
}

func TestOfThreeLateCopiesTheFirstSitesIsKeptUntilTwoArchivesHaveIt(t *testing.T) {
	r := withGaps(t)
	for _, h := range r.hosts {
		h.sendLate(105, "from "+h.name)
	}
	r.feed(time.Second)
	chosen, a := r.expectLate(105, "from a"), r.hosts[0]
	other := wire.LateCopy{Slot: 105, Value: lateValue("from b")}

	a.reportLate("north", 1, chosen)
	a.reportLate("south", 1, chosen) // the same archive
	a.reportLate("south", 2, other)
	a.reportLate("north", 3) // it has been wiped
	a.reportLate("south", 2, chosen)
	r.feed(r.cluster.Retention + r.cluster.WaitForSite + time.Minute)
	r.restartAllAfter(time.Second)
	r.feed(10 * time.Second)
	r.expectLate(105, "from a")

	a.reportLate("south", 2, chosen)
	a.reportLate("north", 3, chosen)
	r.feed(time.Second)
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

func TestAnArchiveWithAShortRetentionDoesNotStandInForTheStores(t *testing.T) {
	r := withGaps(t)
	a := r.hosts[0]
	a.sendLate(105, "late")
	r.feed(time.Second)
	chosen := r.expectLate(105, "late")
	a.reportLate("north", 1, chosen)
	a.LateChannels("south", 2)
	a.LateCopies(r.ch, "south", wire.LateReport{Archive: 2, Fingerprint: r.ch.Fingerprint(), Keeps: time.Hour, Has: []wire.LateCopy{chosen}}, r.now)
	r.feed(time.Second)
	r.expectLate(105, "late")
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
	r.expectLate(101, "only c's")
}

func TestAFlawedLateCopyRanksLast(t *testing.T) {
	r := withGaps(t)
	r.hosts[0].NoteFlaws(Ref{Channel: r.ch, Track: 0, Slot: 105}, outcome.UnprovenJoin)
	r.hosts[0].sendLate(105, "flawed")
	r.feed(2 * time.Second)
	r.hosts[2].sendLate(105, "good")
	r.feed(5 * time.Second)
	r.expectLate(105, "good")
}

func TestADistrustedSitesLateCopyIsNotChosen(t *testing.T) {
	r := withGaps(t)
	r.hosts[0].sendLate(105, "bad") // it has missed the file
	ch, cluster := *r.ch, *r.cluster
	ch.Distrust = []config.Distrust{{Site: 0, From: 100, To: config.Forever}}
	cluster.Channels = []*config.Channel{&ch}
	for _, h := range r.hosts[1:] {
		h.Reconfigure(&cluster, r.now)
	}
	r.feed(10 * time.Second)
	if due := r.hosts[0].reportLate("north", 1); len(due) > 0 {
		t.Fatalf("it is chosen: %+v", due)
	}
	r.hosts[2].sendLate(105, "good")
	r.feed(15 * time.Second)
	r.expectLate(105, "good")
}

func TestALateCopyThatFindsNoSecondSiteIsArchivedInTheEnd(t *testing.T) {
	r := withGaps(t)
	a := r.hosts[0]
	r.hosts = r.hosts[:1]
	a.sendLate(105, "late")
	r.feed(r.cluster.Retention - time.Minute)
	if !a.holdsLate(105, "late") || len(a.reportLate("north", 1)) > 0 {
		t.Fatal("it should be held, and not chosen")
	}
	r.feed(r.cluster.WaitForSite + 2*time.Minute)
	r.archiveUnvoted(105, "late")
}

// archiveUnvoted checks that each store offers that copy with no vote, and frees it once two archives have one.
func (r *trio) archiveUnvoted(n timeline.Slot, content string) {
	r.tb.Helper()
	want := wire.LateCopy{Slot: n, Value: lateValue(content), Unvoted: true}
	for _, h := range r.hosts {
		if due := h.reportLate("north", 1); len(due) != 1 || due[0] != want {
			r.tb.Fatalf("%s offers %+v", h.name, due)
		}
	}
	r.hosts[0].reportLate("north", 1, want)
	r.hosts[0].reportLate("south", 2, want)
	r.feed(2 * time.Second)
	for _, h := range r.hosts {
		if h.holdsLate(n, content) || h.uses(9) {
			r.tb.Errorf("%s keeps its copy", h.name)
		}
	}
}

func TestALateCopyOutlastsTheOtherTwoDisks(t *testing.T) {
	r := withGaps(t)
	a := r.hosts[0]
	for _, h := range r.hosts[1:] {
		h.loseDisk()
	}
	a.sendLate(105, "late")
	r.feed(5 * time.Second)
	for _, h := range r.hosts[1:] {
		h.Recover(r.now)
	}
	r.feed(40 * time.Second)
	r.archiveUnvoted(105, "late")
}

// Sites a and b choose a copy, archive it and forget it. Site c has another, and was away all the while.
func TestASlotThatIsForgottenIsNotDecidedAgain(t *testing.T) {
	r := withGaps(t)
	all := r.hosts
	r.hosts = all[:2]
	all[2].sendLate(105, "second")
	r.cutLinks([2]string{"a", "c"}, [2]string{"b", "c"})
	all[2].Flush(r.now)
	all[0].sendLate(105, "first")
	r.feed(2 * time.Second)
	chosen := r.expectLate(105, "first")
	all[0].reportLate("north", 1, chosen)
	all[0].reportLate("south", 2, chosen)
	r.feed(r.cluster.Retention + time.Minute)
	r.hosts, r.cut = all, nil
	r.restartAllAfter(time.Second)
	r.feed(time.Minute)
	if !all[2].holdsLate(105, "second") {
		t.Fatal("site c has lost its copy")
	}
	r.archiveUnvoted(105, "second") // so the archives keep the first
}

func TestADiskThatIsOnlyUnderPressureTakesLateCopies(t *testing.T) {
	r := withGaps(t)
	for _, h := range r.hosts {
		h.SetRoom(Room{Spare: -1, Fullness: wire.Pressed})
	}
	r.hosts[0].sendLate(105, "late")
	r.feed(3 * time.Second)
	r.expectLate(105, "late")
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
		if a.holdsLate(105, "late") {
			t.Error("only the stores with room should have it")
		}
		r.hosts = r.hosts[1:]
		r.expectLate(105, "late")
	}
}

func TestALateCopyThatNoDiskTakesWaitsForRoomBeyondTheRetention(t *testing.T) {
	r := withGaps(t)
	r.cluster.Retention, r.cluster.WaitForSite = time.Minute, time.Minute
	for _, h := range r.hosts {
		h.SetRoom(Room{Spare: -1, Urgent: true})
	}
	r.hosts[0].sendToFullStore(105, "late")
	r.feed(5 * time.Minute)
	for _, h := range r.hosts {
		h.SetRoom(Room{Spare: 1 << 40})
	}
	r.feed(2 * time.Minute)
	if due := r.hosts[0].reportLate("north", 1); len(due) != 1 || !r.hosts[0].holdsLate(105, "late") {
		t.Errorf("the archives are offered %+v", due)
	}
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
		"its channel's end is past the retention": func(r *trio) { r.cluster.Retention, r.ch.End = 10*time.Second, 106 },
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

func TestALateCopyIsMovedAndFetchedAgainLikeAnyOther(t *testing.T) {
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
	a.Corrupt(ref, moved, r.now)
	r.feed(10 * time.Second)
	a.ToScrub(r.now)
	r.feed(time.Second)
	if again, held := a.Lookup(ref, moved.Digest); !held || again.At.File != 3 || a.uses(10) {
		t.Errorf("after a failed read it is at %+v", again.At)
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
	r.expectLate(105, "late")
}

func TestATakedownFreesLateCopiesAtEverySite(t *testing.T) {
	r := withGaps(t)
	r.hosts[1].sendLate(105, "late")
	r.feed(3 * time.Second)
	r.expectLate(105, "late")
	r.hosts[2].Forsake(config.Takedown{Channel: r.ch.Name, From: 105, To: 106}, r.now)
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
	a.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{{{From: 100, To: 105}}}}, r.now)
	reply, _ := a.Reply(r.ch)
	if done, gaps := reply.Done[0], reply.Gaps[0]; len(done) != 1 || len(gaps) != 2 || gaps[0] != (wire.Pending{From: 101, To: 103}) || gaps[1].From != 104 {
		t.Errorf("it is done with %v, and is to send %v late", done, gaps)
	}
}

func TestNoLateCopyIsChosenWhileAnOlderReleaseRuns(t *testing.T) {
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
		t.Fatal("it should be held, and not chosen")
	}
	a.OpenGate(outcome.Presented)
	r.hosts[2].outdated = false
	r.feed(10 * time.Second)
	r.expectLate(105, "late")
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
