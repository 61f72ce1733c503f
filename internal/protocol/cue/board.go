package cue

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
)

// Board is what a store knows of a channel's breaks. The zero Board is empty.
//
// Invariant: it depends on which signals and outcomes it has had, and not on their order. So stores that have
// told each other their signals propose the same.
type Board struct {
	signals []heard // in the order that they were sent
	decided []Break
	breaks  []Break // what follows from both, by their starts
	undone  []Break // see ListedThoughCancelled
	quiet   time.Duration
	missed  []time.Duration // see Missed
	turns   []Turn
	slips   anchor.Slips  // see Await
	settled time.Duration // see Settle
}

type heard struct {
	Signal
	parsed   scte35.Section
	recalled bool // it is from before a restart, and has not been heard or renewed since
}

// parse gives a section that cannot be read no actions.
func (s Signal) parse() heard {
	parsed, _ := scte35.Parse([]byte(s.Section))
	return heard{Signal: s, parsed: parsed}
}

func (h heard) starts() bool {
	return slices.ContainsFunc(h.parsed.Actions, func(a scte35.Action) bool { return a.Verb == scte35.Out || a.Verb == scte35.Pass })
}

// Hear takes a signal, and reports whether it is news. One that cannot be read is not.
func (b *Board) Hear(s Signal) bool {
	i := slices.IndexFunc(b.signals, func(h heard) bool { return h.Is(s) })
	switch {
	case i >= 0 && b.signals[i].recalled:
		b.signals[i].Signal, b.signals[i].recalled = slices.MinFunc([]Signal{b.signals[i].Signal, s}, bySending), false
	case i >= 0 && bySending(b.signals[i].Signal, s) <= 0:
		return false
	case i >= 0:
		b.signals[i].Signal = s
	default:
		parsed, _ := scte35.Parse([]byte(s.Section))
		if len(parsed.Actions) == 0 {
			return false
		}
		b.signals = append(b.signals, heard{Signal: s, parsed: parsed})
	}
	slices.SortFunc(b.signals, func(x, y heard) int { return bySending(x.Signal, y.Signal) })
	for i := range b.signals {
		b.signals[i].recalled = b.signals[i].recalled && !b.signals[i].repeats(s)
	}
	b.makeRoom()
	if !slices.ContainsFunc(b.signals, func(h heard) bool { return h.Is(s) }) {
		return false
	}
	b.resolve()
	return true
}

func bySending(x, y Signal) int {
	return cmp.Or(cmp.Compare(x.Sent, y.Sent), cmp.Compare(x.Order, y.Order), cmp.Compare(x.At, y.At), cmp.Compare(x.Section, y.Section), cmp.Compare(x.Lasts, y.Lasts),
		cmp.Compare(x.Source, y.Source), cmp.Compare(x.Decision, y.Decision), cmp.Compare(x.Withdrawn, y.Withdrawn))
}

// Learn takes a slot's decided breaks. No signal changes or cancels them afterwards; it can only end them.
func (b *Board) Learn(cues outcome.Cues) {
	all := merged(slices.Clone(b.decided), Unpack(cues))
	slices.SortFunc(all, byStart)
	if all = fewestBreaks(all); !slices.Equal(all, b.decided) {
		b.decided = all
		b.resolve()
	}
}

func byStart(x, y Break) int {
	return cmp.Or(cmp.Compare(x.Start, y.Start), cmp.Compare(x.Type, y.Type), cmp.Compare(x.Event, y.Event), cmp.Compare(x.Out, y.Out))
}

// Signals returns those that the board can pass on.
func (b *Board) Signals() (all []Signal) {
	for _, h := range b.signals {
		if !h.recalled || !h.starts() {
			all = append(all, h.Signal)
		}
	}
	return all
}

// Recalled returns the others. They start no break in a live slot until another store vouches for them.
func (b *Board) Recalled() (all []Signal) {
	for _, h := range b.signals {
		if h.recalled && h.starts() {
			all = append(all, h.Signal)
		}
	}
	return all
}

// Sequel returns the signals that some others lack, and that were sent after the first of those, and so could undo them.
// It starts later than they do, so an exchange of sequels comes to an end.
func (b *Board) Sequel(others []Signal) []Signal {
	if len(others) == 0 {
		return nil
	}
	first := slices.MinFunc(others, bySending)
	return slices.DeleteFunc(b.Signals(), func(s Signal) bool { return bySending(s, first) <= 0 || slices.ContainsFunc(others, s.Is) })
}

