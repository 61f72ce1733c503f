package status

// This file says whether the encoders that would be left without a site make up for its own. Beside a tiebreaker there is only
// one, so every flaw of its input would go on air.

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/supply"
)

const (
	// wholeFor is how many segments must have been sound since the last flaw, or since a lone encoder's store started.
	wholeFor = 5
	// stopLasts is how far ahead a planned distrust counts.
	stopLasts = time.Hour
)

type slotSet = span.Set[timeline.Slot]

// weighCover sets uncovered for each site that delivers.
func (all *standings) weighCover(ch *config.Channel, records [outcome.Sites]supply.Record) {
	isSound := func(r supply.Record) bool { return r.Since == 0 && len(r.Flawed) == 0 }
	if len(ch.Distrust) == 0 && !slices.ContainsFunc(records[:], func(r supply.Record) bool { return !isSound(r) }) {
		return
	}
	for site := range outcome.Site(outcome.Sites) {
		if all[site].fed && !all[site].tiebreaker {
			all[site].uncovered = all.uncoveredWithout(site, ch, records)
		}
	}
}

func (all *standings) uncoveredWithout(site outcome.Site, ch *config.Channel, records [outcome.Sites]supply.Record) string {
	i, j := site.Others()
	left := slices.DeleteFunc([]outcome.Site{i, j}, func(other outcome.Site) bool { return all[other].tiebreaker })
	// onlyOwn returns the slots that every other encoder lacks, and the site's does not.
	onlyOwn := func(lacks func(outcome.Site) slotSet) slotSet {
		slots := span.Range(ch.First, ch.End).Minus(lacks(site))
		for _, other := range left {
			slots = slots.Intersect(lacks(other))
		}
		return slots
	}
	flawed := onlyOwn(func(s outcome.Site) slotSet { return records[s].Flawed })
	unseen := onlyOwn(func(s outcome.Site) slotSet { return span.Range(0, records[s].Since) })
	distrusted := onlyOwn(func(s outcome.Site) slotSet { return distrustOf(ch, s) })

	now, store := all[site].now, all[left[0]].store
	lately := now - ch.Slots(wholeFor)
	switch {
	case flawed.Overlaps(lately, now+1), isRepeated(flawed):
		return fmt.Sprintf("would have gaps or worse pictures: %s has lately had no good copy of some segments", store)
	case len(left) == 1 && unseen.Overlaps(lately, now+1):
		return fmt.Sprintf("would rest on one input, of which %s has yet to see %d segments", store, wholeFor)
	case distrusted.Overlaps(now, ch.SlotAt(ch.Start(now).Add(stopLasts))):
		return "would have gaps: no other site's encoder is trusted throughout the next hour"
	}
	return ""
}

// isRepeated tells an input that keeps failing from one interruption, such as a restart.
func isRepeated(flawed slotSet) bool {
	runs := 0
	for range flawed.Ranges() {
		runs++
	}
	return runs > 1
}

func distrustOf(ch *config.Channel, site outcome.Site) (slots slotSet) {
	for _, d := range ch.Distrust {
		if d.Site == site {
			slots = slots.Union(span.Range(d.From, d.To))
		}
	}
	return slots
}
