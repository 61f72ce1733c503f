package anchor

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Follower is an encoder's side of the exchange, for one channel. All its times are monotonic.
type Follower struct {
	// ByKeyframe has anchors go by a keyframe, for a channel that copies its pictures. Until a time base has one, none is asked for.
	ByKeyframe bool
	// Conceals says that the inputs may leave pictures out, and so may be late with those before a hole.
	Conceals bool
	// MostAhead is how much an input may gain by catching up, and keep its anchor.
	MostAhead time.Duration
	// KeepsDelay has an input keep its anchor however late it gets, since the channel is about to end.
	KeepsDelay bool

	lastID     uint64
	inputs     [Inputs]followed
	answer     *Answer
	answeredAt time.Duration
	// staleUntil is when answers count again after a silence. The first may be to reports that waited through it.
	staleUntil time.Duration
	clocks     clocks
	unrecorded Move // see leaps.go
}

type followed struct {
	base    timeBase
	jumped  bool
	left    bool          // its sender has, since its last picture
	slipped time.Duration // how far the time base before had fallen behind, if the timestamps have run on
	faults  Faults
	join    Join
	anchors []Anchor
	taken   Selection
	unread  stopwatch // since its first bytes came, until the first answer
}

// NewFollower returns a Follower that numbers its time bases from a seed, which must be drawn anew at each start.
func NewFollower(seed uint32) *Follower { return &Follower{lastID: uint64(seed)} }

// Picture takes the timestamps of each picture of an input as it arrives. It reports whether a new time base begins. Frames
// from there on have no anchors until a store gives some. Earlier frames keep those that they had.
func (f *Follower) Picture(input Input, dts, pts timeline.PTS, now time.Duration) (begins bool) {
	in := &f.inputs[input]
	dts, pts = wrapped(dts), wrapped(pts)
	old := in.base
	followsHole := f.Conceals && old.isBackOnTime(dts, now)
	startsAnew := in.left && between(old.last, dts) <= 0
	jumps := old.id == 0 || startsAnew || old.jumps(dts, now) && !followsHole
	in.left = false
	begins = jumps || !f.followsDelay(input, now)
	if begins {
		f.lastID++
		in.base, in.jumped, in.anchors = newTimeBase(f.lastID, dts, now), old.id != 0, nil
		if in.slipped = 0; !jumps {
			in.slipped = old.lateness()
		}
	}
	in.base.take(dts, pts, now)
	return begins
}

// followsDelay reports whether an input's time base can go on at the delay that its pictures have come to have. See ahead.go.
func (f *Follower) followsDelay(input Input, now time.Duration) bool {
	b, other := &f.inputs[input].base, &f.inputs[input.Other()].base
	change, least := b.settledAt(now), leastSlip
	if b.gained > 0 {
		least = leastJump / 2
	}
	room := f.MostAhead - b.gained
	if f.Switches().At(config.Forever) != input { // it stays in step with the one on air
		room = min(room, other.gained+leastSlip-b.gained)
	} else if ahead := b.lead - b.usual; ahead > leastSlip {
		change = max(change, ahead)
	}
	switch {
	case least < change && change <= room:
		b.gain(change)
	case change < -least && b.gained > 0:
		b.gain(max(change, -b.gained))
	case change < 0 && f.KeepsDelay:
	default:
		return b.settledAt(now).Abs() <= leastSlip
	}
	return true
}

// Recall gives an input the time base of a push that an earlier process has kept, and whose sender has gone. It asks as one does that has waited for the stores.
func (f *Follower) Recall(input Input, first, shown, last timeline.PTS, lastAt, now time.Duration) {
	f.lastID++
	b := newTimeBase(f.lastID, wrapped(first), lastAt-between(first, last))
	b.last, b.lastAt, b.shown, b.key = wrapped(last), lastAt, wrapped(shown), new(wrapped(shown))
	f.inputs[input].base, f.inputs[input].left, f.staleUntil = b, true, now+answerLasts
}

// End says that an input's sender has gone. If the next one's timestamps step back, however little, they are another time base.
func (f *Follower) End(input Input) { f.inputs[input].left = true }

