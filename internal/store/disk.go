package store

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/retention"
	"lockstep/internal/store/space"
)

// Room is how full the disk is.
type Room = space.Room

// keeping is the state of all this.
type keeping struct {
	releasedAt time.Duration // when the host was last told which media files are needed
	refusedAt  time.Duration // when the disk last refused uploads; 0 if it has not
	archives   retention.Archives
	shedding   shedding
	refillDue  bool // some copies that it should hold are neither held nor queued for repair

	salvaged map[uint64]uint64 // each channel's fingerprint, as the damaged files last gave it
}

func newKeeping() keeping {
	return keeping{
		salvaged: map[uint64]uint64{},
	}
}

// DiskStatus says what the disk's troubles have cost.
type DiskStatus struct {
	Suspects int    `json:"suspects,omitempty"`  // copies that could not be read, and are not replaced yet
	Damaged  bool   `json:"damaged,omitempty"`   // the votes log was, or is missing or old, and older media is kept until all is repaired
	GivingUp string `json:"giving_up,omitempty"` // which copies it is giving up for room
	// Missing names the stores out of reach with which this one decided slots that are not archived yet.
	Missing []string `json:"missing,omitempty"`
	// While the disk is under pressure, Unarchived names the channels whose older slots it must keep for want of
	// archives, and LateRegions the regions that have not recorded them.
	Unarchived  []string `json:"unarchived,omitempty"`
	LateRegions []string `json:"late_regions,omitempty"`
	Moved       int64    `json:"moved"` // copies moved out of files that were mostly unused
	// Late is the late copies of gaps that the archives do not have yet.
	Late LateCounts `json:"late,omitzero"`
	// GivenUp counts the copies given up since the start, by where else they were.
	GivenUp map[string]int64 `json:"given_up,omitempty"`
}

// SetRoom says how full the disk is. The host calls it before each Tick.
func (s *Store) SetRoom(room Room) {
	if s.book.Room = room; room.Refusing {
		s.disk.refusedAt = s.clock.Now.Mono
	}
	s.boundDamage()
}

func (s *Store) roomy() bool { return s.book.Room.Ample(0) }

// roomIsSpokenFor reports whether the repairs under way may use up the room that makes the disk roomy.
func (s *Store) roomIsSpokenFor() bool {
	var coming int64
	for _, flow := range s.fetches.flows[policy.RepairFetch] {
		coming += flow.bytes
	}
	return !s.book.Room.Ample(coming)
}

func (s *Store) tickDisk() {
	if s.self.Started() {
		s.shed()
	}
	if s.disk.refillDue && s.roomy() {
		s.disk.refillDue = false
		s.eachTrack((*track).takeStock)
	}
	s.endDamage()
	s.releaseFiles()
}

// DiskStatus describes the store's side of its disk.
func (s *Store) DiskStatus() DiskStatus {
	d := &s.disk
	status := DiskStatus{
		Missing: s.missingPartners(), Damaged: s.Damaged(), GivingUp: d.shedding.step.String(),
		Moved: d.shedding.moved, GivenUp: map[string]int64{}, Late: s.book.LateCopies.Counts(),
	}
	for _, c := range s.book.Suspects.All() {
		if !c.Stray() {
			status.Suspects++
		}
	}
	for step := atTwoSites; step < steps; step++ {
		status.GivenUp[step.String()] = d.shedding.givenUp[step]
	}
	for _, ch := range s.channelList {
		if ch.Cfg == nil || s.book.Room.Spare >= 0 || !ch.IsMember() {
			continue
		}
		// A region is late once it lacks a span that another has followed.
		due := ch.Top() - 2*ch.Cfg.Slots(s.cluster.ArchiveSpan)
		if ch.archivedBelow() < due {
			status.Unarchived = append(status.Unarchived, ch.Cfg.Name)
			status.LateRegions = append(status.LateRegions, ch.archives.RegionsBehind(due)...)
		}
	}
	slices.Sort(status.LateRegions)
	status.LateRegions = slices.Compact(status.LateRegions)
	return status
}

// Shortage says why a disk under pressure cannot free its older media, and what ends that. It is empty if the archives keep up.
func (d DiskStatus) Shortage() string {
	if len(d.Unarchived) == 0 {
		return ""
	}
	cause := "see that no two regions share an archive"
	if len(d.LateRegions) > 0 {
		cause = "get " + strings.Join(d.LateRegions, " and ") + " archiving, or take a lost region out of the cluster file"
	}
	return fmt.Sprintf("it keeps older media of %d channels, such as %s, that too few archives hold; %s", len(d.Unarchived), d.Unarchived[0], cause)
}

func (ch *channel) hearOfDisk(p *health.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.Leaving:
		if t := ch.track(m.Track); t != nil {
			t.hearLeaving(p, m)
		}
	case *wire.Staying:
		if t := ch.track(m.Track); t != nil {
			t.hearStaying(p, m)
		}
	case *wire.Archived:
		if !ch.IsMember() {
			ch.archives.HearRelayed(m.Below, ch.Clock.Now.Mono)
		}
	}
}
