// Package loans keeps in memory the copies that a store's disk has refused, so that the other sites can save them.
//
// A site offers only what is on its disk. Without this, a slot that only a full store's encoder has would become a gap beside two
// sites with room. Such a store lends its copy instead: the others fetch it, sync it, and offer it as theirs.
//
// Invariant: a loan binds nothing, and is never acknowledged as saved. Losing one is no worse than refusing its upload.
package loans

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// MaxBytes bounds all the copies that a store keeps so.
const MaxBytes = 512 << 20

// Loan is one such copy.
type Loan struct {
	slots.Place
	Value  outcome.Value
	Flawed bool
	Body   []byte // it never changes

	takenAt time.Duration // running time
}

// Book is a store's loans. The zero Book has none.
type Book struct {
	byPlace map[slots.Place]*Loan
	list    []*Loan // the same, in a repeatable order
	bytes   int64
	sweptAt time.Duration
}

// Of returns the loan of a slot, or nil.
func (b *Book) Of(t *slots.Track, n timeline.Slot) *Loan {
	return b.byPlace[slots.Place{Track: t, Slot: n}]
}

// All returns every loan.
func (b *Book) All() []*Loan { return b.list }

// Wants reports whether a refused upload is worth keeping. An encoder may never send a slot again, so a live one is kept
// until it is known whether the others have it. The last of the memory goes to the slots that they lack.
func (b *Book) Wants(t *slots.Track, n timeline.Slot) bool {
	switch {
	case b.Of(t, n) != nil:
		return false
	case t.IsGap(n):
		return t.Channel.LateCopies.Awaits(t.LateKey(n)) && b.bytes < MaxBytes/2
	case isLacked(t.Open().At(n)):
		return b.bytes < MaxBytes
	}
	return t.Awaits(n) && (isLive(t, n) || !t.Channel.EncoderResends()) && b.bytes < MaxBytes*3/4
}

// Take keeps a complete copy, if it is still wanted.
func (b *Book) Take(loan Loan) bool {
	if !b.Wants(loan.Track, loan.Slot) {
		return false
	}
	if b.byPlace == nil {
		b.byPlace = map[slots.Place]*Loan{}
	}
	loan.takenAt = loan.Track.Channel.Clock.Running()
	b.byPlace[loan.Place], b.list = &loan, append(b.list, &loan)
	b.bytes += int64(loan.Value.Size)
	return true
}

// isLive reports whether the other sites may yet have to say that they lack slot n.
func isLive(t *slots.Track, n timeline.Slot) bool {
	return t.Channel.Late(n) < outcome.PauseSlots*t.Channel.Segment
}

// isUnoffered reports whether no site is known to have a copy on its disk.
func isUnoffered(sp *slots.Span) bool { return slots.NoPeerOffers(sp) && !sp.Val.HasCopy() }

// isLacked is isUnoffered, if a peer has also said that its encoder brings none.
func isLacked(sp *slots.Span) bool { return slots.IsLacked(sp) && !sp.Val.HasCopy() }

// Tell lends a range's copy once the others need it, and reports whether that is news. A peer takes a loan without ranking it,
// so a site that may have a better copy is first given half a segment. While no pair has room, the last of it goes only to slots that a site lacks.
func (b *Book) Tell(t *slots.Track, sp *slots.Span, scene *policy.Scene, pairHasRoom bool) bool {
	r := &sp.Val
	if !r.InMemory || !r.Lent[r.Me].IsGap() {
		return false
	}
	scene.Due = min(scene.Due, scene.Now+policy.Chores)
	isNeeded := isLacked(sp) || pairHasRoom && isUnoffered(sp)
	isDue := r.PeersEmpty() || isNeeded && scene.Late >= scene.Segment/2
	if isDue {
		r.Lent[r.Me] = b.Of(t, sp.From).Value
	}
	return isDue
}

// Sweep drops the loans that are of no more use.
func (b *Book) Sweep(now time.Duration) {
	if now-b.sweptAt < policy.Chores {
		return
	}
	b.sweptAt = now
	b.list = slices.DeleteFunc(b.list, func(loan *Loan) bool {
		if loan.isOfUse() {
			return false
		}
		b.drop(loan)
		return true
	})
}

func (l *Loan) isOfUse() bool {
	t, ch := l.Track, l.Track.Channel
	if !ch.Active() {
		return false
	}
	recent := ch.Clock.RanSince(l.takenAt) < ch.Cluster.WaitForSite
	if t.IsGap(l.Slot) {
		return ch.LateCopies.Awaits(t.LateKey(l.Slot)) && !ch.TakenDown.Has(l.Slot) // the archives fetch it from here
	}
	sp := t.Open().At(l.Slot)
	if sp == nil || sp.Val.HasCopy() {
		return false
	}
	isLent := !sp.Val.Lent[ch.Site].IsGap()
	mayBeTheLast := isUnoffered(sp) && !ch.EncoderResends()
	awaitsRoom := isLent && isLacked(sp) // the peers wait for it for as long as they are full
	return awaitsRoom || recent && (isLent || mayBeTheLast || isLacked(sp) || isLive(t, l.Slot))
}

func (b *Book) drop(loan *Loan) {
	t, ch := loan.Track, loan.Track.Channel
	delete(b.byPlace, loan.Place)
	b.bytes -= int64(loan.Value.Size)
	sp := t.Open().At(loan.Slot)
	if sp != nil {
		sp.Val.InMemory, sp.Val.Lent[ch.Site], sp.Val.ToldAt = false, outcome.Value{}, slots.Untold
		ch.Reconsider()
	}
}

// Sort returns which of an encoder's pending slots a store that refuses uploads should be sent first, and which it has lent already.
// An encoder that is refused tries only its oldest slot again, and so would never come to the one that the others lack.
func (b *Book) Sort(t *slots.Track, from, to timeline.Slot, most int) (first, lent []timeline.Slot) {
	open := t.Open().Within(from, to)
	for i := range open[:min(len(open), most)] {
		sp := &open[i]
		n := max(sp.From, from)
		if !sp.Val.Lent[t.Channel.Site].IsGap() {
			lent = append(lent, n)
		} else if isLacked(sp) && b.Wants(t, n) {
			first = append(first, n)
		}
	}
	return first, lent
}
