package transcoder

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// takeAnchors takes those that the store has given for the feed's present time base, and reports whether they are new.
func (ch *Channel) takeAnchors() (changed bool) {
	given := ch.follower.Anchors(ch.which)
	if !ch.isObserved() || !ch.clock.begun || slices.Equal(given, ch.anchors) {
		return false
	}
	ch.anchors = given
	if len(given) > 0 {
		newest := given[len(given)-1]
		ch.log.Info("the feed has an anchor", "from_slot", newest.From, "offset", newest.Offset)
	}
	// Corrections of drift do not apply to a picture from before them, so a feed that has stopped keeps its time.
	if len(given) == 0 || ch.now.Mono-ch.clock.at < keepFor {
		ch.setClock()
	}
	return true
}

// anchorOf returns the anchor that places slot n.
func (ch *Channel) anchorOf(n timeline.Slot) (a anchor.Anchor, placed bool) {
	for _, a := range ch.anchors {
		if a.From <= n && n < a.Until {
			return a, true
		}
	}
	return anchor.Anchor{}, false
}

// isActiveIn reports whether slot n is this feed's, and not another's.
func (ch *Channel) isActiveIn(n timeline.Slot) bool {
	isRemoved := ch.which == anchor.Backup && !ch.cfg.Feed.HasBackup() // it then goes on until the primary takes over
	return (isRemoved || ch.switches.At(n) == ch.which) && ch.from <= n && n < ch.until
}

// hasTurn reports whether slot n is to be made from this feed.
func (ch *Channel) hasTurn(n timeline.Slot) bool {
	return ch.isActiveIn(n) || ch.fill.gives(ch.which, n) && ch.replacedBy == nil && ch.replaces == nil
}

// turnEnd returns the first slot after n for which hasTurn differs.
func (ch *Channel) turnEnd(n timeline.Slot) timeline.Slot {
	end := n
	for end < config.Forever && ch.hasTurn(end) == ch.hasTurn(n) {
		next := firstAfter(end, ch.from, ch.until, ch.fill.from, ch.fill.until)
		for _, s := range ch.switches {
			next = firstAfter(end, next, s.From)
		}
		end = next
	}
	return end
}

// decisionEnd returns the first slot after n whose turn or anchor may differ.
func (ch *Channel) decisionEnd(n timeline.Slot) timeline.Slot {
	end := ch.turnEnd(n)
	for _, a := range ch.anchors {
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
func (ch *Channel) trimRuns() {
	ch.discardEarly(func(was anchor.Anchor) bool { return !ch.placesAlike(was.From, was) || !ch.hasTurn(was.From) })
	for _, r := range ch.runs {
		n := r.firstUnmade()
		// A run that has all its input may be of the time base before, whose frames keep the anchor that they had.
		end := ch.turnEnd(n)
		if !r.ending {
			end = ch.decisionEnd(n)
		}
		switch {
		case r.over || n >= r.until:
		case !ch.hasTurn(n) || !r.ending && !ch.placesAlike(n, r.anchor):
			r.abort()
		default:
			r.endBefore(end)
		}
	}
}

func (ch *Channel) placesAlike(n timeline.Slot, was anchor.Anchor) bool {
	is, placed := ch.anchorOf(n)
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
