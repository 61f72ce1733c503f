package presentation

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// KeyRequest asks for the KeySet of the period [From, To).
type KeyRequest struct {
	Channel  *config.Channel
	From, To timeline.Slot
	First    bool // the channel has no key yet, so it waits for this one
	// Kept are the keys that the channel goes on with, where the period only adds a class.
	Kept []Key
	// TimesOnly asks for no key, but for the Until that the source now gives the set of From.
	TimesOnly bool
}

// LackingClassError comes with an answer that is sound, but has no key for some of the classes.
type LackingClassError struct{ Cause error }

func (e LackingClassError) Error() string { return e.Cause.Error() }

// Classes returns those that need a key.
func (r KeyRequest) Classes() []Class {
	return slices.DeleteFunc(ClassesIn(r.Channel, r.From), (&KeySet{Keys: r.Kept}).Has)
}

// KeyPeriod is the channel's KeyPeriod, cut in two where a change of ladder brings a class that needs a key.
func KeyPeriod(ch *config.Channel, n timeline.Slot) (from, to timeline.Slot) {
	from, to = ch.KeyPeriod(n)
	for i := ch.OpeningTracks(); i < len(ch.Tracks); i++ {
		t := &ch.Tracks[i]
		switch {
		case t.From <= from || t.From >= to || t.Kind == config.Text || slices.Contains(ClassesIn(ch, t.From-1), ClassOf(t)):
		case t.From <= n:
			from = t.From
		default:
			to = t.From
		}
	}
	return from, to
}

// ClassesIn returns, in order, the classes of the tracks that are planned for slot n. It has at least one.
func ClassesIn(ch *config.Channel, n timeline.Slot) []Class { return ClassesWithin(ch, n, n+1) }

// ClassesWithin is ClassesIn for any of the slots [from, to).
func ClassesWithin(ch *config.Channel, from, to timeline.Slot) []Class {
	classes := make([]Class, 0, Classes)
	for i := range ch.Tracks {
		t := &ch.Tracks[i]
		begins, ends := ch.Span(i)
		if max(begins, from) < min(ends, to) && t.Kind != config.Text && !slices.Contains(classes, ClassOf(t)) {
			classes = append(classes, ClassOf(t))
		}
	}
	if len(classes) == 0 {
		return append(classes, Audio)
	}
	slices.Sort(classes)
	return classes
}
