package anchor

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// patienceForSite is how many times the usual drift is borne while a site is out of touch.
const patienceForSite = 3

// proposeCorrection steps an input whose source's clock has drifted. The active input is held near the hosts' clocks,
// on the word of two, and the other near the active one. A step repeats or skips a moment, and loses no slot.
// A channel that copies its pictures is also stepped to meet keyframes that have moved.
func (v *Voter) proposeCorrection(next *Decision, i Input, words sightings, s *Scene) bool {
	now, last, placed := v.channelTime(s), next.lastAnchor(i), words.that(Placed)
	drift, limit := borneOut(v.leads(s), next.Lead), maxDrift
	if i != v.active(s) {
		drift, limit = placed.lead(), maxStep
	} else if drift > 0 {
		drift, limit = max(drift-next.Room, 0), next.driftLimit(i, s)
	}
	if limit = max(limit, s.coarseness()); len(words) < outcome.Sites {
		limit *= patienceForSite // one that is only cut off would go on by the old anchor
	}
	drifts := len(placed) > 0 && last.Series != 0 && last.From <= s.slotAt(now) && drift.Abs() > limit && !v.farBehind.running
	hasDrifted := v.drifting[i].note(drifts, s.Now) >= driftAfter
	moved := placed.withKeyframesOff(last, s)
	isFarBehind := i != v.active(s) && drift < -leastSlip && next.Room > 0 // as when the active input has caught up
	switch whole := s.coarseness(); {
	case words.suffice(len(moved)) && last.From <= s.slotAt(now):
		last.Offset = onGrid(last.Offset, moved[0].Shown, s)
	case !hasDrifted:
		return false
	case isFarBehind && whole > 0:
		last.Offset = advanced(last.Offset, -drift.Round(whole))
	case isFarBehind:
		last.Offset = onGrid(advanced(last.Offset, -drift), placed[0].Shown, s)
	case whole > 0:
		last.Offset = advanced(last.Offset, -clamped(drift, whole))
	default:
		last.Offset = onGrid(advanced(last.Offset, -clamped(drift, maxStep)), placed[0].Shown, s)
	}
	last.From = s.segmentFrom(max(now, words.reached()) + notice)
	if hasDrifted && drift < 0 && i == v.active(s) { // it may only be getting late slowly
		next.setRoom(next.Room+between(next.lastAnchor(i).Offset, last.Offset), s)
	}
	next.addAnchor(i, last)
	return true
}

// lead returns how far an input that is placed at these sites is ahead of the channel's time.
func (all sightings) lead() time.Duration {
	var leads []time.Duration
	for _, word := range all {
		leads = append(leads, -word.Delay)
	}
	return borneOut(leads, 0)
}

// withKeyframesOff returns the sites of a channel that copies its pictures at which an anchor no longer starts segments with keyframes.
// One that has only just been placed may not have seen any but a keyframe between those.
func (all sightings) withKeyframesOff(a Anchor, s *Scene) sightings {
	if !s.Channel.CopiesPictures() || a.Series == 0 {
		return nil
	}
	grid := s.Channel.FinestGrid()
	return slices.DeleteFunc(slices.Clone(all), func(word Sighting) bool {
		frame := grid.NearestFrame(a.Place(word.Shown, s.Host))
		return word.Series != a.Series || word.Steady < 2*s.coarseness() || frame == grid.FirstFrame(grid.SlotOf(frame))
	})
}
