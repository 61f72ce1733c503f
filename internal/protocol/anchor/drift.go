package anchor

import (
	"time"

	"lockstep/internal/outcome"
)

// patienceForSite is how many times the usual drift is borne while a site is out of touch.
const patienceForSite = 3

// proposeCorrection steps an input whose source's clock has drifted. The active input is held near the hosts' clocks,
// on the word of two, and the other near the active one. A step repeats or skips a moment, and loses no slot.
func (v *Voter) proposeCorrection(next *Decision, i Input, words sightings, s *Scene) bool {
	now, last, placed := v.channelTime(s), next.lastAnchor(i), words.that(Placed)
	drift, limit := borneOut(v.leads(s), next.Lead), maxDrift
	if i != v.active(s) {
		var leads []time.Duration
		for _, word := range placed {
			leads = append(leads, -word.Delay)
		}
		drift, limit = borneOut(leads, 0), maxStep
	}
	if limit = max(limit, s.coarseness()); len(words) < outcome.Sites {
		limit *= patienceForSite // one that is only cut off would go on by the old anchor
	}
	drifts := len(placed) > 0 && last.Series != 0 && last.From <= s.slotAt(now) && drift.Abs() > limit
	if v.drifting[i].note(drifts, s.Now) < driftAfter {
		return false
	}
	last.From = s.segmentFrom(max(now, words.reached()) + notice)
	if whole := s.coarseness(); whole > 0 {
		last.Offset = advanced(last.Offset, -clamped(drift, whole))
	} else {
		last.Offset = onGrid(advanced(last.Offset, -clamped(drift, maxStep)), placed[0].Shown, s)
	}
	next.addAnchor(i, last)
	return true
}
