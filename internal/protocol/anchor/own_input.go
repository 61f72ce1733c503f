package anchor

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// ownInput is what a voter knows of an input at its own site.
type ownInput struct {
	Observation               // the encoder's last
	reading     reading       // its Now, less any time that reports spent on their way
	beganAt     time.Duration // when the time base was first reported with no hold-up
	cameAt      time.Duration // the channel's time of its first picture, before any anchor of its own had moved that
	marks       Marks         // of its reports so far

	series   uint64 // that places the time base, or 0
	former   uint64 // the newest that an earlier time base was given, even after its sender had gone
	missed   int    // see Answer.Missed
	standing Standing
	steady   stopwatch
	faultsAt time.Duration // when its faults last changed

	declare *time.Duration // see LocalInput.Declare

	waits   bool // see waiting.go
	aloneAt time.Duration

	contradicted   bool
	contradictedAt time.Duration

	// What follows is of the last time that the input was placed. It tells where the feed would be by now.
	placed       reading
	placedSeries uint64
	reached      time.Duration
}

// reading is a feed's timestamp at a monotonic time.
type reading struct {
	timestamp timeline.PTS
	at        time.Duration
}

func (r reading) by(now time.Duration) timeline.PTS { return advanced(r.timestamp, now-r.at) }

// Observe takes the report of the site's encoder. Call Step next.
func (v *Voter) Observe(r *Report, s *Scene) {
	for i, o := range r {
		in, timestamp := &v.inputs[i], o.Now
		if o.TimeBase != in.TimeBase {
			in.former, in.missed = max(in.former, in.series), 0
			in.beganAt, in.series, in.steady, in.contradicted = s.Now, o.Series, stopwatch{}, false
			in.cameAt = v.channelTime(s) - between(o.First, o.Now)
		} else {
			// No report comes early, so one that is behind was held up, unless drift can account for it.
			expected := advanced(in.reading.by(s.Now), o.Gained-in.Gained)
			timestamp = advanced(expected, max(between(expected, o.Now), -(s.Now-in.reading.at)/slewRate))
			o.Silent += between(o.Now, timestamp)
			if between(expected, o.Now) > leastJump/2 || o.Gained != in.Gained {
				in.beganAt = s.Now // the reports before this one were held up, or peers may be yet to see the same change
			}
		}
		v.room.hasLept = v.room.hasLept || o.Gained > in.Gained
		if o.Faults != in.Faults || o.lags() != in.lags() {
			in.faultsAt = s.Now
		}
		in.Observation, in.reading, in.marks = o, reading{timestamp, s.Now}, in.marks.extended(o.Marks)
		if o.Series != 0 && !v.clock.remembered { // every store may have lost its disk
			v.clock = ownClock{Anchor{Offset: o.Offset}.Place(o.Now, s.Host) + v.delays[i] - s.Now, true}
		}
	}
}

// judge settles which series places the site's present time base, and how the input stands.
func (v *Voter) judge(i Input, s *Scene) {
	in := &v.inputs[i]
	fed := in.TimeBase != 0 && in.Silent < silence && in.isReported(s)
	stamps, differing := v.compareStamps(i, s)
	groundless := v.hasLostItsGrounds(i, stamps, s)
	if fed && (v.isFarFromPeers(i, s) || differing == outcome.Sites-1 || groundless && v.placedPeers(i, s) != 0) {
		in.series, in.placedSeries, v.delays[i] = 0, 0, 0
	}
	if fed && in.series == 0 && in.placedSeries == 0 && v.placedFrom[i] != s.source(i) {
		v.delays[i] = v.declaredDelay(i, s) // nothing has been measured
	}
	confirmed, unsure := in.reading.at-in.beganAt >= confirmAfter, false
	if (fed || in.keepsFrames(s)) && confirmed && !v.isPlaced(i, s) && !v.mayBeBehind(s) {
		unsure = v.seekSeries(i, stamps, s)
	}
	switch {
	case !fed && (!in.keepsFrames(s) || v.isPlaced(i, s)):
		in.standing = Unfed
	case v.isPlaced(i, s):
		in.standing, in.contradicted = Placed, false
		v.notePlaced(i, s)
	case in.contradicted:
		in.standing = Stray
	case unsure || in.reading.at-in.beganAt < settleAfter:
		in.standing = Arriving
	default:
		in.standing = Unplaced
	}
	in.steady.note(in.standing == Placed, s.Now)
	if in.standing == Placed && !groundless && v.placedFrom[i] != s.source(i) {
		v.placedFrom[i], v.dirty = s.source(i), true
	}
}

func (in *ownInput) isReported(s *Scene) bool { return s.Now-in.reading.at < silence }

