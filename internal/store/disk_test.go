package store

import (
	"cmp"
	"maps"
	"strings"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
)

const (
	copySize     = 1000
	slotsPerFile = 5
	filledTo     = 150 // with a window of 6, two windows start at 138, and move on a slot every 2 s
)

func archivedTo(below timeline.Slot, id uint64) *wire.Archived {
	return &wire.Archived{Bookmark: outcome.Bookmark{Below: below, PeriodStart: 100}, Archive: id, Verified: span.Range(0, below)}
}

// filled returns a trio with two regions, whose first so many sites have each slot from 100 to filledTo.
func filled(t *testing.T, sites int) *trio {
	r := newTrio(t)
	r.cluster.Regions = append(r.cluster.Regions, config.Region{Name: "south"})
	for n := timeline.Slot(100); n < filledTo; n++ {
		r.deliver(n)
		v, file := outcome.Of([]byte{byte(n)}), uint32(n/slotsPerFile)
		v.Size = copySize
		for _, h := range r.hosts[:sites] {
			r.check(h.Complete(Ref{Channel: r.ch, Track: 0, Slot: n}, Copy{Value: v, At: Location{First: file, File: file, Offset: uint32(n)}}, initSegment, r.now))
		}
	}
	r.run(time.Second)
	return r
}

func (h *host) news() *channel { return h.channels[h.ch.ID()] }

// hearRegion makes a report exact, and gives it the terms of a catalog that has the plan's retentions in force.
func (ch *channel) hearRegion(region string, m *wire.Archived) {
	all := span.Range(0, config.Forever)
	m.Verified, m.Terms = m.Verified.Union(span.Range(0, m.Below)), wire.Terms{Serial: 1}
	for _, r := range ch.s.cluster.Regions {
		m.Terms.Duties = append(m.Terms.Duties, wire.Duty{Region: r.Name, Keeps: upToLasting(r.Archive.Retention), Wanted: all, Owed: all})
	}
	ch.s.followRetentions() // tests edit the plan in place
	ch.hearArchived(&health.Peer{Name: region, Place: region}, m)
}

func upToLasting(retention time.Duration) time.Duration {
	return min(cmp.Or(retention, wire.Lasting), wire.Lasting)
}

func (r *trio) archive(region string, below timeline.Slot, id uint64) {
	for _, h := range r.hosts {
		h.news().hearRegion(region, archivedTo(below, id))
	}
}

// press leaves a host's disk short of so many files, whatever it frees.
func (h *host) press(files int64) {
	room := Room{Spare: -files * slotsPerFile * copySize, FileSize: slotsPerFile * copySize, Files: map[uint32]int64{}, Stuck: true}
	for number := uint32(100 / slotsPerFile); number < filledTo/slotsPerFile; number++ {
		room.Files[number] = room.FileSize
	}
	h.SetRoom(room)
}

func (h *host) holds(n timeline.Slot) bool {
	_, held := h.Lookup(Ref{Channel: h.ch, Track: 0, Slot: n}, outcome.Digest{})
	return held
}

func (r *trio) copiesOf(n timeline.Slot) (copies int) {
	for _, h := range r.hosts {
		if h.holds(n) {
			copies++
		}
	}
	return copies
}

func (r *trio) expectCopies(from, to timeline.Slot, want int) {
	r.tb.Helper()
	for n := from; n < to; n++ {
		if got := r.copiesOf(n); got != want {
			r.tb.Fatalf("slot %d is at %d sites; want %d", n, got, want)
		}
	}
}

func (h *host) givenUp() map[string]int64 {
	counts := h.DiskStatus().GivenUp
	maps.DeleteFunc(counts, func(_ string, n int64) bool { return n == 0 })
	return counts
}

