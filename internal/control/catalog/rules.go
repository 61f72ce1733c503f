package catalog

// This file has the commands that change retentions and holds.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

func (c SetRegion) check(*State, Time) error {
	return cmp.Or(unless(c.Region != "", errNoName), unless(c.Retention >= 0, errNegative))
}

func (c SetRegion) apply(s *State, now Time) {
	planned := cmp.Or(c.Retention, Forever)
	r, known := s.Regions[c.Region]
	if known && !r.hasLeft() && r.Retention.Planned == planned {
		return
	}
	wait := s.newWait(now)
	isNew := !known || s.isGone(r)
	if isNew && s.Mark > 0 { // before the first Mark nothing has expired, so there is a whole past to be had
		r.Start, r.Widened, r.Behind = now, s.Serial, s.Serial
	}
	isBack := r.hasLeft()
	r.Left = Wait{}
	if !known {
		r.Retention.Planned = planned
	}
	s.Regions[c.Region] = r
	if isBack {
		s.noteNewSource()
	}
	if r.Retention.Planned != planned {
		s.planRetention(c.Region, planned, 0, wait)
	}
}

// planRetention plans a region's retention. The one in force gets the notice, or atLeast if that is longer.
func (s *State) planRetention(region string, planned, atLeast time.Duration, wait Wait) {
	r := s.Regions[region]
	was := r.ordinary(s.Mark)
	if was.runs(r.Retention.Wait) {
		wait = wait.following(r.Retention.Wait)
	}
	s.setRegionRetention(region, Retention{Planned: planned}.after(max(was.keeps(), atLeast), false, wait))
}

// newWait counts a change of rules, and returns a notice that starts with it.
func (s *State) newWait(now Time) Wait {
	s.Serial, s.Latest = s.Serial+1, now
	return Wait{s.Serial, now.Add(Notice)}
}

// following returns a notice that takes the place of a running one. It ends no sooner, though a clock has gone back.
func (w Wait) following(running Wait) Wait { return Wait{w.Serial, max(w.Due, running.Due)} }

// after returns the retention with a notice for what was in force before it, unless that keeps no more.
func (r Retention) after(earlier time.Duration, inherited bool, wait Wait) Retention {
	next := Retention{Planned: r.Planned, EarlierInherited: inherited && r.Planned != 0}
	if earlier > r.Planned {
		next.Earlier = earlier
	}
	if next.Earlier != 0 || next.EarlierInherited {
		next.Wait = wait
	}
	return next
}

// setRegionRetention changes a region's retention, and saves what was excused under the last one.
func (s *State) setRegionRetention(name string, next Retention) {
	before := s.Regions[name]
	after := before
	after.Retention = next
	for channel, ch := range s.Channels {
		was := pair{s.Mark, before, ch, ch.In[name]}
		if !was.inherits() {
			continue
		}
		is := pair{s.Mark, after, ch, ch.In[name]}
		ch = ch.with(name, is.excusing(was.excused()))
		if is.wantsMoreThan(was) {
			ch.Widened, after.Behind = s.Serial, s.Serial
		}
		s.Channels[channel] = ch
	}
	was, is := before.ordinary(s.Mark), after.ordinary(s.Mark)
	after.Excused = is.excusing(was.excused()).Excused
	if is.wantsMoreThan(was) {
		after.Widened, after.Behind = s.Serial, s.Serial
	}
	s.Regions[name] = after
}

// ordinary returns the region paired with any channel that has no record.
func (r Region) ordinary(mark Time) pair {
	return pair{mark: mark, region: r, standing: Standing{Excused: r.Excused}}
}

// excusing returns the standing under which a set is excused. It saves nothing that follows from the rules.
func (p pair) excusing(excused Set) Standing {
	standing := p.standing
	standing.Excused = excused
	if excused.Within(p.implied().Union(Range(0, p.channel.Begins))) {
		standing.Excused = nil
	}
	return standing
}

func (p pair) wantsMoreThan(other pair) bool {
	return !p.wanted().Within(other.wanted().Union(Range(0, p.channel.Begins)))
}

func (c RemoveRegion) check(s *State, _ Time) error { return s.checkKnown(c.Region) }

