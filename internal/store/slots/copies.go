package slots

import (
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/late"
	"lockstep/internal/store/medialog"
)

// Copy is a complete segment on this store's disk.
type Copy = late.Copy

// CopiesOf returns slot n's late or decided copy, or else all its undecided ones. The rest are zero.
func (t *Track) CopiesOf(n timeline.Slot) (all [outcome.Sites]Copy) {
	if c, held := t.LateCopy(n); held {
		all[0] = c
	} else if e := t.Decided(n); e != nil && e.Val.held {
		all[0] = e.Val.Copy()
	} else if r := t.Peek(n); r != nil {
		all = r.Val.copies
	}
	return all
}

// HasCopy reports whether c is among CopiesOf(n).
func (t *Track) HasCopy(n timeline.Slot, c Copy) bool {
	all := t.CopiesOf(n)
	return slices.Contains(all[:], c)
}

// LateKey names slot n to package late.
func (t *Track) LateKey(n timeline.Slot) late.Key {
	return late.Key{Channel: t.Channel.ID, Track: t.Index, Slot: n}
}

// IsGap reports whether slot n is known to be a gap in pictures or sound. Its late copy may outlast its outcome.
func (t *Track) IsGap(n timeline.Slot) bool {
	if e := t.Decided(n); e != nil && e.Val.IsMissing() {
		return true
	}
	return t.Channel.LateCopies.Knows(t.LateKey(n)) || n < t.Channel.LowWatermark.Below && t.oldGaps.Has(n)
}

// LateCopy returns that of the gap in slot n, if it has one.
func (t *Track) LateCopy(n timeline.Slot) (Copy, bool) {
	return t.Channel.LateCopies.Held(t.LateKey(n))
}

// KeepOpen takes a durable copy of a range's one slot. isOwn says that this site's encoder made it.
func (t *Track) KeepOpen(sp *Span, c Copy, isOwn bool) {
	r := &sp.Val
	if isOwn {
		r.own, r.ownValue = OwnComplete, c.Value
		for _, peer := range r.Others() {
			t.Compare(c.Value, r.Records[peer].Offer.Value, r.Mine().Offered())
		}
	}
	if r.Holds(c.Value) {
		return
	}
	t.Retain(sp.From, c)
	displaced := r.add(c)
	if !displaced.IsGap() {
		t.Channel.Free(displaced)
	}
	t.SaveRange(sp)
}

// add takes a copy. With no room, it displaces one that the site has neither offered nor voted for.
func (r *Range) add(c Copy) (displaced Copy) {
	i := slices.IndexFunc(r.copies[:], Copy.IsGap)
	if i < 0 {
		i = slices.IndexFunc(r.copies[:], func(held Copy) bool { return !r.Mine().Holds(held.Value) })
	}
	displaced, r.copies[i] = r.copies[i], c
	return displaced
}

// KeepDecided is KeepOpen for the decided slot n. It keeps only the chosen bytes, and only if they are not here yet.
func (t *Track) KeepDecided(n timeline.Slot, c Copy, isOwn bool) {
	sp := t.Decided(n)
	if isOwn && sp.To == sp.From+1 {
		t.Compare(c.Value, sp.Val.Value, sp.Val.own == OwnChosen)
		sp.Val.own = max(sp.Val.own, OwnComplete)
		if sp.Val.Value == c.Value {
			sp.Val.own = OwnChosen
		}
	}
	e := sp.Val
	if e.Value == c.Value && !e.held {
		t.hold(n, &e, c.At)
		t.Retain(n, c)
		t.put(n, n+1, e)
	}
}

// NoteUnread says that this site's encoder has completed slot n, if that has been decided with media, and reports whether it has.
func (t *Track) NoteUnread(n timeline.Slot) bool {
	e := t.Decided(n)
	if e == nil || e.Val.IsGap() || e.Val.IsMissing() {
		return false
	}
	e.Val.own = max(e.Val.own, OwnComplete)
	return true
}

// NoteShort says that this site's encoder finished slot n with no usable copy. It returns the slot's range, if it has one.
func (t *Track) NoteShort(n timeline.Slot) *Span {
	e := t.Decided(n)
	if e != nil && e.To == e.From+1 && e.Val.own == OwnAbsent {
		e.Val.own = OwnShort
	}
	sp := t.Undecided(n, t.Channel.Horizon())
	if sp != nil {
		sp.Val.own, t.Channel.shortBelow = max(sp.Val.own, OwnShort), max(t.Channel.shortBelow, sp.To)
		t.SaveRange(sp) // the encoder will not say it again after a restart
	}
	return sp
}