func TestExpiredCopiesGoThoughTheArchivesFirstMarkHasNotExpired(t *testing.T) {
	r := filled(t, 3)
	r.cluster.Retention, r.cluster.ArchiveSpan = 32*time.Second, 5
	r.archive("north", 145, 1)
	r.archive("south", 145, 2)
	r.run(3 * time.Second)
	r.expectLowWatermark(100)
	r.expectCopies(100, 130, 0)
	r.expectCopies(137, filledTo, 3)
}

func TestStoresThatAreAllFullLeaveTwoCopiesOfWhatNoArchiveHolds(t *testing.T) {
	r := filled(t, 3)
	for _, h := range r.hosts {
		h.press(100)
	}
	r.run(5 * time.Second)
	r.expectCopies(100, 138, 2)
	r.expectCopies(144, filledTo, 3)
}

func TestACopyIsHandedToTheThirdSiteBeforeAnArchiveIsReliedOn(t *testing.T) {
	r := filled(t, 2)
	a, c := r.hosts[0], r.hosts[2]
	r.archive("north", 130, 1)
	r.archive("south", 130, 2)
	a.press(2)
	r.run(5 * time.Second)
	if got := a.givenUp(); len(got) != 1 || got["handed_over"] < 2*slotsPerFile || got["handed_over"] > 3*slotsPerFile || a.holds(100) || !c.holds(100) {
		t.Fatalf("it gave up %v", got)
	}
	r.expectCopies(100, filledTo, 2)
}

func TestTheLastStepsComeInOrderAndLeaveEverySegmentInTwoPlaces(t *testing.T) {
	r := filled(t, 2)
	a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
	c.press(100)
	r.archive("north", 145, 1)
	r.archive("south", 110, 2)

	a.press(4)
	r.run(2 * time.Second)
	if got := a.givenUp(); len(got) != 2 || got["two_archives"] != 10 || got["archive_and_store"] < 10 {
		t.Fatalf("it gave up %v", got)
	}
	a.press(100)
	b.press(100)
	r.run(5 * time.Second)
	r.expectCopies(100, 110, 0)
	r.expectCopies(110, 138, 1)
	r.expectCopies(144, filledTo, 2) // though one archive has some of the live window
}

func TestAFullStoreNamesTheRegionThatItWaitsFor(t *testing.T) {
	r := filled(t, 3)
	a := r.hosts[0]
	r.cluster.ArchiveSpan = 5
	r.archive("north", 145, 1)
	r.archive("south", 110, 2)
	if why := a.DiskStatus().Shortage(); why != "" {
		t.Fatalf("with room to spare: %s", why)
	}
	a.press(100)
	if why := a.DiskStatus().Shortage(); !strings.Contains(why, "such as news") || !strings.Contains(why, "get south archiving") {
		t.Fatalf("it says %q", why)
	}
	if r.archive("south", 145, 2); a.DiskStatus().Shortage() != "" {
		t.Fatal("the alarm outlasts its cause")
	}
}

func TestWhatIsInsideRetentionReturnsToTwoSites(t *testing.T) {
	r := filled(t, 2)
	a, c := r.hosts[0], r.hosts[2]
	r.archive("north", 130, 1)
	r.archive("south", 130, 2)
	a.press(100)
	c.press(100)
	r.run(10 * time.Second)
	if r.expectCopies(100, 130, 1); len(a.fetched) > 0 || a.news().LowWatermark.Below != 100 {
		t.Fatalf("without room it fetched %d, and its floor is %d", len(a.fetched), a.news().LowWatermark.Below)
	}
	a.SetRoom(Room{})
	r.run(3 * time.Second)
	r.expectCopies(100, filledTo, 2)
}

func TestFullStoresGoOnWithOneArchiveOnlyOnceTheOtherRegionLeavesTheFile(t *testing.T) {
	r := filled(t, 3)
	r.cluster.Retention = 30 * time.Second
	r.archive("north", 120, 1)
	for _, h := range r.hosts {
		h.press(100)
	}
	r.run(time.Minute)
	r.expectCopies(100, 120, 1)
	r.expectCopies(120, filledTo, 2)
	r.expectLowWatermark(100)

	r.cluster.Regions = r.cluster.Regions[:1]
	r.archive("north", 120, 1)
	r.run(time.Second)
	r.expectCopies(100, 120, 0)
	r.expectLowWatermark(120)
}

