// Package reconcile compares what the catalog says of a channel with what is there. It has two pure functions, which
// between them make every decision about a recording:
//
//	Compare   what an archive is to record, copy, erase, delete and report
//	Explain   what a viewer is told of a span that no archive has given
//
// Their cost depends on the number of ranges in their sets, and not on the age of the channel.
package reconcile

import (
	"iter"

	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Listing is what is known of one archive's objects of one channel. Each of the first four sets lies within the one before.
type Listing struct {
	Listed  Slots // that have been looked for
	Present Slots // that have any object
	Whole   Slots // that have all their objects, by name
	Checked Slots // whose objects have been written or read since the archive was last found to be the same

	Erased  Slots // that have been seen to hold no byte of any of the takedowns
	Nowhere Slots // that are not whole, and that every store and region has said that it lacks
	// HandedOn has just been seen in every other region that wants it.
	HandedOn Slots
}

// Situation is all that Compare goes by.
type Situation struct {
	Grid
	Terms   catalog.Terms
	Region  string
	Archive uint64
	Listing

	Decided   timeline.Slot // every slot below this has its outcome
	Stored    Slots         // that a store may have a copy of, whatever its low watermark
	Takedowns config.Takedowns
}

// Plan is what an archive is to do and say about one channel.
type Plan struct {
	List   Slots // nothing is known of these
	Record Slots // the stores wait for these: write them, or check what is there
	Copy   Slots // only other regions can have these
	Erase  Slots
	Delete Slots // but only by terms that the log has just confirmed
	// HandOn is past this region's retention, and stays until every region that keeps it longer is seen to have it. Stores free
	// a span on the word of two regions, so this may be the only place from which one that was away can still get it.
	HandOn Slots

	Report Report // to the stores
	Lost   Slots  // owed, and nowhere to be had

	// Awaited is what the stores' low watermark may not pass on this archive's word, with all that is yet to be decided.
	Awaited Slots
	// Reached is the time up to which the archive has all that it owes and can get. It is Never for an ended channel that lacks nothing.
	Reached catalog.Time
	// CaughtUp says that it has all that it wants and another region owes, as far as that can be had.
	CaughtUp bool
}

// Compare returns the plan. A region that the catalog does not have is given nothing to do.
func Compare(s Situation) Plan {
	plan := Plan{Report: Report{Region: s.Region, Archive: s.Archive, Terms: s.Terms}}
	duty, known := s.Terms.Of(s.Region)
	if !known || duty.Left {
		return plan
	}
	// What any archive once had was decided, so a packager that hears no store still knows what it lacks.
	decided := s.Below(max(s.Decided, s.slotFrom(reached(s.Terms.Duties...))))
	wanted, owed := s.Touching(duty.Wanted), s.Touching(duty.Owed)
	due := wanted.Intersect(decided)
	if s.Channel.Deleted {
		due, owed = nil, nil
	}
	var stored Slots
	for from, to := range s.Stored.Ranges() {
		stored = stored.Union(s.Over(from, to))
	}

	plan.Record = due.Intersect(stored).Minus(s.Checked)
	plan.List = decided.Minus(s.Listed).Minus(plan.Record)
	plan.Copy = due.Minus(stored).Intersect(s.Listed).Minus(s.Whole)
	for _, takedown := range s.Takedowns.Of(s.Channel.Name) {
		plan.Erase = plan.Erase.Union(s.Over(takedown.Slots(s.Channel)))
	}
	plan.Erase = plan.Erase.Intersect(s.Present).Minus(s.Erased)
	archive, claimed := duty.Archive(s.Archive)
	if claimed && duty.MayDelete {
		surplus := s.Present.Minus(wanted)
		for _, theirs := range s.WantedElsewhere(s.Terms, s.Region) {
			plan.HandOn = plan.HandOn.Union(surplus.Intersect(theirs).Minus(s.HandedOn))
		}
		plan.Delete = surplus.Minus(plan.HandOn)
	}
	plan.Report.Held = s.Checked.Intersect(stored)
	plan.Awaited = wanted.Minus(s.Checked).Minus(s.Nowhere.Minus(owed)).Union(Range(s.Decided, s.Channel.End))
	plan.Lost = s.Nowhere.Intersect(owed)

	settled := s.Whole.Union(s.Nowhere)
	plan.Reached = catalog.Never
	hadOnce := s.Below(s.slotFrom(archive.Reached)).Minus(s.Listed) // so that the reach does not wait for a long listing after each start
	awaited := owed.Minus(settled).Minus(hadOnce).Union(Range(s.Channel.First, s.Channel.End).Minus(decided))
	if len(awaited) > 0 {
		plan.Reached = catalog.StartOf(s.Channel, awaited[0])
	}
	plan.CaughtUp = due.Minus(owed).Intersect(s.owedElsewhere()).Within(settled)
	return plan
}

// WantedElsewhere yields what each other region would copy from one region. None copies a channel that is deleted.
func (g Grid) WantedElsewhere(terms catalog.Terms, region string) iter.Seq2[string, Slots] {
	return func(yield func(string, Slots) bool) {
		for _, duty := range terms.Duties {
			copies := duty.Region != region && !duty.Left && !g.Channel.Deleted
			if copies && !yield(duty.Region, g.Touching(duty.Wanted)) {
				return
			}
		}
	}
}

func (s Situation) owedElsewhere() Slots {
	var owed catalog.Set
	for _, duty := range s.Terms.Duties {
		if duty.Region != s.Region && !duty.Left {
			owed = owed.Union(duty.Owed)
		}
	}
	return s.Touching(owed)
}

// reached returns the furthest that any archive of some regions is known to have come.
func reached(duties ...catalog.Duty) (furthest catalog.Time) {
	for _, duty := range duties {
		for _, archive := range duty.Archives {
			furthest = max(furthest, archive.Reached)
		}
	}
	return furthest
}
