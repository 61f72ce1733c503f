package anchor

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// sightings are the words on one input of this site, which is first, and of the peers in touch.
type sightings []Sighting

func (v *Voter) sightings(i Input, s *Scene) sightings {
	all, heardOf := sightings{v.sighting(i, s)}, outcome.SiteSet(0)
	for _, p := range v.current(s) {
		word := p.Inputs[i]
		if word.Standing == Placed {
			age := min(s.Now-p.heardAt, tellEvery) // it would have said so if its feed had stopped
			if word.Steady += age; !word.Lags {
				word.Reached += age
			}
		}
		if p.Version != v.version && word.Standing != Unfed {
			word.Standing = Arriving // it is fed, but has judged that by other anchors
		}
		all, heardOf = append(all, word), heardOf|word.AlsoPlaced
	}
	if len(all) < outcome.Sites && heardOf&^outcome.SiteSet(0).With(s.Me) != 0 {
		all = append(all, Sighting{Standing: Arriving}) // the third site is fed, and no more is known of it
	}
	return all
}

func (v *Voter) placedPeers(i Input, s *Scene) (placed outcome.SiteSet) {
	for site := range outcome.Site(outcome.Sites) {
		if v.isCurrent(site, s) && v.peers[site].Inputs[i].Standing == Placed {
			placed = placed.With(site)
		}
	}
	return placed
}

// that returns those with any of the standings.
func (all sightings) that(are ...Standing) (some sightings) {
	for _, word := range all {
		if slices.Contains(are, word.Standing) {
			some = append(some, word)
		}
	}
	return some
}

// suffice reports whether so many sites' word is enough: that of two, or of the only one that is fed.
func (all sightings) suffice(sites int) bool {
	return sites >= 2 || sites == 1 && len(all.that(Unfed)) == len(all)-1
}

// areTied reports whether this site and another both ask for an anchor, and no site has one or is about to ask.
// If their time bases are unrelated, alike gives this site's, since it is first.
func (all sightings) areTied() bool {
	asking := all.that(Unplaced, Stray)
	return len(asking) == 2 && len(all[:1].that(Unplaced, Stray)) == 1 && len(all.that(Placed, Arriving)) == 0
}

// reached returns the channel's time of the last picture that any site placed.
func (all sightings) reached() (latest time.Duration) {
	for _, word := range all {
		latest = max(latest, word.Reached)
	}
	return latest
}

// propose returns the decision that should follow, or nil if the present one will do.
func (v *Voter) propose(s *Scene) *Decision {
	next, changed := v.decision, false
	words := [Inputs]sightings{v.sightings(Primary, s), v.sightings(Backup, s)}
	for i := range Inputs {
		anchored := v.proposeSeries(&next, i, words[i], s) ||
			i == Primary && v.proposePlanned(&next, words[i], s) ||
			v.proposeCorrection(&next, i, words[i], s)
		selected := proposeSelection(&next, i, words[i])
		changed = changed || anchored || selected
	}
	next.makeSkip(v.decision.lastSkip(s))
	changed = v.proposeSkip(&next, words[v.active(s)], s) || changed
	switched, madeRoom := v.proposeSwitch(&next, words, s), v.proposeRoom(&next, s)
	asked, moved := v.proposeAsked(&next, s), v.proposeMove(&next, words[v.active(s)], s)
	if !changed && !switched && !madeRoom && !asked && !moved {
		return nil
	}
	proposal := next
	proposal.Number, proposal.VoterSet = next.Number+1, max(next.VoterSet, s.VoterSet)
	return &proposal
}