func (r *trio) expectLowWatermark(want timeline.Slot) {
	r.tb.Helper()
	for _, h := range r.hosts {
		if lowWatermark := h.news().LowWatermark.Below; lowWatermark != want {
			r.tb.Fatalf("%s has floor %d; want %d", h.name, lowWatermark, want)
		}
	}
}

func TestArchivesAreCountedByID(t *testing.T) {
	type word struct {
		region string
		below  timeline.Slot
		id     uint64
	}
	for name, c := range map[string]struct {
		words        []word
		lowWatermark timeline.Slot
	}{
		"two archives":             {[]word{{"north", 120, 1}, {"south", 110, 2}}, 110},
		"one archive, two regions": {[]word{{"north", 120, 1}, {"south", 120, 1}}, 100},
		"two archives, one region": {[]word{{"north", 120, 1}, {"north", 120, 2}}, 100},
		"wiped":                    {[]word{{"north", 120, 1}, {"south", 120, 2}, {"south", 100, 3}}, 100},
		"gone":                     {[]word{{"north", 120, 1}, {"south", 120, 2}, {"south", 0, 0}}, 100},
		"wiped and refilled":       {[]word{{"north", 120, 1}, {"south", 120, 2}, {"south", 110, 3}}, 110},
		"a region not in the file": {[]word{{"north", 120, 1}, {"east", 120, 2}}, 100},
	} {
		r := filled(t, 3)
		r.cluster.Retention = time.Second
		for _, w := range c.words {
			r.archive(w.region, w.below, w.id)
		}
		if r.run(time.Second); r.hosts[0].news().LowWatermark.Below != c.lowWatermark {
			t.Errorf("%s: the floor is %d; want %d", name, r.hosts[0].news().LowWatermark.Below, c.lowWatermark)
		}
	}
}

func TestAnArchiveIsVoidOnEveryChannelAndAfterARestart(t *testing.T) {
	r := filled(t, 3)
	a := r.hosts[0]
	r.archive("north", 120, 1)
	r.archive("south", 120, 2)
	r.run(time.Second)
	if a.mustOpen(); a.news().retention.ArchivedBelow() != 100 {
		t.Fatal("it believes what it heard before it was down")
	}
	r.archive("north", 120, 1)
	r.archive("south", 120, 2)
	if a.channel(99).hearRegion("south", archivedTo(0, 3)); a.news().retention.ArchivedBelow() != 100 {
		t.Fatal("news on another channel left the old archive counted")
	}
}

func TestAnUnreadableCopyStaysUntilItIsReadOrReplaced(t *testing.T) {
	for _, ending := range []string{"read", "replaced"} {
		r := filled(t, 2)
		a, ref := r.hosts[0], Ref{Channel: r.ch, Track: 0, Slot: 100}
		a.stalled = true
		for ref.Slot = 100; ref.Slot < 100+slotsPerFile; ref.Slot++ {
			c, _ := a.Lookup(ref, outcome.Digest{})
			a.Corrupt(ref, c, r.now)
		}
		r.run(time.Second)
		a.stalled = ending == "read"
		a.mustOpen()
		if a.holds(100) || !a.uses(100/slotsPerFile) || a.DiskStatus().Suspects != slotsPerFile {
			t.Fatalf("after a restart: %+v", a.DiskStatus())
		}
		for range 5 {
			r.run(time.Second)
			for _, held := range a.ToScrub(r.now) {
				if held.Suspect && ending == "read" {
					a.Intact(held, r.now)
				}
			}
		}
		if kept := a.uses(100 / slotsPerFile); !a.holds(100) || a.DiskStatus().Suspects > 0 || kept != (ending == "read") {
			t.Fatalf("%s: file kept %v, %+v", ending, kept, a.DiskStatus())
		}
	}
}

