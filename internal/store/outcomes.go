package store

import (
	"fmt"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/gaprule"
	"lockstep/internal/store/health"
)

// hearOutcome learns an outcome from a peer, and notes whether that peer has the bytes.
func (t *track) hearOutcome(p *health.Peer, m *wire.Outcome) {
	t.learn(m.From, m.To, m.Choice)
	t.NoteShown(m.From, p.Site, m.Choice)
}

// decide takes an outcome that this store has counted itself, and tells its peers.
func (t *track) decide(from, to timeline.Slot, choice outcome.Choice) {
	if t.IsLead() {
		choice.Marks |= t.ch.voters.TurnedAt(from)
	}
	t.learn(from, to, choice)
	t.TellOutcome(from, to, choice)
	if t.IsLead() {
		t.stepAwaitingTracks(from) // so that their votes share this sync
	}
}

// learn enters an outcome for those slots of [from, to) that this store follows.
func (t *track) learn(from, to timeline.Slot, choice outcome.Choice) {
	ch := t.ch
	from = max(from, ch.LowWatermark.Below)
	n, contradicts := t.Contradicts(from, to, choice)
	if contradicts {
		ch.halt(fmt.Sprintf("slot %d of track %s has two outcomes", n, ch.Cfg.Tracks[t.Index].Name))
		return
	}
	for {
		start, end := t.Ledger().Hole(from, to)
		if start >= end {
			return
		}
		membership := ch.MembershipAt(start)
		if from = min(end, membership.To); membership.Mine {
			if choice.Marks.Has(outcome.Resumes) {
				ch.NoteResumed(start)
			}
			t.enter(start, from, choice)
			continue
		}
		for sp := t.NextFollowed(membership, start, from); sp != nil; sp = t.NextFollowed(membership, start, from) {
			start = sp.To
			t.enter(sp.From, sp.To, choice)
		}
	}
}

func (t *track) enter(from, to timeline.Slot, choice outcome.Choice) {
	s := t.ch.s
	t.ch.News++
	open := t.Open().At(from)
	voted := open != nil && open.Val.Mine().Voted
	if open != nil && open.Val.Contested {
		s.counters.Contested += to - from
	}
	var why gaprule.Reason
	if voted && choice.IsLost() {
		why = open.Val.Why
		t.ch.report.NoteGivenUp(from, to, why)
	}
	if choice.IsMissing() {
		t.lateCopies.KeepLosers(from, to)
	}
	e := t.Enter(from, to, choice, t.ch.mayHaveForgotten(from))
	if choice.IsLost() {
		t.ch.report.NoteGap(t.Track, from, to, e.Own(), why)
	}
	t.WakeLaterParts(to - 1)
	t.formats.WantInit(from, choice.Value)
	t.formats.NoteMedia(from, choice.Value)
	t.formats.LearnNames(from, choice.Names)
	t.ch.cues.LearnCues(choice.Cues)
	if !choice.IsGap() {
		s.counters.Media++
	} else if choice.IsLost() {
		s.counters.Gaps += to - from
	} else if !choice.IsAbsent() {
		s.counters.NoText += to - from
	}
	if t.Needs(from, &e) {
		t.transfer.QueueRepair(from)
	}
	s.recovery.NoteLearned(t.ch.Late(from))
	if t.IsLead() {
		t.ch.MarkAbsent(from, to)
		t.wakeAwaitingSkips(to)
	}
	t.ch.announce(from, to, voted)
}

// hearRow learns the row's slots that are this store's or that it has inherited and, if the channel has ended, the others too.
func (ch *channel) hearRow(row outcome.Row) {
	for i, choice := range row.Tracks[:min(len(row.Tracks), len(ch.tracks))] {
		t := ch.tracks[i]
		if t.learn(row.From, row.To, choice); ch.Active() {
			t.inherit(max(row.From, ch.LowWatermark.Below), row.To, choice)
		}
	}
}

func (t *track) inherit(from, to timeline.Slot, choice outcome.Choice) {
	for _, m := range t.ch.Memberships {
		first, end := max(from, m.From), min(to, m.To)
		if !m.Inherited {
			end = min(end, t.ch.voters.End())
		}
		if t.Inherit(first, end, choice) && t.Needs(first, &t.Decided(first).Val) {
			t.transfer.QueueRepair(first)
		}
	}
}

// mayHaveForgotten reports whether the store could have held slot n before it lost state. It then counts
// itself a holder: each store has its own Holders, and one peer's may name it where the other's does not.
func (ch *channel) mayHaveForgotten(n timeline.Slot) bool {
	return ch.s.history.Now.Incarnation > 0 && !ch.MembershipAt(n).Member
}