// Keyframe says that the picture which Picture has just had is one, and whether it is known to be of those that are to start segments.
func (f *Follower) Keyframe(input Input, startsSegment bool) {
	if b := &f.inputs[input].base; b.key == nil || startsSegment {
		b.key = new(b.shown)
	}
}

// Lags reports whether an input has fallen behind, though its pictures still come.
func (f *Follower) Lags(input Input) bool { return f.behind(input) > 0 }

// behind returns an input's Observation.Behind. One that is nearly as late as an input that has fallen behind has done so too,
// or whichever reached the bound first would give way to one that is no better.
func (f *Follower) behind(input Input) time.Duration {
	own, other := f.inputs[input].lateness(), f.inputs[input.Other()].lateness()
	if own >= mostBehind || other >= mostBehind && own >= other-leastJump/2 {
		return own
	}
	return 0
}

// lateness returns how much later than usual the last picture came. An input that has slipped stays late until an anchor allows for that.
func (in *followed) lateness() time.Duration {
	if len(in.anchors) == 0 {
		return max(in.slipped, in.base.lateness())
	}
	return in.base.lateness()
}

// SetAside notes that bytes of an input wait, unread, for the first answer.
func (f *Follower) SetAside(input Input, now time.Duration) {
	f.inputs[input].unread.note(f.answer == nil, now)
}

// Extend says that an input's time base began at an earlier decode time than Picture was given, and that the encoder has kept its frames since.
func (f *Follower) Extend(input Input, first timeline.PTS) {
	if b := &f.inputs[input].base; between(first, b.first) > 0 && between(first, b.last) < WaitsFor {
		b.first = wrapped(first)
	}
}

// SetFaults notes an input's.
func (f *Follower) SetFaults(input Input, faults Faults) { f.inputs[input].faults = faults }

// SetJoin notes where an input's time base meets the one before.
func (f *Follower) SetJoin(input Input, join Join) { f.inputs[input].join = join }

// Select notes what the encoder takes from an input. What is over the limits is left out.
func (f *Follower) Select(input Input, taken Selection) {
	listed := taken.Listed[:min(len(taken.Listed), MaxListed)]
	taken.Listed = nil
	for _, s := range listed {
		taken.Listed = append(taken.Listed, Stream{s.PID, s.Label[:min(len(s.Label), MaxLabel)]})
	}
	f.inputs[input].taken = taken
}

// Report returns what to tell the stores. It must be sent at once, since it says what is due now.
func (f *Follower) Report(now time.Duration) *Report {
	var r Report
	for i, in := range f.inputs {
		b := &in.base
		held := f.held(Input(i), now)
		if b.id == 0 || f.ByKeyframe && b.key == nil {
			r[i].Held = held
			continue
		}
		r[i] = Observation{TimeBase: b.id, Jumped: in.jumped, First: b.first, Now: b.due(now), Shown: b.shown, Silent: max(now-b.lastAt, 0), Selection: in.taken, Marks: b.marks, Faults: in.faults, Held: held, Behind: f.behind(Input(i)), Gained: b.gained}
		if f.ByKeyframe {
			r[i].Shown = *b.key
		}
		if len(in.anchors) > 0 {
			last := in.anchors[len(in.anchors)-1]
			r[i].Series, r[i].Offset = last.Series, last.Offset
		} else if in.join.isStated() {
			r[i].Join = in.join
		}
	}
	r[Primary].Unrecorded = f.unrecorded
	return &r
}

// Hear takes a store's answer, which may be nil. While a channel moves two stores answer, and the better informed counts.
func (f *Follower) Hear(a *Answer, now time.Duration) {
	if a == nil || f.answer != nil && a.Number < f.answer.Number && now-f.answeredAt < answerLasts {
		return
	}
	if f.isUnanswered(now) {
		f.staleUntil = now + answerLasts
	}
	f.answer, f.answeredAt = a, now
	if f.clocks.hear(a, now); a.Moves.cover(f.unrecorded) {
		f.unrecorded = Move{}
	}
	for i, p := range a.Inputs {
		f.inputs[i].unread = stopwatch{}
		if p.TimeBase == f.inputs[i].base.id {
			f.inputs[i].anchors = p.Anchors
		}
	}
}

