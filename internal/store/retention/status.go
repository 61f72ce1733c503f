package retention

import (
	"fmt"
	"slices"
	"strings"
)

// Status says what pressure on the disk has cost.
type Status struct {
	GivingUp string `json:"giving_up,omitempty"` // which copies it is giving up for room
	// While the disk is under pressure, Unarchived names the channels whose older slots it must keep for want of
	// archives, and LateRegions the regions that have not recorded them.
	Unarchived  []string `json:"unarchived,omitempty"`
	LateRegions []string `json:"late_regions,omitempty"`
	Moved       int64    `json:"moved"` // copies moved out of files that were mostly unused
	// Blocked says that the disk is under pressure, and some channel's live slots lie beyond an overdue, undecided span.
	Blocked bool `json:"held_up,omitempty"`
	// GivenUp counts the copies given up, by where else they were. The counts of those left to archives outlast a restart.
	GivenUp map[string]int64 `json:"given_up,omitempty"`
}

// Status describes the disk.
func (d *Disk) Status() Status {
	status := Status{GivingUp: d.shedding.step.String(), Moved: d.shedding.moved, GivenUp: map[string]int64{}}
	for step := atTwoSites; step < steps; step++ {
		status.GivenUp[step.String()] = d.shedding.givenUp[step]
	}
	for _, of := range d.book.Channels() {
		ch := d.channels[of.ID]
		if ch.Cfg == nil || ch.Room.Spare >= 0 || !ch.IsMember() {
			continue
		}
		status.Blocked = status.Blocked || ch.Slot() < ch.Cfg.End && ch.IsBlocked(ch.Slot())
		// A region is late once it lacks a span that another has followed.
		due := ch.Top() - 2*ch.Cfg.Slots(ch.Cluster.ArchiveSpan)
		if ch.ArchivedBelow() < due {
			status.Unarchived = append(status.Unarchived, ch.Cfg.Name)
			status.LateRegions = append(status.LateRegions, ch.Archives.regionsBehind(due)...)
		}
	}
	slices.Sort(status.LateRegions)
	status.LateRegions = slices.Compact(status.LateRegions)
	return status
}

// Shortage says why a disk under pressure cannot free its older media, and what ends that. It is empty if the archives keep up.
func (s Status) Shortage() string {
	if len(s.Unarchived) == 0 {
		return ""
	}
	cause := "see that no two regions share an archive"
	if len(s.LateRegions) > 0 {
		cause = "get " + strings.Join(s.LateRegions, " and ") + " archiving, or take a lost region out of the cluster file"
	}
	return fmt.Sprintf("it keeps older media of %d channels, such as %s, that too few archives hold; %s", len(s.Unarchived), s.Unarchived[0], cause)
}
