package catchup

import (
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// After a pause longer than the window, the live window starts short, so that three segments must cross
// between sites and not ten. Two marks on the lead track, which is small, bring that about. The slots of
// the first edge's whole window are decided as Skipped, so that none of them is ever an edge. Only then is
// the first edge proposed with Resumes. So the short window leaves out nothing that any viewer was shown,
// whatever the clocks say and in whatever order regions learn. journal/short-window.md has the options.

// Resuming returns the last slot that ended before this store met a peer, while that may yet become the first
// edge of a short window. It only steers: stores that differ about it lose time and nothing else. If that slot
// only lacks a copy so far, it is returned with false.
func (ch *Channel) Resuming() (first timeline.Slot, ok bool) {
	// The first meeting stands, since the bytes that follow it may fill the link so that the peer seems to come and go.
	if !ch.mayOpenWindow(ch.met, ch.LiveFrom()) {
		together, ok := ch.Together()
		first = ch.SlotAt(ch.Now()-together) - 1
		if !ok || !ch.mayOpenWindow(first, ch.LiveFrom()) || !ch.mayOpenWindow(first, ch.WindowFrom()) {
			return 0, false
		}
		ch.met = first
	}
	for ch.followsPeersSkip() {
		ch.met++
	}
	return ch.met, ch.comesInTime(ch.met)
}

// followsPeersSkip reports whether to aim one slot later, since a peer has offered the first edge as Skipped. Two stores place their meeting
// a crossing apart, which can be several parts, and each of those would otherwise take a ballot after the one before.
// It costs no time while that edge still waits for earlier slots.
func (ch *Channel) followsPeersSkip() bool {
	r := ch.Lead().Open().At(ch.met)
	skips := func(record paxos.Record) bool { return record.Offer.Marks.Has(outcome.Skipped) }
	if r == nil || !slices.ContainsFunc(r.Val.Records[:], skips) {
		return false
	}
	waits := ch.Lead().LacksOutcome(ch.Cluster.WindowFrom(ch.Cfg, ch.met), ch.met)
	return waits && ch.mayOpenWindow(ch.met+1, ch.LiveFrom()) && ch.comesInTime(ch.met+1)
}

// mayOpenWindow reports whether slot first has ended, and its whole window starts at oldest or later, is this store's,
// and has nothing that a viewer may have seen.
func (ch *Channel) mayOpenWindow(first, oldest timeline.Slot) bool {
	from := ch.Cluster.WindowFrom(ch.Cfg, first)
	if from < max(oldest, ch.LowWatermark.Below) || first >= min(ch.Slot(), ch.Cfg.End) || from >= ch.Cfg.ShortWindowFrom(first) {
		return false
	}
	membership := ch.MembershipAt(first)
	return membership.Mine && from >= membership.From && !slices.ContainsFunc(ch.Lead().Ledger().Within(from, config.Forever), mayBeEdge)
}

func mayBeEdge(e span.Span[slots.Entry]) bool { return !e.Val.Marks.Has(outcome.Skipped) }

// comesInTime reports whether the slots up to first will be decided soon. Once those before it are Skipped, no earlier
// edge can stand in for it. So the lead must have a copy there, as must every track of a slot whose deadline is far off.
func (ch *Channel) comesInTime(first timeline.Slot) bool {
	for n := ch.SlotAt(ch.Now() + policy.ResumeWait - ch.Deadline()); n <= first; n++ {
		if slices.ContainsFunc(ch.Tracks, func(t *slots.Track) bool { return ch.mayBeGap(t, n) }) {
			return false
		}
	}
	return !ch.mayBeGap(ch.Lead(), first) || !ch.mayBeGap(ch.Lead(), first-1) // first may have ended too lately to be heard of
}

// mayBeGap reports whether slot n is undecided, and no copy of it is known or on its way in.
func (ch *Channel) mayBeGap(t *slots.Track, n timeline.Slot) bool {
	r := t.Peek(n)
	return t.Awaits(n) && (r == nil || !r.Val.HasMedia()) && !ch.supply.Of(t).OnItsWay(n)
}

// ResumeMarks returns what this store proposes with a range, as to the short window.
func (ch *Channel) ResumeMarks(t *slots.Track, sp *slots.Span) outcome.Marks {
	if !t.IsLead() {
		return 0
	}
	first, ok := ch.Resuming()
	if !ok && ch.closesShort() {
		first, ok = ch.Cfg.End-1, true
	}
	if ok && sp.To <= first {
		// The peer may place the meeting a little earlier, and one slot without the mark would spoil its window.
		return outcome.Skipped.If(sp.To > ch.Cluster.WindowFrom(ch.Cfg, first)-ch.Cfg.Slots(1))
	}
	from := ch.Cluster.WindowFrom(ch.Cfg, sp.From)
	if before := t.Decided(sp.From - 1); before == nil || mayBeEdge(*before) || sp.To > sp.From+1 {
		return 0
	}
	return outcome.Resumes.If(!t.LacksOutcome(from, sp.From) && !slices.ContainsFunc(t.Ledger().Within(from, sp.From), mayBeEdge))
}

// AwaitsSkips reports whether a range would lose its chance of Resumes by being decided now. It waits only for
// slots that the whole window of a recent edge would wait for too.
func (ch *Channel) AwaitsSkips(t *slots.Track, sp *slots.Span) bool {
	if !t.IsLead() {
		return false
	}
	if last := ch.Cfg.End - 1; sp.From == last && ch.closesShort() {
		return t.LacksOutcome(ch.Cluster.WindowFrom(ch.Cfg, last), last)
	}
	first, ok := ch.Resuming()
	if !ok || sp.From < first {
		// A starved store reads old uploads before the one at first, and one slot decided meanwhile would spoil the window.
		together, _ := ch.Together()
		return !ok && first != 0 && sp.To < first && together < ch.Clock.BacklogTime()
	}
	recent := max(sp.From, ch.Slot()-ch.Cfg.Slots(2))
	return t.LacksOutcome(ch.Cluster.WindowFrom(ch.Cfg, recent), sp.From)
}

// MayBeLeftOut reports whether the short window that is being agreed would not have slot n, whose bytes can then wait.
func (ch *Channel) MayBeLeftOut(t *slots.Track, n timeline.Slot) bool {
	first, ok := ch.Resuming()
	if first == 0 || t.IsLead() || n >= ch.Cfg.ShortWindowFrom(first) {
		return false
	}
	together, _ := ch.Together()
	return ok || together < policy.RejoinSpread // the peer's offers of the first edge may be on their way
}

// PutOffBelow returns the slot below which the channel's ranges can wait, on the tracks that PutsOff names. They are those that a short
// window leaves out, and they wait for as long as any channel of the store is agreeing on one. That is two thirds of a window.
//
// Such a range is neither stepped nor told to peers, unless it may be heading for a gap. News of it is still taken and answered.
func (ch *Channel) PutOffBelow() timeline.Slot {
	now, newest := ch.Clock.Now.Mono, ch.Cfg.ShortWindowFrom(ch.Slot()-1)
	hasOlder := func(t *slots.Track) bool { return PutsOff(t) && len(t.Open()) > 0 && t.Open()[0].From < newest }
	if !slices.ContainsFunc(ch.Tracks, hasOlder) {
		return slots.BeforeAll
	}
	if first, ok := ch.Resuming(); ok {
		ch.shared.resumesUntil = now + policy.Repeat
		return ch.Cfg.ShortWindowFrom(first)
	}
	if now < ch.shared.resumesUntil {
		return ch.ResumedFrom()
	}
	return slots.BeforeAll
}

// PutsOff reports whether a track's slots wait. The lead's bring the short window about, and copies that match move no bytes.
func PutsOff(t *slots.Track) bool { return t.Differs && !t.IsLead() }
