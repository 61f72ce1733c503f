package late

import (
	"time"

	"lockstep/internal/protocol/wire"
)

// No archive may be in reach for a long time. So a store offers each copy that it takes to another site, until a store there says
// that it has the slot too. Nothing is chosen: that store keeps its own copy if it has as good a one, and otherwise a second copy
// of this one. It offers either to the archives, and frees it on their word alone.

// asksPerPeer is how often one store is asked before the next is. Each such round also waits longer, up to maxAskRounds.
const asksPerPeer, maxAskRounds = 3, 8

func (e *entry) needsSecond() bool { return e.held && !e.Second && !e.hasSecond }

func (e *entry) holdsSecond() bool { return e != nil && e.held && e.Second }

func (e *entry) offerToSite() wire.LateOffer {
	return wire.LateOffer{LateCopy: e.offer(), Unjudged: e.Verdict == Doubted}
}

// ToSecond returns the offer of a slot's copy, if no other site is known to have the slot. The round says which store to ask.
func (b *Book) ToSecond(key Key) (offer wire.LateOffer, round int, due bool) {
	e := b.find(key)
	if e == nil || !e.needsSecond() {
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
	if e := b.find(key); unjudged.Unjudged && e.isSafe() && e.copy.Value == unjudged.Value && e.Verdict != Doubted {
		return e.offerToSite(), true
	}
	return offer, false
}

// HearHeld takes the answer to ToSecond's. It counts only for the copy that is on offer.
func (b *Book) HearHeld(key Key, answer *wire.LateOffer) {
	if e := b.find(key); e != nil && e.offer() == answer.LateCopy && e.offerToSite().Unjudged == answer.Unjudged {
		e.hasSecond = true
	}
}

// OriginOf returns that of the second copy which an offer would give.
func OriginOf(offer *wire.LateOffer) Origin {
	origin := Origin{Maker: offer.Maker, Flawed: offer.Flawed, Unsure: offer.Unsure, Second: true}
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
