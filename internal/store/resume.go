package store

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/policy"
)

// After a pause longer than the window, the live window starts short, so that three segments must cross
// between sites and not ten. Two marks on the lead track, which is small, bring that about. The slots of
// the first edge's whole window are decided as Skipped, so that none of them is ever an edge. Only then is
// the first edge proposed with Resumes. So the short window leaves out nothing that any viewer was shown,
// whatever the clocks say and in whatever order regions learn. journal/short-window.md has the options.

// together returns how long this store has had a peer, if it has one. It is not running time, or the
// meeting would seem ever later to a store that is overloaded, and it would go on skipping slots.
func (ch *channel) together() (longest time.Duration, ok bool) {
	for _, p := range ch.membershipAt(ch.slot()).peers {
		if ch.s.live(p) {
			longest, ok = max(longest, ch.s.since(p.metAt)), true
		}
	}
	return longest, ok
}

// resuming returns the last slot that ended before this store met a peer, while that may yet become the first
// edge of a short window. It only steers: stores that differ about it lose time and nothing else. If that slot
// only lacks a copy so far, it is returned with false.
func (ch *channel) resuming() (first timeline.Slot, ok bool) {
	// The first meeting stands, since the bytes that follow it may fill the link so that the peer seems to come and go.
	if !ch.mayOpenWindow(ch.resumed.met, ch.liveFrom()) {
		together, ok := ch.together()
		first = ch.slotAt(ch.now()-together) - 1
		if !ok || !ch.mayOpenWindow(first, ch.liveFrom()) || !ch.mayOpenWindow(first, ch.windowFrom()) {
			return 0, false
		}
		ch.resumed.met = first
	}
	return ch.resumed.met, ch.comesInTime(ch.resumed.met)
}

// mayOpenWindow reports whether slot first has ended, and its whole window starts at oldest or later, is this store's,
// and has nothing that a viewer may have seen.
func (ch *channel) mayOpenWindow(first, oldest timeline.Slot) bool {
	from := ch.s.cluster.WindowFrom(ch.cfg, first)
	if from < max(oldest, ch.lowWatermark.Below) || first >= min(ch.slot(), ch.cfg.End) || from >= ch.cfg.ShortWindowFrom(first) {
		return false
	}
	membership := ch.membershipAt(first)
	return membership.mine && from >= membership.from && !slices.ContainsFunc(ch.lead().ledger.Within(from, config.Forever), mayBeEdge)
}

func mayBeEdge(e span.Span[entry]) bool { return !e.Val.Marks.Has(outcome.Skipped) }

// comesInTime reports whether the slots up to first will be decided soon. Once those before it are Skipped, no earlier
// edge can stand in for it. So the lead must have a copy there, as must every track of a slot whose deadline is far off.
func (ch *channel) comesInTime(first timeline.Slot) bool {
	for n := ch.slotAt(ch.now() + policy.ResumeWait - ch.deadline()); n <= first; n++ {
		if slices.ContainsFunc(ch.tracks, func(t *track) bool { return t.mayBeGap(n) }) {
			return false
		}
	}
	return !ch.lead().mayBeGap(first) || !ch.lead().mayBeGap(first-1) // first may have ended too lately to be heard of
}

// mayBeGap reports whether slot n is undecided, and no copy of it is known or on its way in.
func (t *track) mayBeGap(n timeline.Slot) bool {
	r := t.open.At(n)
	return t.awaits(n) && (r == nil || !r.Val.hasMedia()) && !t.uploading(n, n+1)
}

// resumeMarks returns what this store proposes with a range, as to the short window.
func (t *track) resumeMarks(sp *openSpan) outcome.Marks {
	ch := t.ch
	if t != ch.lead() {
		return 0
	}
	if first, ok := ch.resuming(); ok && sp.To <= first {
		// The peer may place the meeting a little earlier, and one slot without the mark would spoil its window.
		return outcome.Skipped.If(sp.To > ch.s.cluster.WindowFrom(ch.cfg, first)-ch.cfg.Slots(1))
	}
	from := ch.s.cluster.WindowFrom(ch.cfg, sp.From)
	if before := t.ledger.At(sp.From - 1); before == nil || mayBeEdge(*before) || sp.To > sp.From+1 {
		return 0
	}
	start, end := t.ledger.Hole(from, sp.From)
	return outcome.Resumes.If(start >= end && !slices.ContainsFunc(t.ledger.Within(from, sp.From), mayBeEdge))
}

// awaitsSkips reports whether a range would lose its chance of Resumes by being decided now. It waits only for
// slots that the whole window of a recent edge would wait for too.
func (t *track) awaitsSkips(sp *openSpan) bool {
	if t != t.ch.lead() {
		return false
	}
	first, ok := t.ch.resuming()
	if !ok || sp.From < first {
		// A starved store reads old uploads before the one at first, and one slot decided meanwhile would spoil the window.
		together, _ := t.ch.together()
		return !ok && first != 0 && sp.To < first && together < t.ch.s.backlogTime()
	}
	recent := max(sp.From, t.ch.slot()-t.ch.cfg.Slots(2))
	start, end := t.ledger.Hole(t.ch.s.cluster.WindowFrom(t.ch.cfg, recent), sp.From)
	return start < end
}

// mayBeLeftOut reports whether the short window that is being agreed would not have slot n, whose bytes can then wait.
func (t *track) mayBeLeftOut(n timeline.Slot) bool {
	ch := t.ch
	first, ok := ch.resuming()
	if first == 0 || t == ch.lead() || n >= ch.cfg.ShortWindowFrom(first) {
		return false
	}
	together, _ := ch.together()
	return ok || together < policy.RejoinSpread // the peer's offers of the first edge may be on their way
}

// resumedFrom returns where the last short window started. No live manifest lists an earlier slot, unless the source goes back.
func (ch *channel) resumedFrom() timeline.Slot {
	if ch.resumed.edge == 0 || ch.slot() < ch.resumed.edge {
		return beforeAll
	}
	return ch.resumed.from
}

// shortWindow is the first window after a long pause. It is not stored, since it only orders work.
type shortWindow struct {
	met        timeline.Slot // the edge that this store last aimed for
	from, edge timeline.Slot // as decided
}

func (ch *channel) noteResumed(edge timeline.Slot) {
	ch.resumed.from, ch.resumed.edge = ch.cfg.ShortWindowFrom(edge), edge
	ch.reconsider()
}

// mayResumeFrom reports whether this store has voted for a short window at or above slot n, or learned of one.
func (ch *channel) mayResumeFrom(n timeline.Slot) bool {
	t := ch.lead()
	return slices.ContainsFunc(t.ledger.Within(n, config.Forever), func(e span.Span[entry]) bool { return e.Val.Marks.Has(outcome.Resumes) }) ||
		slices.ContainsFunc(t.open.Within(n, config.Forever), func(r openSpan) bool { return r.Val.Mine().Vote.Marks.Has(outcome.Resumes) })
}
