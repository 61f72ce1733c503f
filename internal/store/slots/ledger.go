package slots

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/medialog"
)

// Entry is a decided slot, or a range of gaps.
//
// Invariants: its Value never changes, unless the track turns out to be absent. While it is held, its bytes are
// durable and their files retained. Holders is only a hint: nothing is freed on it without those sites' word.
type Entry struct {
	outcome.Choice
	held  bool
	own   Own
	shown outcome.SiteSet   // peers that have said since that they hold the bytes; not stored
	at    medialog.Location // if held
	File  uint32            // the ledger file that has this entry's latest record

	learnedAt time.Duration // running time; for media, and not stored
}

// Held reports whether the chosen bytes are on this store's disk.
func (e *Entry) Held() bool { return e.held }

// Copy returns those bytes, if they are held.
func (e *Entry) Copy() Copy { return Copy{Value: e.Value, At: e.at} }

// Own returns what this site's encoder delivered.
func (e *Entry) Own() Own { return e.own }

// LearnedAt returns the running time at which media was decided here. It is 0 for a gap, and after a restart.
func (e *Entry) LearnedAt() time.Duration { return e.learnedAt }

// Sites returns those that are known to hold the bytes. Holders alone often leaves out the slowest.
func (e *Entry) Sites() outcome.SiteSet { return e.Holders | e.shown }

// Contradicts returns a slot of [from, to) that is decided for another value, if there is one.
func (t *Track) Contradicts(from, to timeline.Slot, choice outcome.Choice) (timeline.Slot, bool) {
	for _, e := range t.ledger.Within(from, to) {
		if !e.Val.SameOutcome(choice.Value) && !e.Val.IsAbsent() && !choice.IsAbsent() {
			return max(from, e.From), true
		}
	}
	return 0, false
}

// Enter takes the outcome of the undecided slots [from, to), and returns their entry. It keeps a copy of the chosen bytes, and
// frees any other. If mayHaveHeld is set, the store counts itself a holder even without a copy.
func (t *Track) Enter(from, to timeline.Slot, choice outcome.Choice, mayHaveHeld bool) Entry {
	kept, delivered := t.closeRanges(from, to, choice.Value)
	e := Entry{Choice: choice, own: delivered}
	if !kept.IsGap() {
		t.hold(from, &e, kept.At)
	} else if !choice.IsGap() && mayHaveHeld {
		e.Holders = e.Holders.With(t.Channel.Site)
	}
	if !choice.IsGap() {
		e.learnedAt = t.Channel.Clock.Running()
	}
	t.put(from, to, e)
	t.clear = max(t.clear, to)
	if choice.IsGap() || !choice.Provenance.IsZero() {
		t.WakeOtherTracks(from)
	}
	return e
}

// Inherit enters an outcome for the undecided slots of [from, to), and reports whether there were any.
// The site no longer counts as a holder, since that was another of its stores.
func (t *Track) Inherit(from, to timeline.Slot, choice outcome.Choice) (entered bool) {
	choice.Holders = choice.Holders.Without(t.Channel.Site)
	for from < to {
		start, end := t.ledger.Hole(from, to)
		if start >= end {
			break
		}
		e := Entry{Choice: choice}
		if kept, _ := t.closeRanges(start, end, choice.Value); !kept.IsGap() {
			t.hold(start, &e, kept.At)
		}
		t.put(start, end, e)
		from, entered = end, true
	}
	return entered
}

// NoteShown takes an outcome of slot n that a peer has sent. The peer names itself in it if it has the bytes.
func (t *Track) NoteShown(n timeline.Slot, peer outcome.Site, choice outcome.Choice) {
	e := t.Decided(n)
	if e != nil && e.Val.Value == choice.Value && choice.Holders.Has(peer) {
		e.Val.shown = e.Val.shown.With(peer)
	}
}