// Code saves the signals, or recalls them in place of all that the board has. A recalled signal withdraws and ends as it
// did, so a cue that is resent late does not bring its break back. But it starts no break until it is heard
// again or renewed: its own cancel may have come while the store was away.
func (b *Board) Code(c *codec.Coder) {
	var all []Signal
	for _, h := range b.signals {
		all = append(all, h.Signal)
	}
	if CodeSignals(c, &all); !c.Reading() {
		return
	}
	*b = Board{}
	for _, s := range all {
		parsed, _ := scte35.Parse([]byte(s.Section))
		b.signals = append(b.signals, heard{s, parsed, true})
	}
	b.resolve()
}

// Renew lets the recalled signals count again if peers still keep any cancel of them, which they would tell of.
// Those keep one for Reach after its splice was due, and half of that is left for the telling.
func (b *Board) Renew(now time.Duration) {
	renewed := false
	for i, h := range b.signals {
		if h.recalled && now < h.At+Reach/2 {
			b.signals[i].recalled, renewed = false, true
		}
	}
	if renewed {
		b.resolve()
	}
}

// renewedAt returns the board as Renew would have left it at the time of an old slot. While that is undecided, peers keep their cancels.
func (b *Board) renewedAt(then time.Duration) *Board {
	if !slices.ContainsFunc(b.signals, func(h heard) bool { return h.recalled }) {
		return b
	}
	past := *b
	past.signals = slices.Clone(b.signals)
	past.Renew(then)
	return &past
}

// Quiet returns the time after which nothing on the board is due or running.
func (b *Board) Quiet() time.Duration { return b.quiet }

// Missed has a break that starts then listed even if it is over. The caller knows that no slot has it, and that no cancel can follow.
func (b *Board) Missed(start time.Duration) {
	b.missed = append(b.missed[max(0, len(b.missed)+1-MaxSignals):], start)
}

// step is one action of a signal.
type step struct {
	Signal
	scte35.Action
	timed bool          // its section gives the splice's time
	ends  time.Duration // its own entry of Ends
}

func (h heard) steps() (all []step) {
	durations := h.parsed.Durations()
	for _, a := range h.parsed.Actions {
		s := step{Signal: h.Signal, Action: a, timed: h.parsed.Timed}
		if i := slices.Index(durations, a.Duration); 0 <= i && i < len(h.Ends) {
			s.ends = h.Ends[i]
		}
		all = append(all, s)
	}
	return all
}

// planned returns how long an Out says that its break lasts, or 0.
func (s step) planned() time.Duration {
	return cmp.Or(timeline.NewRatio(1, timeline.PTSRate).Times(s.Duration), max(s.Lasts, 0))
}

// resolve plays the signals, in the order that they were sent, over the breaks that are decided.
func (b *Board) resolve() {
	var steps, cancelled []step
	b.quiet = 0
	for _, h := range b.words() {
		b.quiet = max(b.quiet, h.At, h.Sent)
		for _, next := range h.steps() {
			undone := slices.DeleteFunc(slices.Clone(steps), func(s step) bool { return !next.withdraws(s) })
			steps = slices.DeleteFunc(steps, next.withdraws)
			if next.Verb == scte35.Cancel {
				cancelled = append(cancelled, undone...)
			} else {
				steps = append(steps, next)
			}
		}
	}
	b.noteCancelled(cancelled, steps)
	slices.SortStableFunc(steps, func(x, y step) int {
		return cmp.Or(cmp.Compare(x.At, y.At), cmp.Compare(y.Verb, x.Verb)) // one break ends before the next starts
	})
	b.breaks = slices.Clone(b.decided)
	for _, s := range steps {
		switch {
		case s.Verb == scte35.In:
			b.finish(s)
		case !b.airs(s, steps):
		case s.Verb == scte35.Out:
			b.start(s)
		default:
			b.pass(s)
		}
	}
	b.breaks = slices.DeleteFunc(b.breaks, b.onlyRecalled)
	slices.SortFunc(b.breaks, byStart)
	for _, one := range b.breaks {
		b.quiet = max(b.quiet, one.end(), one.Closes)
	}
}

// onlyRecalled reports whether a break is undecided, and its start has not been heard since a restart.
func (b *Board) onlyRecalled(one Break) bool {
	return one.Opens == 0 && slices.ContainsFunc(b.signals, func(h heard) bool { return h.recalled && h.Section == one.Out && h.At == one.Start })
}

// withdraws reports whether s cancels or replaces an earlier step, which it can until that is due.
func (s step) withdraws(earlier step) bool {
	if s.Event != earlier.Event || s.Sent >= earlier.At || !s.Source.bearsOn(earlier.Source) {
		return false
	}
	if s.Verb == scte35.Cancel {
		return (s.Type == 0) == (earlier.Type == 0) // the two kinds of event are numbered apart
	}
	isForAnother := s.Number != earlier.Number && s.Number != 0 && earlier.Number != 0
	return s.Verb == earlier.Verb && s.Type == earlier.Type && s.Verb != scte35.Pass && !isForAnother
}