func (v *Voter) isPlaced(i Input, s *Scene) bool {
	in := &v.inputs[i]
	_, ok := inForce(v.anchorsOf(i, in.series, s), in.lastPicture(), s)
	return ok
}

// isFarFromPeers reports whether the time base was given a series that it turns out not to belong to. The plan's
// offset takes in any feed within max_source_skew, and a store that is cut off judges by the anchors that it has.
func (v *Voter) isFarFromPeers(i Input, s *Scene) bool {
	in := &v.inputs[i]
	now, known := v.feedTime(i, s)
	decided := len(v.decision.Anchors[i]) > 0
	isFar := known && in.series == in.placedSeries && v.behindChannel(now, s).Abs() > maxDelay+leastSlip
	return decided && isFar && (in.Series == 0 || v.isContradicted(i, s))
}

// isOlder reports whether the time base began over so long ago. Its timestamps alone may have come round again.
func (in *ownInput) isOlder(age time.Duration, s *Scene) bool {
	return between(in.First, in.reading.timestamp).Abs() > age || s.Now-in.beganAt > age
}

func (in *ownInput) lastPicture() timeline.PTS { return advanced(in.reading.timestamp, -in.Silent) }

// anchorsOf returns a series of an input's anchors. The plan's offsets stand in until the voters have decided some.
func (v *Voter) anchorsOf(i Input, series uint64, s *Scene) []Anchor {
	if i == Primary && series == plannedSeries && len(v.decision.Anchors[i]) == 0 {
		return planned(s.Channel, v.inputs[i].reading.by(s.Now), s.Host, s.MaxSkew)
	}
	return v.decision.series(i, series)
}

// hasUnknownSeries reports whether the encoder goes by a decision of which nothing is known here.
func (v *Voter) hasUnknownSeries(i Input) bool {
	return v.inputs[i].Series > max(v.decision.lastAnchor(i).Series, plannedSeries)
}

// seekSeries gives the time base the input's newest series, if it is the source's time base that the series was decided for.
// A near miss may be a small jump that is measured badly. The site is then unsure for a while, and goes by its peers.
func (v *Voter) seekSeries(i Input, stamps stamping, s *Scene) (unsure bool) {
	in, last := &v.inputs[i], v.decision.lastAnchor(i)
	if last.Series == 0 {
		in.series = 0
		if len(v.anchorsOf(i, plannedSeries, s)) > 0 && !v.hasUnknownSeries(i) {
			in.series = plannedSeries
		}
		return false
	}
	series := v.decision.series(i, last.Series)
	anchor, _ := inForce(series, in.reading.by(s.Now), s)
	miss := max(between(anchor.Offset, v.fit(i, s)).Abs()-s.coarseness()/2, 0)
	resumes := in.placedSeries == last.Series && between(in.placed.by(s.Now), in.reading.by(s.Now)).Abs() <= leastJump/2
	// After a jump, a series that seems to fit may still be that of another time base. Where they began tells.
	justJumped := in.Jumped && !in.isOlder(maxDelay, s)
	beganAlike := between(v.decision.Firsts[i], in.First).Abs() <= window
	jumpedSince := justJumped && last.Series != plannedSeries && anchor.Place(in.First, s.Host)+min(v.delays[i], 0) > decidedAt(last.Series)
	isNew := in.placedSeries != last.Series && !jumpedSince // after a stall, a peer stays on the old series for a moment
	isNear, age := miss <= leastJump, s.Now-in.beganAt
	// While a series is new, a site that is slower than it knows may still be getting the time base before.
	established := v.channelTime(s)-s.Channel.Segment.Times(series[0].From) > maxDelay || len(series) == len(v.decision.Anchors[i])
	switch {
	case stamps == differs:
		in.contradicted, in.contradictedAt, in.declare = true, s.Now, nil
	case beganAlike && (in.former == last.Series && in.Join.overlaps(anchor, s) || in.isForReplaced(last)) && !v.isContradicted(i, s):
		// The sender before was so brief that this one's timestamps nearly fit.
	case resumes, miss <= leastJump/2 && (beganAlike || !justJumped): // a greater miss may be nearer to another time base, which can begin alike
		in.series = last.Series
	case beganAlike && in.placedSeries != last.Series && v.mayBeMoved(i, anchor, s):
		in.series = last.Series
	case (isNear || isNew && miss <= maxDelay+v.decision.Room) && v.sharesPicturesWith(i, last.Series, s):
		in.series = last.Series
	case miss <= leastJump/8 && !jumpedSince: // as at the site whose offset was chosen, so no decision is in vain
		in.series = last.Series
	case isNear && v.peerStaysPlaced(i, aloneAfter, s) && (!jumpedSince || v.isContradicted(i, s)), isNear && len(v.current(s)) == 0 && age > maxDelay/2:
		in.series = last.Series
	case isNear:
		return age < unsureFor
	case !v.isContradicted(i, s):
	case miss <= maxDelay && established && (stamps == stampedAlike || stamps == notCompared && v.undeclared(i, anchor, s).Abs() <= leastJump):
		in.series = last.Series // the source has not jumped, so it is this site's delay that has changed
	default:
		in.contradicted, in.contradictedAt, in.declare = true, s.Now, nil
		if delay := s.declared(i, s.Me) + v.undeclared(i, anchor, s); stamps == notCompared && delay.Abs() <= config.MaxFeedDelay {
			in.declare = new(delay.Round(leastJump / 10))
		}
	}
	return false
}