func (c RemoveRegion) apply(s *State, now Time) {
	r := s.Regions[c.Region]
	if !r.hasLeft() {
		r.Left = s.newWait(now)
		s.Regions[c.Region] = r
	}
}

func (c SetChannel) check(s *State, _ Time) error {
	return cmp.Or(unless(c.Channel != "", errNoName), unless(c.Retention >= 0 && c.Begins >= 0, errNegative),
		s.checkHolds(c.Channel, c.Held))
}

func (s *State) checkHolds(channel string, more Set) error {
	if !more.IsValid() {
		return errBadRanges
	}
	ch := s.Channels[channel]
	adds := !more.Within(ch.planned())
	if adds && len(s.standingHolds(ch))+len(more)/2 > MaxHolds {
		return fmt.Errorf("channel %s would have over %d holds with those that are waiting to lapse; confirm those first", channel, MaxHolds)
	}
	return nil
}

// changes reports whether the command asks for anything but what is planned.
func (c SetChannel) changes(s *State) bool {
	ch := s.Channels[c.Channel]
	return c.Retention != ch.Retention.Planned || !slices.Equal(c.Held, ch.planned()) || c.Begins < ch.Begins
}

func (c SetChannel) apply(s *State, now Time) {
	if !c.changes(s) {
		return
	}
	wait := s.newWait(now)
	before := s.channel(c.Channel)
	after := before
	after.Begins, after.Holds = c.Begins, holds(c.Held, Wait{})
	_, recorded := s.Channels[c.Channel]
	if recorded { // a name that is used again does not shed the notices of what was recorded under it
		after.Begins = min(c.Begins, before.Begins)
	}
	if before.Begins > now {
		after.Begins = c.Begins
	}
	if after.Begins >= now { // nothing is recorded, so nothing needs a notice
		after.Retention = Retention{Planned: c.Retention}
		s.setChannel(c.Channel, before, after)
		return
	}
	if c.Retention != before.Retention.Planned {
		after.Retention = s.nextRetention(before, c.Retention, 0, wait)
	}
	for _, h := range s.standingHolds(before) {
		after.Holds = append(after.Holds, holds(Range(h.From, h.Until).Minus(c.Held), cmp.Or(h.Lapses, wait))...)
	}
	s.setChannel(c.Channel, before, after)
}

func holds(held Set, lapses Wait) (all []Hold) {
	for from, until := range held.Ranges() {
		all = append(all, Hold{from, until, lapses})
	}
	return all
}

// planned returns the times that the plan holds.
func (ch Channel) planned() (held Set) {
	for _, h := range ch.Holds {
		if h.Lapses == (Wait{}) {
			held = held.Union(Range(h.From, h.Until))
		}
	}
	return held
}

// runsAnywhere reports whether a channel's notice has yet to end in some region.
func (s *State) runsAnywhere(ch Channel, w Wait) bool {
	for name, r := range s.Regions {
		if !s.isGone(r) && s.pair(name, ch).runs(w) {
			return true
		}
	}
	return false
}

func (s *State) standingHolds(ch Channel) []Hold {
	hasLapsed := func(h Hold) bool { return h.Lapses != Wait{} && !s.runsAnywhere(ch, h.Lapses) }
	return slices.DeleteFunc(slices.Clone(ch.Holds), hasLapsed)
}

// nextRetention returns a channel's retention once another is planned. The longest that is in force anywhere
// gets the notice, or atLeast if that is longer.
func (s *State) nextRetention(ch Channel, planned, atLeast time.Duration, wait Wait) Retention {
	r := ch.Retention
	earlier, inherited := max(r.Planned, atLeast), r.Planned == 0
	if s.runsAnywhere(ch, r.Wait) {
		earlier, inherited, wait = max(earlier, r.Earlier), inherited || r.EarlierInherited, wait.following(r.Wait)
	}
	return Retention{Planned: planned}.after(earlier, inherited, wait)
}

// setChannel changes a channel's rules, and saves what was excused under the last ones.
func (s *State) setChannel(name string, before, after Channel) {
	for region, r := range s.Regions {
		was, is := s.pair(region, before), s.pair(region, after)
		after = after.with(region, is.excusing(was.excused()))
		if is.wantsMoreThan(was) {
			after.Widened, r.Behind = s.Serial, s.Serial
			s.Regions[region] = r
		}
	}
	s.Channels[name] = after
}

