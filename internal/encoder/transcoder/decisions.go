package transcoder

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// takeAnchors takes those that the store has given for the feed's present time base, and reports whether they are new.
func (f *feed) takeAnchors() (changed bool) {
	given := f.follower.Anchors(f.which)
	if !f.isObserved() || !f.clock.begun || slices.Equal(given, f.anchors) {
		return false
	}
	f.anchors = given
	if len(given) > 0 {
		newest := given[len(given)-1]
		f.log.Info("the feed has an anchor", "from_slot", newest.From, "offset", newest.Offset)
		f.settlePadding(given[0])
		if len(f.join.Replaced) > 0 {
			f.placeReplaced(given[0])
			f.join.Replaced = nil
		}
		if f.conceals() {
			f.readReplaced()
		}
	}
	if rec := f.recorder; rec.stretch != nil {
		rec.setAnchors(rec.stretch, given)
		rec.joinIfRecalled()
	}
	// Corrections of drift do not apply to a picture from before them, so a feed that has stopped keeps its time.
	if len(given) == 0 || f.kept.waits || f.now.Mono-f.clock.at < keepFor {
		f.setClock()
	}
	return true
}

// anchorOf returns the anchor that places slot n.
func (f *feed) anchorOf(n timeline.Slot) (a anchor.Anchor, placed bool) {
	for _, a := range f.anchors {
		if a.From <= n && n < a.Until {
			return a, true
		}
	}
	return anchor.Anchor{}, false
}

// isActiveIn reports whether slot n is this feed's, and not another's.
func (f *feed) isActiveIn(n timeline.Slot) bool {
	isRemoved := f.which == anchor.Backup && !f.cfg.Feed.HasBackup() // it then goes on until the primary takes over
	return (isRemoved || f.switches.At(n) == f.which) && f.from <= n && n < f.until
}

// hasTurn reports whether slot n is to be made from this feed.
func (f *feed) hasTurn(n timeline.Slot) bool {
	return f.isActiveIn(n) || (f.fill.gives(f.which, n) || f.backfill.Has(n)) && f.replacedBy == nil && f.replaces == nil
}

// turnEnd returns the first slot after n for which hasTurn differs.
func (f *feed) turnEnd(n timeline.Slot) timeline.Slot {
	end := n
	for end < config.Forever && f.hasTurn(end) == f.hasTurn(n) {
		next := firstAfter(end, f.from, f.until, f.fill.from, f.fill.until)
		next = min(next, firstAfter(end, f.backfill...))
		for _, s := range f.switches {
			next = firstAfter(end, next, s.From)
		}
		end = next
	}
	return end
}

// decisionEnd returns the first slot after n whose turn or anchor may differ.
func (f *feed) decisionEnd(n timeline.Slot) timeline.Slot {
	end := f.turnEnd(n)
	for _, a := range f.anchors {
		end = firstAfter(n, end, a.From, a.Until)
	}
	return end
}

func firstAfter(n timeline.Slot, slots ...timeline.Slot) timeline.Slot {
	first := config.Forever
	for _, slot := range slots {
		if slot > n {
			first = min(first, slot)
		}
	}
	return first
}

// trimRuns ends each run where its slots have become another feed's, or another anchor's.
func (f *feed) trimRuns() {
	f.discardEarly(func(was anchor.Anchor) bool { return !f.placesAlike(was.From, was) || !f.hasTurn(was.From) })
	for _, r := range f.runs {
		n := max(r.firstUnmade(), r.input.joinedIn)
		// A run that has all its input may be of the time base before, whose frames keep the anchor that they had.
		end := f.turnEnd(n)
		if !r.ending {
			end = f.decisionEnd(n)
		}
		switch {
		case r.over || n >= r.until:
		case !f.hasTurn(n) || !r.ending && !f.placesAlike(n, r.anchor):
			r.abort()
		default:
			r.endBefore(end)
		}
	}
}

func (f *feed) placesAlike(n timeline.Slot, was anchor.Anchor) bool {
	is, placed := f.anchorOf(n)
	return placed && is.Offset == was.Offset
}

// firstUnmade returns the first slot that some track of the run has yet to finish.
func (r *Run) firstUnmade() timeline.Slot {
	n := config.Forever
	for _, c := range r.cutters {
		n = min(n, c.unowed)
		if len(c.pending) > 0 {
			n = min(n, c.pending[0])
		}
	}
	return n
}
