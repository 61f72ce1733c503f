package scrub

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/retention"
	"lockstep/internal/store/slots/slotstest"
)

const first = slotstest.First

func newScrubber(t *testing.T) (*slotstest.Rig, *Scrubber) {
	r := slotstest.New(t)
	disk := retention.NewDisk(r.Book)
	disk.Add(r.Channel)
	return r, New(r.Book, disk)
}

func nextSlots(s *Scrubber) (all []timeline.Slot) {
	for _, h := range s.Next(0) {
		all = append(all, h.Slot)
	}
	return all
}

func TestSuspectsAreReadFirstAndThenTheCopiesThatAreAtOnlyTwoSites(t *testing.T) {
	r, s := newScrubber(t)
	r.Decide(first, slotstest.Copy("everywhere", 1), 0b111)
	r.Decide(first+1, slotstest.Copy("scarce", 1), 0b011)
	r.Track.Suspect(first+2, slotstest.Copy("bad", 1))
	if got := nextSlots(s); !slices.Equal(got, []timeline.Slot{first + 2, first + 1, first}) {
		t.Errorf("it reads %v", got)
	}
}

func TestAnAlarmStartsTheNextPassAtOnce(t *testing.T) {
	r, s := newScrubber(t)
	r.Decide(first, slotstest.Copy("media", 1), 0b111)
	s.Next(0)
	calm := nextSlots(s)
	s.Alarm()
	if alarmed := nextSlots(s); len(calm) != 0 || len(alarmed) != 1 {
		t.Errorf("it reads %v, and after the alarm %v", calm, alarmed)
	}
}

func TestOnlyCopiesInTheFilesFromBeforeTheDamageAreSalvaged(t *testing.T) {
	r, s := newScrubber(t)
	s.BeginDamage()
	r.Room.Files = map[uint32]int64{1: 100}
	s.BoundDamage()
	r.Room.Files[9] = 100
	old := slotstest.New(t)
	old.Decide(first, slotstest.Copy("old", 1), 0b011)
	old.Decide(first+1, slotstest.Copy("in a newer file", 9), 0b011)
	s.Salvage(old.Book)
	if found := r.Suspects.All(); len(found) != 1 || found[0].Slot != first || len(r.Track.Ledger()) > 0 {
		t.Errorf("it suspects %+v, and believes %d outcomes", found, len(r.Track.Ledger()))
	}
}

func TestAStoreWithABacklogReadsOnlySuspectsUnlessItIsAlarmed(t *testing.T) {
	r, s := newScrubber(t)
	r.Decide(first, slotstest.Copy("scarce", 1), 0b011)
	r.Track.Suspect(first+1, slotstest.Copy("bad", 1))
	r.Clock.Saturated = true
	r.Run(time.Second)
	busy := nextSlots(s)
	s.Alarm()
	if alarmed := nextSlots(s); !slices.Equal(busy, []timeline.Slot{first + 1}) || !slices.Contains(alarmed, first) {
		t.Errorf("it reads %v, and after the alarm %v", busy, alarmed)
	}
}
