package store

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
)

// now returns the source's time, as this site sees it.
func (ch *channel) now() time.Duration { return ch.clock.Now(ch.s.now) }

// hostNow returns the same by this host's clock.
func (ch *channel) hostNow() time.Duration { return ch.s.now.Wall.Sub(ch.cfg.Epoch) }

func (ch *channel) slotAt(t time.Duration) timeline.Slot { return ch.cfg.Segment.Into(t) }

func (ch *channel) slot() timeline.Slot { return ch.slotAt(ch.now()) }

// late returns how long ago slot n ended.
func (ch *channel) late(n timeline.Slot) time.Duration { return ch.now() - ch.cfg.Segment.Times(n+1) }

// deadline is how late a site's own copy may be.
func (ch *channel) deadline() time.Duration { return policy.Deadline(ch.segment) }

// overdueBelow returns the first slot whose deadline has not passed.
func (ch *channel) overdueBelow() timeline.Slot {
	return min(ch.slotAt(ch.now()-ch.deadline()), ch.cfg.End)
}

// window returns how many slots a live manifest lists in whole segments.
func (ch *channel) window() timeline.Slot { return ch.cfg.Slots(ch.s.cluster.Window) }

// horizon returns the first slot that is too far ahead to take part in.
func (ch *channel) horizon() timeline.Slot { return min(ch.slot()+ch.cfg.Slots(2), ch.cfg.End) }

// liveFrom returns the first slot that a live manifest may be waiting for: the start of the
// window of an edge that trails by all three segments. Once the edge is live or final, those three are
// what its first DASH Period may depend on.
func (ch *channel) liveFrom() timeline.Slot {
	return max(min(ch.slot(), ch.cfg.End)-ch.window(), ch.resumedFrom()) - ch.cfg.Slots(outcome.PauseSlots)
}

// windowFrom returns the first slot for which time may win over media. That is the start of the window
// as it was when this store and one peer were left to themselves: when they met after a pause, or when
// they lost the third site, if that was later. The first edge that they make needs no older slot.
func (ch *channel) windowFrom() timeline.Slot {
	together, _ := ch.together()
	alone := notDue
	for _, p := range ch.membershipAt(ch.slot()).peers {
		if p != nil && !ch.s.live(p) {
			alone = min(alone, ch.s.ranSince(p.readyAt)) // one that only looked in as it started was never there
		}
	}
	left := min(ch.slotAt(ch.now()-min(together, alone)), ch.cfg.End)
	return max(ch.liveFrom(), ch.cfg.SegmentStart(left)-ch.window(), ch.resumedFrom())
}

// holdsUpPeriod reports whether the first DASH Period after a pause waits for a range that lies just
// before the window: media with no mark of a pause leads from it into the window. So it is live after all.
func (t *track) holdsUpPeriod(sp *openSpan) bool {
	if sp.From < t.ch.liveFrom() {
		return false
	}
	for n := sp.To; n <= t.ch.windowFrom(); n++ {
		if e := t.ledger.At(n); e == nil || e.Val.IsGap() || e.Val.Marks.Has(outcome.Paused) {
			return false
		}
	}
	return true
}

// openExpired starts a range for every overdue slot that has none. The range finds out what the peers
// decided, or leads to a gap.
func (ch *channel) openExpired() {
	ch.openText()
	due := ch.overdueBelow()
	from := max(ch.opened, ch.lowWatermark.Below)
	if due <= from {
		return
	}
	ch.opened = due
	for _, t := range ch.tracks {
		for _, membership := range ch.memberships {
			if membership.mine {
				t.openHoles(max(from, membership.from), min(due, membership.to))
			}
		}
	}
}