// Volunteer counts this site among the holders of the decided slot n until a restart, so that it fetches the bytes.
func (t *Track) Volunteer(n timeline.Slot) {
	e := &t.Decided(n).Val
	e.Holders = e.Holders.With(t.Channel.Site)
}

// AnswerFor is Volunteer, but is saved.
func (t *Track) AnswerFor(n timeline.Slot) {
	t.Volunteer(n)
	t.put(n, n+1, t.Decided(n).Val)
}

// Expire drops the outcomes of [from, to), and frees their copies. The caller saves the low watermark, or what is kept below that.
func (t *Track) Expire(from, to timeline.Slot) {
	for _, e := range t.ledger.Within(from, to) {
		t.Channel.ledgers.count(e.Val.File, max(e.From, from)-min(e.To, to))
		if e.Val.held {
			t.Channel.Free(e.Val.Copy())
		}
	}
	t.ledger.Delete(from, to)
	t.noteTop()
}

// TellOutcome sends an outcome to the slots' other voters.
func (t *Track) TellOutcome(from, to timeline.Slot, choice outcome.Choice) {
	m := &t.Channel.Scratch.Outcome
	*m = wire.Outcome{Track: t.Index, From: from, To: to, Choice: choice}
	t.Channel.TellVoters(from, m)
}

// hold notes that this store has slot n's bytes, and tells its peers unless the outcome says so.
func (t *Track) hold(n timeline.Slot, e *Entry, at medialog.Location) {
	e.held, e.at = true, at
	t.Channel.emptied = min(t.Channel.emptied, n)
	if site := t.Channel.Site; !e.Holders.Has(site) {
		e.Holders = e.Holders.With(site)
		t.TellOutcome(n, n+1, e.Choice)
	}
}

// put adds or replaces an entry, in memory and in the log.
func (t *Track) put(from, to timeline.Slot, e Entry) {
	files := &t.Channel.ledgers
	if old := t.Decided(from); old != nil {
		files.count(old.Val.File, from-to)
	}
	e.File = t.Channel.Commits.LedgerNumber
	files.count(e.File, to-from)
	files.noteRecord(e.File)
	t.set(from, to, e)
	t.saveEntry(from, to, e)
}

func (t *Track) set(from, to timeline.Slot, e Entry) {
	t.top = max(t.top, to)
	if last := len(t.ledger) - 1; e.IsGap() && last >= 0 && t.ledger[last].To == from && t.ledger[last].Val == e {
		t.ledger[last].To = to
		return
	}
	if size := len(t.ledger); size == cap(t.ledger) { // ledgers are most of a store's own memory, and append would add up to as much again
		t.ledger = append(slices.Grow(span.Map[Entry](nil), size+size/8+4), t.ledger...)
	}
	t.ledger.Set(from, to, e)
}

// Needs reports whether a segment would be at fewer than two sites without this store: its site was
// counted as a holder, or another holder is presumed down. It may come to that if the store has inherited the slot.
func (t *Track) Needs(n timeline.Slot, e *Entry) bool {
	ch := t.Channel
	isLacked := !e.IsGap() && !e.Held() && !ch.TakenDown.Has(n)
	return isLacked && (e.Holders&ch.missed(n).With(ch.Site) != 0 || ch.inherited(n))
}

func (ch *Channel) inherited(n timeline.Slot) bool {
	return len(ch.Memberships) > 0 && ch.MembershipAt(n).Inherited
}

// SafeElsewhere reports whether both other sites are known to hold a segment, and neither is presumed down.
func (t *Track) SafeElsewhere(n timeline.Slot, e *Entry) bool {
	return (e.Sites() &^ t.Channel.missed(n)).With(t.Channel.Site) == outcome.AllSites
}

// missed returns the sites whose store for slot n is presumed down.
func (ch *Channel) missed(n timeline.Slot) outcome.SiteSet {
	if len(ch.Memberships) == 0 {
		return 0
	}
	return ch.MembershipAt(n).Missed
}
