package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Step is how long after a slot's end it passed one step at one place, by that place's clock.
type Step struct {
	Place string        `json:"place"`
	After time.Duration `json:"after_ns"`
}

// Timing is a slot's way from the encoders to the manifests, on its slowest track. Each list is
// earliest first, and lacks the places that do not know.
type Timing struct {
	Copied  []Step `json:"copied,omitempty"`  // a site's own copy was complete
	Decided []Step `json:"decided,omitempty"` // a site knew the outcome
	Listed  []Step `json:"listed,omitempty"`  // a region's live edge passed it, at the slower of its owners
}

// noted returns the steps with one more. Of two at one place the later counts.
func noted(steps []Step, place string, after time.Duration) []Step {
	if after == 0 {
		return steps
	}
	if i := slices.IndexFunc(steps, func(s Step) bool { return s.Place == place }); i >= 0 {
		steps[i].After = max(steps[i].After, after)
	} else {
		steps = append(steps, Step{place, after})
	}
	slices.SortStableFunc(steps, func(a, b Step) int { return cmp.Compare(a.After, b.After) })
	return steps
}

func (h *History) noteListings(c *config.Cluster, asked map[string]*answer[map[timeline.Slot]time.Duration]) {
	for _, p := range c.Packagers() {
		if a := asked[p.Name]; a != nil {
			for i := range h.Slots {
				slot := &h.Slots[i]
				slot.Timing.Listed = noted(slot.Timing.Listed, p.Region, a.said[slot.Slot])
			}
		}
	}
}

// explain says where the time went, and then when each place passed each.
func (t Timing) explain() (lines []string) {
	if verdict := t.verdict(); verdict != "" {
		lines = append(lines, verdict)
	}
	for i, steps := range [][]Step{t.Copied, t.Decided, t.Listed} {
		var places []string
		for _, step := range steps {
			places = append(places, fmt.Sprintf("%s %v", step.Place, brief(step.After)))
		}
		if len(places) > 0 {
			lines = append(lines, [...]string{"Copy complete: ", "Decided: ", "Listed: "}[i]+strings.Join(places, ", "))
		}
	}
	return lines
}

func (t Timing) verdict() string {
	if len(t.Decided) == 0 || len(t.Listed) == 0 {
		return ""
	}
	// One site's word is enough for a packager. A site that learned it after the first listing was not that site.
	decided, last := t.Decided[0].After, t.Listed[len(t.Listed)-1]
	lag := fmt.Sprintf("Listed %v after its end", brief(last.After))
	if decided > t.Listed[0].After+clockSlack {
		return lag + ". The stores that decided it have restarted or do not answer."
	}
	// Two matching copies decide, so a slot waits for the second, unless it was decided without.
	input := decided
	for _, copied := range t.Copied[:min(len(t.Copied), 2)] {
		if copied.After <= decided {
			input = copied.After
		}
	}
	return fmt.Sprintf("%s: %v waiting for copies, %v for the sites to agree, and %v more to be listed in %s.",
		lag, brief(input), brief(decided-input), brief(max(0, last.After-decided)), last.Place)
}

// clockSlack is how far two hosts' clocks may differ before their times contradict each other.
const clockSlack = 500 * time.Millisecond