// Assume stands in for the answer of a store whose release has no anchors. The plan's offsets then place the primary, by the host's clock.
func (f *Follower) Assume(ch *config.Channel, maxSkew time.Duration, now timeline.Instant) {
	if f.answer != nil && f.answer.Number > 0 {
		return
	}
	host, base := now.Wall.Sub(ch.Epoch), &f.inputs[Primary].base
	a := &Answer{Now: host}
	if base.id != 0 {
		a.Inputs[Primary] = Placement{TimeBase: base.id, Anchors: planned(ch, base.due(now.Mono), host, maxSkew)}
	}
	f.Hear(a, now.Mono)
}

// Answered reports whether any store has answered. Until then Now, Switches and Recorded know nothing.
func (f *Follower) Answered() bool { return f.answer != nil }

// IsAlone reports whether the site's store is answering, and says that it reaches no other site.
func (f *Follower) IsAlone(now time.Duration) bool {
	return f.answer != nil && f.answer.Alone && !f.isUnanswered(now)
}

// Anchors returns those of an input's present time base. What was made of it in a slot by any other offset is to be discarded.
func (f *Follower) Anchors(input Input) []Anchor { return f.inputs[input].anchors }

// AnchorsBefore returns those of the push that is so many from the end of those that an input's Join has listed, counting from 1.
// They come with the first answer that gives the present time base any.
func (f *Follower) AnchorsBefore(input Input, pushes int) (anchors []Anchor) {
	for _, a := range f.answer.Replaced[input] {
		if a.Series+uint64(pushes) == f.inputs[input].anchors[0].Series {
			anchors = append(anchors, a)
		}
	}
	return anchors
}

// Missed returns an input's Answer.Missed.
func (f *Follower) Missed(input Input) int { return int(f.answer.Missed[input]) }

// Now returns the channel's time as the voters have it.
func (f *Follower) Now(now time.Duration) time.Duration {
	if f.answer == nil {
		return 0
	}
	return f.answer.Now + now - f.answeredAt
}

// Waits reports whether an input's frames are to be kept for WaitsFor. So they are while they have no anchor, and no store answers.
func (f *Follower) Waits(input Input, now time.Duration) bool {
	return f.answer != nil && f.answer.Waits[input] || f.held(input, now) > 0
}

// held returns an input's Observation.Held.
func (f *Follower) held(input Input, now time.Duration) time.Duration {
	in := &f.inputs[input]
	switch {
	case len(in.anchors) > 0 || !f.isUnanswered(now) && now >= f.staleUntil:
		return 0
	case in.base.id == 0:
		return min(max(in.unread.elapsed(now), 0), WaitsFor)
	}
	return min(max(now-in.base.beganAt, 0), WaitsFor)
}

// isUnanswered reports whether an answer is overdue.
func (f *Follower) isUnanswered(now time.Duration) bool {
	if f.answer == nil {
		return max(f.inputs[Primary].unread.elapsed(now), f.inputs[Backup].unread.elapsed(now)) > answerLasts
	}
	return now-f.answeredAt > answerLasts
}

// Decided returns the number of the decision that the anchors are from.
func (f *Follower) Decided() uint64 {
	if f.answer == nil {
		return 0
	}
	return f.answer.Number
}

// Switches says which input is active in each slot.
func (f *Follower) Switches() Switches {
	if f.answer == nil {
		return nil
	}
	return f.answer.Switches
}

// Moves says how far from when they came pictures air.
func (f *Follower) Moves() Moves {
	if f.answer == nil {
		return nil
	}
	return f.answer.Moves
}

// Recorded returns what the channel takes from an input, as the voters have it.
func (f *Follower) Recorded(input Input) Selection {
	if f.answer == nil {
		return Selection{}
	}
	return f.answer.Inputs[input].Selection
}
