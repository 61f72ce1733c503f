package late

import (
	"time"

	"lockstep/internal/protocol/wire"
)

// No archive may be in reach for a long time. So a store offers each copy that it takes to another site, until a store there says
// that it has the slot too. Nothing is chosen: that store keeps its own copy if it has as good a one, and otherwise a second copy
// of this one. It offers either to the archives, and frees it on their word alone. Each of the two remembers the other as its partner, and
// offers its copy again if that is lost.

// asksPerPeer is how often one store is asked before the next is. Each such round also waits longer, up to maxAskRounds.
const asksPerPeer, maxAskRounds = 3, 8

func (e *entry) needsPartner() bool { return e.held && e.partner == "" }

func (e *entry) holdsSecond() bool { return e != nil && e.held && e.Second }

func (e *entry) offerToSite() wire.LateOffer {
	return wire.LateOffer{LateCopy: e.offer(), Unjudged: e.Verdict == Doubted, Upload: e.Upload}
}

// ToSecond returns the offer of a slot's copy, if no other site is known to have the slot. The round says which store to ask.
func (b *Book) ToSecond(key Key) (offer wire.LateOffer, round int, due bool) {
	e := b.find(key)
	if e == nil || !e.needsPartner() {
		return offer, 0, false
	}
	e.asks++
	return e.offerToSite(), (e.asks - 1) / asksPerPeer, true
}

// Unjudged returns the offer of a second copy that waits for its verdict. Any store that has the verdict answers with Judged.
func (b *Book) Unjudged(key Key) (offer wire.LateOffer, waits bool) {
	if e := b.find(key); e.holdsSecond() && e.Verdict == Doubted {
		return e.offerToSite(), true
	}
	return offer, false
}

// Judged returns the offer of the same copy as one that has no verdict, if the Book has that verdict.
func (b *Book) Judged(key Key, unjudged *wire.LateOffer) (offer wire.LateOffer, knows bool) {
	switch e := b.find(key); {
	case !unjudged.Unjudged || !e.isSafe():
	case e.copy.IsGap(): // it was discarded with its verdict. Any will do, since no archive has a use for the slot
		offer = *unjudged
		offer.Unjudged, offer.Doubted = false, true
		return offer, true
	case e.copy.Value == unjudged.Value && e.Verdict != Doubted:
		return e.offerToSite(), true
	}
	return wire.LateOffer{}, false
}

// HearHeld takes the answer to ToSecond's. It counts only for the copy that is on offer.
func (b *Book) HearHeld(key Key, from string, answer *wire.LateOffer) {
	if e := b.find(key); e != nil && e.offer() == answer.LateCopy && e.offerToSite().Unjudged == answer.Unjudged {
		e.partner = from
	}
}

// HearOffer notes that a store has a slot of which this one holds a second copy, or else has lost it.
func (b *Book) HearOffer(key Key, from string, offer *wire.LateOffer, now time.Duration) {
	switch e := b.find(key); {
	case e == nil:
	case offer.Lost:
		b.losePartner(e, from, now)
	case e.holdsSecond() && e.copy.Value == offer.Value:
		e.partner = from
	}
}

// LoseStore says that another store is presumed down, or has lost its disk.
func (b *Book) LoseStore(name string, now time.Duration) {
	for _, id := range b.channelIDs() {
		for _, e := range b.channels[id].entries {
			b.losePartner(e, name, now)
		}
	}
}

func (b *Book) losePartner(e *entry, name string, now time.Duration) {
	if e.partner == name {
		e.partner, e.isOrphan, e.asks = "", true, 0
		b.planVisit(e, now)
	}
}

// Missed returns the word for its partner, if a slot's copy on disk has become unreadable.
func (b *Book) Missed(key Key) (lost wire.LateOffer, isMissed bool) {
	if e := b.find(key); b.Misses(key) && !e.lent && !e.copy.IsGap() {
		return wire.LateOffer{LateCopy: e.offer(), Lost: true}, true
	}
	return lost, false
}

// judgeSecond gives the verdict on a second copy. That is its first's to give, which has seen all the uploads. If the first is lost, or
// has been waited for long enough, the copies around it may show that they were a backlog. Otherwise nobody can tell.
func (b *Book) judgeSecond(e *entry, isOverdue bool) Verdict {
	switch {
	case (e.isOrphan || isOverdue) && b.paceAround(e).showsBacklog():
		return Genuine
	case isOverdue:
		return SlowClock
	}
	return Doubted
}

// paceAround returns that of the uploads in sequence with an entry's, as far either way as a Pace ever looks.
func (b *Book) paceAround(e *entry) *Pace {
	pace, parts := new(Pace), e.Upload.Parts
	if e.Upload.Segment == 0 {
		return pace
	}
	for n := e.Slot - sureSegments*parts; n <= e.Slot+sureSegments*parts; n++ {
		if n > e.Slot && n > pace.present.last.Slot+quietSegments*parts {
			break
		}
		if behind, isKnown := b.uploadOf(upload{Key{e.Channel, e.Track, n}, e.Maker}); isKnown {
			pace.Note(Upload{Slot: n, Behind: behind, IsOld: true, Segment: e.Upload.Segment, Parts: parts})
		}
	}
	return pace
}

// IsAtTwoSites reports whether a slot has a copy here, and one at another site.
func (b *Book) IsAtTwoSites(key Key) bool {
	e := b.find(key)
	return e != nil && e.held && e.partner != ""
}

// IsDone reports whether the archives need a slot's copy no longer.
func (b *Book) IsDone(key Key) bool {
	e := b.find(key)
	return e != nil && e.done
}

// OriginOf returns that of the second copy which an offer would give.
func OriginOf(offer *wire.LateOffer) Origin {
	origin := Origin{Maker: offer.Maker, Flawed: offer.Flawed, Unsure: offer.Unsure, Second: true, Upload: offer.Upload}
	if offer.Unjudged {
		origin.Verdict = Doubted
	} else if offer.Doubted {
		origin.Verdict = SlowClock
	}
	return origin
}

// Rejudge gives a second copy the verdict that its first has had since.
func (b *Book) Rejudge(key Key, offer *wire.LateOffer, now time.Duration) Actions {
	e := b.find(key)
	isJudged := e.holdsSecond() && e.copy.Value == offer.Value && !offer.Unjudged
	if !isJudged || e.Verdict == OriginOf(offer).Verdict {
		return Actions{}
	}
	judged := e.state
	judged.Verdict = OriginOf(offer).Verdict
	return b.set(e, judged, now)
}

// Covers reports whether the slot has as good a copy as one of that origin, here or in the archives.
func (b *Book) Covers(key Key, origin Origin) bool {
	e := b.find(key)
	return e.isSafe() && !origin.outranks(e.Origin)
}

// AwaitsVerdict reports whether the slot has a copy of this site's that may yet turn out to be good.
func (b *Book) AwaitsVerdict(key Key) bool {
	e := b.find(key)
	return e.isSafe() && !e.Second && e.Verdict == Doubted
}
