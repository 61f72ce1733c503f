package store

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// entry is a decided slot, or a range of gaps.
//
// Invariants: its Value never changes, unless the track turns out to be absent. While it is held, its bytes are
// durable and their files retained. Holders is only a hint: nothing is freed on it without those sites' word.
type entry struct {
	outcome.Choice
	held  bool
	own   own
	shown outcome.SiteSet // peers that have said since that they hold the bytes; not stored
	at    Location        // if held
	file  uint32          // the ledger file that has this entry's latest record

	learnedAt time.Duration // running time; for media, and not stored
}

// sites returns those that are known to hold the bytes. Holders alone often leaves out the slowest.
func (e *entry) sites() outcome.SiteSet { return e.Holders | e.shown }

// hearOutcome learns an outcome from a peer, and notes whether that peer has the bytes.
func (t *track) hearOutcome(p *peer, m *wire.Outcome) {
	t.learn(m.From, m.To, m.Choice)
	if e := t.ledger.At(m.From); e != nil && e.Val.Value == m.Choice.Value && m.Choice.Holders.Has(p.site) {
		e.Val.shown = e.Val.shown.With(p.site)
	}
}

func (t *track) tellOutcome(from, to timeline.Slot, choice outcome.Choice) {
	for _, p := range t.ch.membershipAt(from).peers {
		t.ch.tell(p, &wire.Outcome{Track: t.index, From: from, To: to, Choice: choice})
	}
}

// decide takes an outcome that this store has counted itself, and tells its peers.
func (t *track) decide(from, to timeline.Slot, choice outcome.Choice) {
	if t == t.ch.lead() {
		choice.Marks |= t.ch.turnedAt(from)
	}
	t.learn(from, to, choice)
	t.tellOutcome(from, to, choice)
}

// learn enters an outcome for those slots of [from, to) that this store follows.
func (t *track) learn(from, to timeline.Slot, choice outcome.Choice) {
	ch := t.ch
	from = max(from, ch.lowWatermark.Below)
	for _, e := range t.ledger.Within(from, to) {
		if e.Val.Value != choice.Value && !e.Val.IsAbsent() && !choice.IsAbsent() {
			ch.halt(fmt.Sprintf("slot %d of track %s has two outcomes", max(from, e.From), ch.cfg.Tracks[t.index].Name))
			return
		}
	}
	for {
		start, end := t.ledger.Hole(from, to)
		if start >= end {
			return
		}
		membership := ch.membershipAt(start)
		if from = min(end, membership.to); membership.mine {
			if choice.Marks.Has(outcome.Resumes) {
				ch.noteResumed(start)
			}
			t.enter(start, from, choice)
			continue
		}
		for _, sp := range slices.Clone(t.open.Within(start, from)) {
			if membership.follows(&sp.Val) {
				t.enter(sp.From, sp.To, choice)
			}
		}
	}
}

func (t *track) enter(from, to timeline.Slot, choice outcome.Choice) {
	s := t.ch.s
	open := t.open.At(from)
	voted := open != nil && open.Val.Mine().Voted
	if voted && choice.IsLost() {
		t.ch.noteGivenUp(from, to, open.Val.Why)
	}
	if choice.IsLost() {
		t.keepLosers(from, to)
	}
	kept, delivered := t.closeRanges(from, to, choice.Value)
	e := entry{Choice: choice, own: delivered}
	if !kept.IsGap() {
		t.hold(from, &e, kept.At)
	} else if !choice.IsGap() && t.ch.mayHaveForgotten(from) {
		e.Holders = e.Holders.With(s.site)
	}
	if !choice.IsGap() {
		e.learnedAt = s.running()
	}
	t.put(from, to, e)
	t.wantInit(from, choice.Value)
	t.noteMedia(from, choice.Value)
	t.learnNames(from, choice.Names)
	t.ch.learnCues(choice.Cues)
	t.clear = max(t.clear, to)
	if !choice.IsGap() {
		s.counters.Media++
	} else if choice.IsLost() {
		s.counters.Gaps += to - from
	} else if !choice.IsAbsent() {
		s.counters.NoText += to - from
	}
	if t.needs(from, &e) {
		t.queueRepair(from)
	}
	if s.recovery.running && t.ch.late(from) > s.since(s.recovery.beganAt) {
		s.recovery.learnedAt = s.running() // later slots do not count: the other sites may be publishing
	}
	if t == t.ch.lead() {
		t.ch.markAbsent(from, to)
	}
	t.ch.announce(from, to, voted)
}

// hold notes that this store has slot n's bytes, and tells its peers unless the outcome says so.
func (t *track) hold(n timeline.Slot, e *entry, at Location) {
	e.held, e.at = true, at
	t.ch.archives.emptied = min(t.ch.archives.emptied, n)
	if site := t.ch.s.site; !e.Holders.Has(site) {
		e.Holders = e.Holders.With(site)
		t.tellOutcome(n, n+1, e.Choice)
	}
}

// put adds or replaces an entry, in memory and in the log.
func (t *track) put(from, to timeline.Slot, e entry) {
	s := t.ch.s
	if old := t.ledger.At(from); old != nil {
		count(s.files.ledgers, old.Val.file, from-to)
	}
	e.file = s.commits.ledgerNumber
	count(s.files.ledgers, e.file, to-from)
	s.files.recorded[e.file]++
	t.set(from, to, e)
	t.saveEntry(from, to, e)
}

func (t *track) set(from, to timeline.Slot, e entry) {
	if last := len(t.ledger) - 1; e.IsGap() && last >= 0 && t.ledger[last].To == from && t.ledger[last].Val == e {
		t.ledger[last].To = to
		return
	}
	t.ledger.Set(from, to, e)
}