func (c Confirm) check(s *State, _ Time) error {
	return cmp.Or(s.checkKnown(c.Region), s.checkSerial(c.Serial))
}

func (c Confirm) apply(s *State, _ Time) {
	s.changeStanding(c.Region, c.Channel, func(standing *Standing) { standing.Confirmed = max(standing.Confirmed, c.Serial) })
}

func (c Abandon) check(s *State, now Time) error {
	if c.Before > now {
		return fmt.Errorf("%s has yet to come, so nothing before it can be given up", c.Before.UTC().Format(time.RFC3339))
	}
	if !c.Missing.IsValid() {
		return errBadRanges
	}
	if len(c.Missing) > 0 && len(c.givenUp(s))/2 > maxGivenUp {
		return fmt.Errorf("over %d ranges of channel %s would be given up; give up all before a time", maxGivenUp, c.Channel)
	}
	return cmp.Or(s.checkKnown(c.Region), unless(c.Before >= 0, errNegative), unless(c.Channel != "" || len(c.Missing) == 0, errNoName),
		unless(c.Missing.Within(Range(0, now)), errors.New("what has yet to come cannot be given up")))
}

// givenUp returns the Standing's after the command. What is no longer wanted has expired anyway.
func (c Abandon) givenUp(s *State) Set {
	p := s.pair(c.Region, s.channel(c.Channel))
	return p.standing.GivenUp.Union(c.Missing).Intersect(p.wanted()).Minus(Range(0, c.Before))
}

func (c Abandon) apply(s *State, _ Time) {
	givenUp := c.givenUp(s)
	s.changeStanding(c.Region, c.Channel, func(standing *Standing) {
		standing.Abandoned, standing.GivenUp = max(standing.Abandoned, c.Before), givenUp
	})
}

// changeStanding changes a channel's standing in a region, or with no channel the region's own.
func (s *State) changeStanding(region, channel string, change func(*Standing)) {
	s.Serial++
	if channel == "" {
		r := s.Regions[region]
		change(&r.Standing)
		s.Regions[region] = r
		return
	}
	ch := s.channel(channel)
	standing := ch.In[region]
	change(&standing)
	s.Channels[channel] = ch.with(region, standing)
}

func (c Import) check(s *State, _ Time) error {
	ofChannel := len(c.Held)+len(c.Expired) > 0
	return cmp.Or(s.checkKnown(c.Region), unless(c.Retention >= 0, errNegative), unless(c.Channel != "" || !ofChannel, errNoName),
		unless(c.Expired.IsValid(), errBadRanges), s.checkHolds(c.Channel, c.Held))
}

func (c Import) apply(s *State, now Time) {
	wait := s.newWait(now)
	if c.Channel == "" {
		s.keepAtLeast(c.Region, c.Retention, wait)
		return
	}
	before := s.channel(c.Channel)
	after := before
	if c.Retention > cmp.Or(before.Retention.Planned, s.Regions[c.Region].Retention.Planned) {
		after.Retention = s.nextRetention(before, before.Retention.Planned, c.Retention, wait)
	}
	after.Holds = nil
	for _, h := range s.standingHolds(before) {
		if h.Lapses == (Wait{}) || !Range(h.From, h.Until).Within(c.Held) {
			after.Holds = append(after.Holds, h)
		}
	}
	after.Holds = append(after.Holds, holds(c.Held.Minus(before.planned()), wait)...)
	s.setChannel(c.Channel, before, after)
	s.changeStanding(c.Region, c.Channel, func(standing *Standing) { standing.Excused = standing.Excused.Union(c.Expired) })
}

// keepAtLeast puts a retention in force in a region for a whole notice, unless the plan's is as long.
func (s *State) keepAtLeast(region string, retention time.Duration, wait Wait) {
	planned := s.Regions[region].Retention.Planned
	if retention > planned {
		s.planRetention(region, planned, retention, wait)
	}
}

func (Suspend) check(*State, Time) error { return nil }
func (c Suspend) apply(s *State, _ Time) { s.Suspended = c.On }
