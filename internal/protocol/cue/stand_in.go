package cue

import (
	"maps"
	"slices"
	"time"

	"lockstep/internal/media/scte35"
)

// When the active input drops out at every site, the other fills its slots, and has the only copy of any cue that was sent
// meanwhile. Such a cue stands in for the lost one. Outcomes say which input each slot shows, so all stores come to agree on that.

// Show takes the inputs that decided slots show. shownAt returns 0 for a gap, and for a slot that it does not know.
func (b *Board) Show(shownAt func(time.Duration) Source) {
	shown := map[time.Duration]Source{}
	for _, at := range b.moments() {
		if source := shownAt(at); source != 0 {
			shown[at] = source
		} else if known := b.shown[at]; known != 0 { // its slot has been archived since
			shown[at] = known
		}
	}
	if !maps.Equal(shown, b.shown) {
		b.shown = shown
		b.resolve()
	}
}

// Showing returns the board as it would be if the slots in [from, to) were decided with an input's media. The caller must not change it.
func (b *Board) Showing(from, to time.Duration, source Source) *Board {
	isWithin := func(at time.Duration) bool { return from <= at && at < to }
	if b.isOnAir(source, from) || !slices.ContainsFunc(b.moments(), isWithin) {
		return b
	}
	supposed := *b
	supposed.Show(func(at time.Duration) Source {
		if isWithin(at) {
			return source
		}
		return 0
	})
	return &supposed
}

// moments returns the times at which it matters what is shown.
func (b *Board) moments() (all []time.Duration) {
	for _, h := range b.signals {
		if h.Source != 0 {
			all = append(append(all, h.around()...), h.At)
		}
	}
	return all
}

// around returns when a signal was sent, and how much sooner or later the other input may have sent its own.
func (s Signal) around() []time.Duration {
	return []time.Duration{s.Sent - sameSpliceWithin, s.Sent, s.Sent + sameSpliceWithin}
}

// standsIn reports whether a step counts as the active input's, which has had no chance to say the same.
// It may be the other's own, so it starts nothing over the active input's pictures until the two have been seen to agree.
func (b *Board) standsIn(s step) bool {
	fills := func(at time.Duration) bool { return b.shown[at] == s.Source && !b.isOnAir(s.Source, at) }
	if !slices.ContainsFunc(s.around(), fills) || b.inputsDiffer(max(s.Sent-Reach, b.forgotten)) {
		return false
	}
	if starts := s.Verb == scte35.Out || s.Verb == scte35.Pass; starts && !fills(s.At) && !b.inputsAgree(s) {
		return false
	}
	return s.Verb == scte35.Cancel || !b.hasTwin(s, s.Sent-repeatsWithin)
}

// inputsAgree reports whether both have lately announced some break, or said something else of a step's kind.
func (b *Board) inputsAgree(s step) bool {
	isShared := func(e step) bool { return (e.Verb == scte35.Out || e.Verb == s.Verb) && b.hasTwin(e, 0) }
	return slices.ContainsFunc(b.signals, func(h heard) bool { return h.Sent > s.Sent-Reach && slices.ContainsFunc(h.steps(), isShared) })
}

// inputsDiffer reports whether only one input has announced some break since a time, with no drop-out to explain it. Neither then speaks for the other.
func (b *Board) inputsDiffer(since time.Duration) bool {
	mayBeLost := func(at time.Duration) bool { return b.shown[at] == 0 || !b.isOnAir(b.shown[at], at) }
	isAlone := func(s step) bool { return s.Verb == scte35.Out && !b.hasTwin(s, 0) }
	return slices.ContainsFunc(b.signals, func(h heard) bool {
		return h.Source != 0 && h.Sent > since && !slices.ContainsFunc(h.around(), mayBeLost) && slices.ContainsFunc(h.steps(), isAlone)
	})
}

// hasTwin reports whether the other input has said the same since a time.
func (b *Board) hasTwin(s step, since time.Duration) bool {
	return slices.ContainsFunc(b.signals, func(h heard) bool { return h.Sent >= since && slices.ContainsFunc(h.steps(), s.isTwin) })
}

// isTwin reports whether two inputs mean one splice. They may number their events apart, and differ in delay.
func (s step) isTwin(other step) bool {
	return !s.Source.bearsOn(other.Source) && s.Verb == other.Verb && s.Type == other.Type && s.Duration == other.Duration &&
		overlap(s.At, other.At, s.planned())
}

// overlap reports whether two starts are near enough to be those of one break, which lasts so long or states no length.
func overlap(x, y, planned time.Duration) bool {
	apart := (x - y).Abs()
	return apart < repeatsWithin && (planned == 0 || apart < max(planned, sameSpliceWithin))
}

// undoes returns those of some earlier steps that s withdraws. Where one input stands in for the other, their twins go too.
func (s step) undoes(earlier []step) (undone []step) {
	for _, e := range earlier {
		undoesTwin := func(twin step) bool { return s.withdraws(twin) && e.isTwin(twin) }
		if s.withdraws(e) || (s.standIn || e.standIn) && slices.ContainsFunc(earlier, undoesTwin) {
			undone = append(undone, e)
		}
	}
	return undone
}

// startedByTwin reports whether the other input's cue has started the break that a step is for.
func (b *Board) startedByTwin(s step) bool {
	return slices.ContainsFunc(b.breaks, func(one Break) bool {
		return one.Type == s.Type && one.Planned == s.planned() && overlap(one.Start, s.At, one.Planned) && !s.Source.bearsOn(b.sourceOf(one))
	})
}

// sourceOf returns that of the signal which started a break, or 0 if that is not known.
func (b *Board) sourceOf(one Break) Source {
	for _, h := range b.signals {
		if h.Section == one.Out && h.At == one.Start {
			return h.Source
		}
	}
	return 0
}