// proposeSeries anchors a time base that enough sites ask for, so that it goes on with the channel's time.
func (v *Voter) proposeSeries(next *Decision, i Input, words sightings, s *Scene) bool {
	asking := alike(words.that(Unplaced, Stray))
	winsTie := s.BreaksTie && words.areTied()
	if !words.suffice(len(asking)) && !winsTie || len(asking) == 1 && !v.inputs[i].mayLeadAlone(s) {
		return false
	}
	// A site that does not know how late its feed is asks for too great an offset.
	chosen := asking[(len(asking)-1)/2]
	if len(asking) > 1 && len(words.that(Placed)) > 0 && asking.mayBeDelayedFrom(next.lastAnchor(i)) && !v.placesBoth(i, asking, s) {
		return false // it would only put one site in another's place, and the other two would ask again
	}
	if v.straddlesSkip(chosen, max(words.reached(), asking.join().Free), s) {
		return false
	}
	thirdMayAsk := next.lastAnchor(i).Series == 0 && len(asking) == 2 && len(words.that(Arriving)) > 0
	if thirdMayAsk && !v.placesBoth(i, asking, s) {
		return false // its word will show which of the two is the odd one
	}
	now := v.channelTime(s)
	anchor := Anchor{Offset: onGrid(chosen.Fit, chosen.Shown, s)}
	// Series rise with time, so that none is used twice though every disk is lost.
	anchor.Series = max(uint64(max(now.Milliseconds(), 0)), next.lastAnchor(i).Series+1, plannedSeries+1)
	earliest := slices.MinFunc(asking, func(a, b Sighting) int { return cmp.Compare(0, between(a.First, b.First)) })
	next.Firsts[i] = earliest.First
	began := anchor.Place(earliest.First, now)
	unmoved := advanced(chosen.Fit, v.towardsClocks(i, s))
	before, kept := next.lastAnchor(i), MaxAnchors
	switch join := asking.join(); {
	case join.isStated():
		if best := words.join(); best.After > join.After { // the third site has yet to ask
			join.Replaced = newest(join.Replaced, len(best.Replaced))
		}
		join.Replaced = join.Replaced[next.airedElsewhere(i, join.Replaced, unmoved, asking, s):]
		// No site may have finished a slot of the new anchor's by the old one.
		join.Free = max(join.Free, s.Channel.Segment.Times(s.slotAt(words.reached())))
		anchor.Series = max(anchor.Series, max(before.Series, plannedSeries)+1+uint64(len(join.Replaced)))
		kept = max(kept, len(join.Replaced)+1)
		join.Free = v.anchorReplaced(next, i, anchor, unmoved, join, words, s)
		anchor = v.joined(next, i, anchor, join, chosen.Shown, words, s)
	case s.Channel.Feed.Conceal: // the encoders fill the segment in which a time base begins; the other input, or none, has made the one before
		anchor.From = max(s.Channel.SegmentStart(s.slotAt(began)), s.slotAt(words.reached())+1)
	default: // no site may have made a slot of the new anchor's by the old one, nor be about to
		anchor.From = max(s.slotFrom(began), s.slotAt(words.reached()), s.slotFrom(words.that(Placed).reached()))
	}
	if i == Primary && before.Series == 0 {
		next.Planned = plannedAt(s.Channel, anchor.From) // none of those has fitted
	}
	moved, putOff := between(unmoved, anchor.Offset), time.Duration(0)
	if slices.ContainsFunc(asking, func(word Sighting) bool { return word.Lags }) { // its timestamps have run on, but late
		putOff = max(between(before.Offset, anchor.Offset), 0)
	}
	if i == v.active(s) {
		v.makeRoom(next, moved, putOff, s)
	}
	v.noteMove(next, anchor, moved, s)
	v.noteMove(next, anchor, putOff, s)
	next.appendAnchor(i, anchor)
	next.Anchors[i] = newest(next.Anchors[i], kept)
	return true
}

// mayBeDelayedFrom reports whether each of the sites is near enough to an anchor to be only delayed.
func (all sightings) mayBeDelayedFrom(a Anchor) bool {
	return !slices.ContainsFunc(all, func(word Sighting) bool { return between(a.Offset, word.Fit).Abs() > maxDelay })
}

// placesBoth reports whether one anchor would do for the two sites that ask, since their timing or their pictures are alike.
func (v *Voter) placesBoth(i Input, asking sightings, s *Scene) bool {
	return between(asking[0].Fit, asking[1].Fit).Abs() <= leastJump || slices.ContainsFunc(v.current(s), func(p *peer) bool {
		return v.inputs[i].standing != Placed && p.Inputs[i].Standing != Placed && v.inputs[i].marks.compare(p.marks[i]) == stampedAlike
	})
}

// decidedAt returns the channel's time at which proposeSeries made a series.
func decidedAt(series uint64) time.Duration { return time.Duration(series) * time.Millisecond }

// alike returns the most sightings that may be of one time base, in the order of their Fit.
func alike(all sightings) (most sightings) {
	for _, one := range all {
		apart := func(word Sighting) time.Duration { return between(one.Fit, word.Fit) }
		near := slices.DeleteFunc(slices.Clone(all), func(word Sighting) bool { return apart(word).Abs() > maxDelay })
		slices.SortStableFunc(near, func(a, b Sighting) int { return cmp.Compare(apart(a), apart(b)) })
		if len(near) > len(most) {
			most = near
		}
	}
	return most
}

// mayLeadAlone reports whether this site, being the only one that is fed, has waited long enough for the others.
func (in *ownInput) mayLeadAlone(s *Scene) bool {
	if in.standing == Stray {
		return s.Now-in.contradictedAt >= strayAfter
	}
	return in.standing == Unplaced && s.Now-in.beganAt >= aloneAfter
}

// onGrid returns the nearest offset by which a picture is shown on a frame of the channel's grid. If the channel copies
// its pictures, that one is a keyframe, and must start a segment.
func onGrid(offset, shown timeline.PTS, s *Scene) timeline.PTS {
	grid, at := s.Channel.FinestGrid(), Anchor{Offset: offset}.Place(shown, s.Host)
	frame := grid.NearestFrame(at)
	if s.Channel.CopiesPictures() {
		frame = grid.FirstFrame(s.slotAt(at + s.coarseness()/2))
	}
	return wrapped(timeline.PTSOf(grid.FrameTime(frame)) - shown)
}

// coarseness returns how far apart the offsets are that the channel can have, if that is more than a frame.
func (s *Scene) coarseness() time.Duration {
	if s.Channel.CopiesPictures() {
		return s.Channel.SegmentDuration()
	}
	return 0
}

// proposeSelection records what enough sites take from an input.
func proposeSelection(next *Decision, i Input, words sightings) bool {
	placed := words.that(Placed)
	for _, one := range placed {
		sites := 0
		for _, other := range placed {
			if other.Selection.Equal(one.Selection) {
				sites++
			}
		}
		if one.Selection.Program != 0 && words.suffice(sites) {
			next.Selections[i] = one.Selection
			return true
		}
	}
	return false
}