// follows reports whether an Out is for a later break than one that is running, and not that one's signal again. Many
// sources give every break one id, and many repeat a signal with no time while its break runs. So under the same id
// it takes another section that says when it is due, or how long it lasts.
func (s step) follows(running Break) bool {
	if s.Event != running.Event {
		return s.At > running.Start
	}
	return s.At >= running.Start+sameSpliceWithin && s.Section != running.Out && (s.timed || s.Duration > 0)
}

// outlasts reports whether an Out is for the next break under a running one's id, and comes a little early.
// A source that repeats its cue with the time that is left keeps the same end.
func (s step) outlasts(running Break, planned time.Duration) bool {
	if s.Event != running.Event || running.endless() || !s.follows(running) {
		return false
	}
	atItsEnd := running.end()-s.At < sameSpliceWithin
	return (s.timed || atItsEnd) && s.At+planned > running.end()+sameSpliceWithin || atItsEnd && planned == 0
}

// isFor reports whether a step is the hearing by which a break was started. One with no time of its own may be a later repeat.
func (s step) isFor(one Break) bool { return s.timed || (s.At-one.Start).Abs() < sameSpliceWithin }

// start adds a break, unless the event has one at that time already. It ends any other that has no end.
func (b *Board) start(s step) {
	planned := s.planned()
	fresh := Break{Event: s.Event, Type: s.Type, Start: s.At, Planned: planned, Out: s.Section}
	repeats := func(known Break) bool {
		if known.Event != s.Event || known.Type != s.Type || b.onlyRecalled(known) {
			return false
		}
		// A decided break may have started on a later hearing of the same signal.
		return known.Start <= s.At && s.At < known.end() && !s.outlasts(known, planned) || (known.Start-s.At).Abs() < repeatsWithin && known.Out == s.Section
	}
	for i := range b.breaks {
		one := &b.breaks[i]
		lostItsReturn := one.endless() && s.follows(*one) // it would hide every break for hours
		if one.Type == s.Type && (lostItsReturn || !one.Closed() && s.At < one.end() && s.outlasts(*one, planned)) {
			one.End = min(s.At, one.end())
		}
	}
	if !slices.ContainsFunc(b.breaks, repeats) {
		b.breaks = append(b.breaks, fresh)
	}
	// After a stall, it runs on until its last picture has aired, or its input leaves the air.
	if one := &b.breaks[slices.IndexFunc(b.breaks, func(known Break) bool { return repeats(known) || known.Is(fresh) })]; one.Out == s.Section && one.End == 0 && s.isFor(*one) {
		if ends := b.onAirUntil(s.Source, one.end(), s.ends); ends > one.end() {
			one.End = min(ends, one.Start+Longest)
		}
	}
}

// finish ends the break that a return is for: its own event's, or else the latest of its type, since many
// sources give a return an id of its own. Only its own event's may it make longer, and only while that runs and its input is on air.
func (b *Board) finish(s step) {
	var found *Break
	for i := range b.breaks {
		one := &b.breaks[i]
		own := one.Event == s.Event
		inTime := s.At <= one.end() || own && one.In == "" && s.Sent <= one.end()
		if one.Type != s.Type || one.Start >= s.At || !inTime || !b.mayEnd(s, *one) || b.isForOneBefore(s, *one) {
			continue
		}
		if found == nil || own || found.Event != s.Event && one.Start > found.Start {
			found = one
		}
	}
	switch {
	case found == nil || found.Closed() || found.In != "":
	case s.At > found.end() && !b.isOnAir(s.Source, s.At) && !b.hasTwin(s):
		if ends := b.onAirUntil(s.Source, found.end(), s.At); ends > found.end() {
			found.End = min(ends, found.Start+Longest)
		}
	default:
		found.End, found.In = min(s.At, found.Start+Longest), s.Section
	}
}

// isForOneBefore reports whether a return belongs to a break that ran out just before the next began.
func (b *Board) isForOneBefore(s step, next Break) bool {
	return slices.ContainsFunc(b.breaks, func(before Break) bool {
		within := sameSpliceWithin
		switch {
		case before.Type != s.Type || before.Start >= next.Start || before.In != "" && before.In != s.Section:
			return false
		case s.names(before) < s.names(next):
			return false
		case s.names(before) > s.names(next):
			within = repeatsWithin
		}
		return before.end() < s.At && s.At < before.end()+within
	})
}

// names says how exactly a step names a break: not at all, by its event, or by its number too.
// Another number rules nothing out, since some sources count their messages and not their breaks.
func (s step) names(one Break) int {
	switch {
	case s.Event != one.Event:
		return 0
	case s.Number == 0 || s.Number != one.number():
		return 1
	}
	return 2
}
