package presentation

import (
	"maps"
	"slices"

	"lockstep/internal/plan/config"
)

// BlackoutReport is one voter's word on the blackouts of a channel that have begun. See package store/blackouts.
type BlackoutReport struct {
	Channel  string                 `json:"channel"`
	VoterSet uint64                 `json:"voter_set"`
	Edition  uint64                 `json:"edition"` // of the plan whose blackouts the voter goes by
	Starts   []config.BlackoutStart `json:"starts"`
}

// AgreedStarts returns the starts that two members of one voter set have reported, given each store's reports.
// Every slot needs the vote of one of the two, so the blackout holds from the later of the slots that they name.
// Their word is only as new as the older of their editions.
func AgreedStarts(byStore map[string][]BlackoutReport) (agreed []BlackoutReport) {
	type voters struct {
		channel  string
		voterSet uint64
	}
	heard := map[voters][]BlackoutReport{}
	for _, store := range slices.Sorted(maps.Keys(byStore)) {
		for _, report := range byStore[store] {
			of := voters{report.Channel, report.VoterSet}
			for _, other := range heard[of] {
				both := report
				both.Edition, both.Starts = min(report.Edition, other.Edition), seconded(report.Starts, other.Starts)
				if len(both.Starts) > 0 {
					agreed = append(agreed, both)
				}
			}
			heard[of] = append(heard[of], report)
		}
	}
	return agreed
}

func seconded(starts, others []config.BlackoutStart) (both []config.BlackoutStart) {
	for _, start := range starts {
		i := slices.IndexFunc(others, func(other config.BlackoutStart) bool { return other.Equal(start.Blackout) })
		if i >= 0 {
			start.First = max(start.First, others[i].First)
			both = append(both, start)
		}
	}
	return both
}