func TestAFewCopiesAreMovedOutOfAFileThatIsOtherwiseUnused(t *testing.T) {
	r := filled(t, 3)
	a, first := r.hosts[0], uint32(100/slotsPerFile)
	const shared = 100 * slotsPerFile * copySize // the rest was other channels'
	a.SetRoom(Room{Spare: 1, Files: map[uint32]int64{first: shared}})
	if batch := a.ToMove(r.now); len(batch) > 0 {
		t.Fatal("it moves young copies with room to spare")
	}
	a.SetRoom(Room{Spare: -1, Files: map[uint32]int64{first: shared}})
	for _, held := range a.ToMove(r.now) {
		a.Moved(held, Location{First: 99, File: 99, Offset: uint32(held.Slot)}, r.now)
	}
	if !a.uses(first) {
		t.Fatal("the file is free before the moves are recorded")
	}
	r.run(time.Second)
	a.mustOpen()
	if r.expectCopies(100, filledTo, 3); a.uses(first) || len(a.book.Media.Slots(99)) != slotsPerFile {
		t.Fatalf("the old file is in use: %v; the new one has %d copies", a.uses(first), len(a.book.Media.Slots(99)))
	}
}

func TestADepartureDoesNotRelyOnAnArchiveThatWasWipedMeanwhile(t *testing.T) {
	r := filled(t, 2)
	a, b := r.hosts[0], r.hosts[1]
	r.hosts = r.hosts[:2]
	r.run(5 * time.Second)
	r.archive("north", 130, 1)
	b.losing = true
	a.press(1)
	r.run(100 * time.Millisecond)
	if a.DiskStatus().GivingUp != "archive_and_store" {
		t.Fatal("it has not asked b to keep its copies")
	}
	r.archive("north", 0, 0)
	b.losing = false
	r.run(5 * time.Second)
	r.expectCopies(100, filledTo, 2)
}

func (h *host) uses(file uint32) bool { return len(h.book.Media.Slots(file)) > 0 }

func TestAnArchiveThatIsRestoredCountsOnlyForWhatItHas(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		r := filled(t, 3)
		a := r.hosts[0]
		say := func(packager string, below timeline.Slot) {
			a.news().hearArchived(&health.Peer{Name: packager, Place: "north"}, archivedTo(below, 1))
		}
		expect := func(when string, want timeline.Slot) {
			if r.archive("south", 140, 2); a.news().retention.Archives.RecordedBelow() != want {
				t.Errorf("%s (the store restarted: %t): two archives count below %d; want %d", when, restarts, a.news().retention.Archives.RecordedBelow(), want)
			}
		}
		say("second", 120)
		say("first", 130)
		say("second", 120)
		expect("one home trails the other", 130)
		if r.run(time.Second); restarts {
			a.mustOpen()
		}
		say("first", 110)
		expect("the archive was put back", 110)
	}
}

// followRetentions is for tests that edit the plan in place.
func (s *Store) followRetentions() {
	for _, ch := range s.channelList {
		ch.retention.Follow(ch.misfit)
	}
}

// A drill's judge goes by this count before it lets an archive stand in for the store.
func TestAStoreStillSaysAfterARestartThatItLeftCopiesToTheArchives(t *testing.T) {
	r := filled(t, 2)
	a := r.hosts[0]
	r.hosts[2].press(100)
	r.archive("north", 145, 1)
	r.archive("south", 110, 2)
	a.press(4)
	r.run(2 * time.Second)
	if a.givenUp()["two_archives"] == 0 {
		t.Fatalf("it gave up %v", a.givenUp())
	}
	if a.mustOpen(); a.givenUp()["two_archives"] == 0 {
		t.Error("it has forgotten them")
	}
}
