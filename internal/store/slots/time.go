package slots

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/policy"
)

// Now returns the source's time, as this site sees it. Deadlines, ends and retention all go by it.
func (ch *Channel) Now() time.Duration { return ch.Source.Proven(&ch.Clock.Now) }

// HostNow returns the same by this node's time of day.
func (ch *Channel) HostNow() time.Duration { return ch.Clock.Now.Wall.Sub(ch.Cfg.Epoch) }

// SlotAt returns the slot that has that time of the source.
func (ch *Channel) SlotAt(t time.Duration) timeline.Slot { return ch.slot.Into(t) }

// Slot returns the one that is being made.
func (ch *Channel) Slot() timeline.Slot { return ch.SlotAt(ch.Now()) }

// Late returns how long ago slot n ended.
func (ch *Channel) Late(n timeline.Slot) time.Duration { return ch.Now() - ch.slot.Times(n+1) }

// Deadline is how late a site's own copy may be.
func (ch *Channel) Deadline() time.Duration { return policy.Deadline(ch.Segment) }

// OverdueBelow returns the first slot whose deadline has not passed.
func (ch *Channel) OverdueBelow() timeline.Slot {
	return min(ch.SlotAt(ch.Now()-ch.Deadline()), ch.Cfg.End)
}

// Window returns how many slots a live manifest lists in whole segments.
func (ch *Channel) Window() timeline.Slot { return ch.Cfg.Slots(ch.Cluster.Window) }

// Horizon returns the first slot that is too far ahead to take part in.
func (ch *Channel) Horizon() timeline.Slot { return min(ch.Slot()+ch.Cfg.Slots(2), ch.Cfg.End) }

// ExpiredBelow returns the first slot inside the retention.
func (ch *Channel) ExpiredBelow() timeline.Slot { return ch.SlotAt(ch.Now() - ch.Cluster.Retention) }

// SpanOf returns the number of the archives' span that has slot n.
func (ch *Channel) SpanOf(n timeline.Slot) int64 { return n / ch.Cfg.Slots(ch.Cluster.ArchiveSpan) }

// RanThrough reports whether the store has run with no pause since slot n began.
func (ch *Channel) RanThrough(n timeline.Slot) bool {
	return ch.Late(n-1) <= ch.Clock.RanSince(ch.Clock.ResumedAt())
}

// LiveFrom returns the first slot that a live manifest may be waiting for: the start of the
// window of an edge that trails by all three segments. Once the edge is live or final, those three are
// what its first DASH Period may depend on.
func (ch *Channel) LiveFrom() timeline.Slot {
	return max(min(ch.Slot(), ch.Cfg.End)-ch.Window(), ch.ResumedFrom()) - ch.Cfg.Slots(outcome.PauseSlots)
}

// WindowFrom returns the first slot for which time may win over media. That is the start of the window
// as it was when this store and one peer were left to themselves: when they met after a pause, or when
// they lost the third site, if that was later. The first edge that they make needs no older slot.
func (ch *Channel) WindowFrom() timeline.Slot {
	together, _ := ch.Together()
	alone := agenda.NotDue
	for _, p := range ch.MembershipAt(ch.Slot()).Peers {
		if p != nil && !p.Live() {
			alone = min(alone, ch.Clock.RanSince(p.ReadyAt)) // one that only looked in as it started was never there
		}
	}
	left := min(ch.SlotAt(ch.Now()-min(together, alone)), ch.Cfg.End)
	return max(ch.LiveFrom(), ch.Cfg.SegmentStart(left)-ch.Window(), ch.ResumedFrom())
}

// IsAged reports whether no live manifest waits for a range, so that media wins over time.
func (t *Track) IsAged(sp *Span) bool { return sp.To <= t.Channel.WindowFrom() && !t.blocksPeriod(sp) }

// blocksPeriod reports whether the first DASH Period after a pause waits for a range that lies just
// before the window: media with no mark of a pause leads from it into the window. So it is live after all.
func (t *Track) blocksPeriod(sp *Span) bool {
	if sp.From < t.Channel.LiveFrom() {
		return false
	}
	for n := sp.To; n <= t.Channel.WindowFrom(); n++ {
		if e := t.Decided(n); e == nil || e.Val.IsGap() || e.Val.Marks.Has(outcome.Paused) {
			return false
		}
	}
	return true
}

// shortWindow is the first window after a long pause. It is not stored, since it only orders work.
type shortWindow struct {
	from, edge timeline.Slot // as decided
}

// NoteResumed says that a short window has been decided, with that first edge.
func (ch *Channel) NoteResumed(edge timeline.Slot) {
	ch.resumed.from, ch.resumed.edge = ch.Cfg.ShortWindowFrom(edge), edge
	ch.Reconsider()
}

// ResumedFrom returns where the last short window started. No live manifest lists an earlier slot, unless the source goes back.
func (ch *Channel) ResumedFrom() timeline.Slot {
	if ch.resumed.edge == 0 || ch.Slot() < ch.resumed.edge {
		return BeforeAll
	}
	return ch.resumed.from
}
