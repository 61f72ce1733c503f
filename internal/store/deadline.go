package store

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// now returns the source's time, as this site sees it.
func (ch *channel) now() time.Duration { return ch.clock.Now(ch.s.now) }

func (ch *channel) slotAt(t time.Duration) timeline.Slot { return ch.cfg.Segment.Into(t) }

func (ch *channel) slot() timeline.Slot { return ch.slotAt(ch.now()) }

// late returns how long ago slot n ended.
func (ch *channel) late(n timeline.Slot) time.Duration { return ch.now() - ch.cfg.Segment.Times(n+1) }

// deadline is how late a site's own copy may be.
func (ch *channel) deadline() time.Duration { return ch.segment * 3 / 2 }

// overdueBelow returns the first slot whose deadline has not passed.
func (ch *channel) overdueBelow() timeline.Slot {
	return min(ch.slotAt(ch.now()-ch.deadline()), ch.cfg.End)
}

// horizon returns the first slot that is too far ahead to take part in.
func (ch *channel) horizon() timeline.Slot { return min(ch.slot()+2, ch.cfg.End) }

// liveFrom returns the first slot that a live manifest may be waiting for: the start of the
// window of an edge that trails by all three segments. Once the edge is live or final, those three are
// what its first DASH Period may depend on.
func (ch *channel) liveFrom() timeline.Slot {
	return min(ch.slot(), ch.cfg.End) - outcome.PauseSlots - ch.s.cluster.Window
}

// expiry reports whether a slot that is so late is overdue, and whether this site has also stopped
// expecting a copy of it.
func (t *track) expiry(late time.Duration, awaited bool) (overdue, expired bool) {
	ch, s := t.ch, t.ch.s
	overdue = late > ch.deadline() && s.since(s.resumedAt) > resendGrace
	return overdue, overdue && !awaited && late-ch.mayBeAhead() > ch.deadline()
}

// openExpired starts a run for every overdue slot that has none. The run finds out what the peers
// decided, or leads to a gap.
func (ch *channel) openExpired() {
	due := ch.overdueBelow()
	from := max(ch.opened, ch.floor.Below)
	if due <= from {
		return
	}
	ch.opened = due
	for _, t := range ch.tracks {
		for _, seat := range ch.seats {
			if seat.mine {
				t.openHoles(max(from, seat.from), min(due, seat.to))
			}
		}
		t.mergeBacklog()
	}
}