// ExpectAgain forgets the short copies from a slot that has not begun. The source has jumped back and will pass
// those slots again, so their copies rule nothing out.
func (ch *Channel) ExpectAgain(from timeline.Slot) {
	if from >= ch.shortBelow {
		return
	}
	for _, t := range ch.Tracks {
		t.unfold(from, config.Forever)
		ahead := t.open.Within(from, config.Forever)
		for i := range ahead {
			sp := &ahead[i]
			if sp.Val.own == OwnShort {
				sp.Val.own = OwnAbsent
				t.SaveRange(sp)
			}
		}
	}
}

// Relocate records that an undecided or decided copy of slot n is at another place. The caller retains that and frees the old one.
func (t *Track) Relocate(n timeline.Slot, c Copy, to medialog.Location) {
	t.unfold(n, n+1)
	r := t.open.At(n)
	if r != nil {
		r.Val.copies[slices.Index(r.Val.copies[:], c)].At = to
		t.SaveRange(r)
		return
	}
	moved := t.Decided(n).Val
	moved.at = to
	t.put(n, n+1, moved)
}

// Lose records that an undecided or decided copy of slot n cannot be read, and reports whether it was decided. The caller frees it.
func (t *Track) Lose(n timeline.Slot, c Copy) (decided bool) {
	t.unfold(n, n+1)
	r := t.open.At(n)
	if r != nil {
		_ = slices.DeleteFunc(r.Val.copies[:], func(held Copy) bool { return held == c }) // shifts and clears in place
		r.Val.own, t.Channel.shortBelow = OwnShort, max(t.Channel.shortBelow, r.To)
		t.SaveRange(r)
		return false
	}
	e := t.Decided(n).Val
	e.held, e.at = false, medialog.Location{}
	t.put(n, n+1, e)
	return true
}

// DropBytes frees the held copy of the decided slot n, and keeps its outcome. keepers are the sites that have promised to
// keep theirs. Unless it is for good, this site stays among the holders.
func (t *Track) DropBytes(n timeline.Slot, keepers outcome.SiteSet, forGood bool) {
	e := t.Decided(n).Val
	t.Channel.Free(e.Copy())
	e.held, e.at, e.Holders = false, medialog.Location{}, e.Holders|keepers
	if forGood {
		e.Holders = e.Holders.Without(t.Channel.Site)
	}
	t.put(n, n+1, e)
}

// LetExpire frees the copies of some slots, which nobody will ask for again, and keeps their outcomes.
func (ch *Channel) LetExpire(expired span.Set[timeline.Slot]) {
	for from, to := range expired.Ranges() {
		for _, t := range ch.Tracks {
			for _, e := range slices.Clone(t.ledger.Within(from, to)) {
				if e.Val.held {
					t.DropBytes(e.From, 0, true)
				}
			}
		}
	}
	ch.emptied = expired.FirstMissing(ch.EmptyBelow())
}

// EmptyBelow returns the slot up to which, from the low watermark on, LetExpire has left no copy.
func (ch *Channel) EmptyBelow() timeline.Slot { return max(ch.emptied, ch.LowWatermark.Below) }

// EachCopy visits every copy that the records name.
func (b *Book) EachCopy(visit func(Place, Copy)) {
	for t := range b.AllTracks {
		for _, e := range t.ledger {
			if e.Val.held {
				visit(Place{t, e.From}, e.Val.Copy())
			}
		}
		for r := range t.Ranges(0, config.Forever) {
			for _, c := range r.Val.copies {
				if !c.IsGap() {
					visit(Place{t, r.From}, c)
				}
			}
		}
	}
	for _, ch := range b.channels {
		b.LateCopies.EachHeld(ch.ID, func(key late.Key, c Copy) { visit(Place{ch.Tracks[key.Track], key.Slot}, c) })
	}
	for _, u := range b.Suspects.queue {
		visit(u.Place, u.Copy)
	}
}

// Held is a copy on this store's disk. Its Channel is nil if that has left the cluster file.
type Held struct {
	Ref
	Copy
	Suspect bool
	track   *Track
}

// Held returns a copy of slot n in that form.
func (t *Track) Held(n timeline.Slot, c Copy) Held { return Held{Ref: t.Ref(n), Copy: c, track: t} }

// Place returns its slot.
func (h Held) Place() Place { return Place{h.track, h.Slot} }

// AsSuspect returns what it is among the suspects, if it is one.
func (h Held) AsSuspect() Suspect { return Suspect{h.Place(), h.Copy} }

// IsLent reports whether some site lends v as a copy of the undecided slot n.
func (t *Track) IsLent(n timeline.Slot, v outcome.Value) bool {
	sp := t.open.At(n)
	return sp != nil && slices.Contains(sp.Val.Lent[:], v)
}