// isContradicted reports whether a peer is still placed, though it has had time to see any jump that this site has seen.
func (v *Voter) isContradicted(i Input, s *Scene) bool {
	return v.peerStaysPlaced(i, contradictedAfter, s)
}

// peerStaysPlaced reports whether some site has been placed throughout so much of this time base, beyond its greater delay.
func (v *Voter) peerStaysPlaced(i Input, margin time.Duration, s *Scene) bool {
	for _, p := range v.current(s) {
		theirs, age := &p.Inputs[i], p.heardAt-v.inputs[i].beganAt
		itself := theirs.Standing == Placed && min(theirs.Steady, age) > max(theirs.Delay-v.delays[i], 0)+margin
		third := theirs.AlsoPlaced&^outcome.SiteSet(0).With(s.Me) != 0 && age > maxDelay+margin
		if p.Version == v.version && (itself || third) {
			return true
		}
	}
	return false
}

func (v *Voter) notePlaced(i Input, s *Scene) {
	in := &v.inputs[i]
	in.placed, in.placedSeries, v.absence.stood[i] = in.reading, in.series, 0
	now, _ := v.feedTime(i, s)
	in.reached = now - (s.Now - in.reading.at) - in.Silent - in.Behind
	delay := clamped(v.behindChannel(now, s), maxDelay)
	if v.clock.remembered && (delay-v.delays[i]).Abs() > leastJump/8 {
		v.delays[i], v.dirty = delay, true
	}
}

// feedTime returns the channel's time that an input would be bringing to this site, had it gone on since it was last placed.
func (v *Voter) feedTime(i Input, s *Scene) (now time.Duration, known bool) {
	in := &v.inputs[i]
	series, timestamp := v.anchorsOf(i, in.placedSeries, s), in.placed.by(s.Now)
	anchor, _ := inForce(series, timestamp, s)
	return anchor.Place(timestamp, s.Host) - v.absence.stood[i], len(series) > 0
}

// fit returns the offset by which the present time base would go on where the channel's time is at this site.
func (v *Voter) fit(i Input, s *Scene) timeline.PTS {
	in := &v.inputs[i]
	if v.hasUnknownSeries(i) {
		return in.Offset
	}
	return wrapped(timeline.PTSOf(v.dueTime(i, s)-v.towardsClocks(i, s)) - in.reading.by(s.Now))
}

// towardsClocks returns how much sooner a copied push asks to be placed, so that its keyframe takes the segment's start on the side of the clocks.
func (v *Voter) towardsClocks(i Input, s *Scene) time.Duration {
	if !s.Channel.Feed.Conceal {
		return 0
	}
	return clamped(v.aheadAt(v.dueTime(i, s)+v.delays[i], s), s.coarseness()/2)
}

// dueTime returns the channel's time of a picture that arrives at this site now.
func (v *Voter) dueTime(i Input, s *Scene) time.Duration {
	if due, known := v.feedTime(i, s); known && s.Now-v.inputs[i].placed.at <= ownTimeLasts {
		return due
	}
	return v.channelTime(s) - v.delays[i]
}

func (v *Voter) sighting(i Input, s *Scene) Sighting {
	in := &v.inputs[i]
	word := Sighting{Standing: in.standing, Reached: in.reached, Delay: v.delays[i], Steady: in.steady.elapsed(s.Now), AlsoPlaced: v.placedPeers(i, s)}
	if in.standing == Unfed {
		return word
	}
	word.Fit, word.First, word.Shown, word.Marks = v.fit(i, s), in.firstWithin(maxDelay, s), in.Shown, in.Marks
	word.Faults, word.Series, word.Lags = in.Faults, in.series, in.lags() && s.Upgraded
	if s.Upgraded {
		word.Join = in.Join
	}
	if in.faultsAt != 0 {
		word.Spoilt = max(word.Steady-(s.Now-in.faultsAt), 0)
	}
	if in.waits || in.Join.isStated() { // one that has caught up may seem much older than it is
		word.First = in.firstWithin(WaitsFor, s)
	}
	if !in.Selection.Equal(v.decision.Selections[i]) {
		word.Selection = in.Selection
	}
	return word
}
