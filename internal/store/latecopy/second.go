package latecopy

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/late"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// This file gets each late copy to a second site, by the rules in late/second.go.

// offerToSite offers slot n's copy to a store of another site, unless one has the slot. The other stores only hear of it,
// since one of them may have been asked before, and be waiting for the verdict. One that has missed that asks for it in the same way,
// and one whose copy has gone bad says so.
func (t *Track) offerToSite(n timeline.Slot) {
	ch := t.ch
	offer, round, due := ch.LateCopies.ToSecond(t.LateKey(n))
	if !due {
		var asks bool
		if offer, asks = ch.LateCopies.Unjudged(t.LateKey(n)); !asks && ch.keeper.gate.Writes(outcome.Accounted) {
			offer, asks = ch.LateCopies.Missed(t.LateKey(n))
		}
		if !asks {
			return
		}
	}
	peers := ch.Peers.All()
	if ch.Active() {
		peers = ch.MembershipAt(ch.Slot()).Peers[:]
	} else {
		offer.Channel = ch.LateCopies.NameOf(ch.ID)
	}
	peers = slices.DeleteFunc(slices.Clone(peers), func(p *health.Peer) bool { return !p.Live() || !p.Present || !p.IsStore || p.Site == ch.Site })
	for i, p := range peers {
		told := offer
		if due && i == round%len(peers) {
			told.Init = t.Init(offer.Value.Init)
		}
		ch.Tell(p, &told)
	}
}

// Admits reports whether the store would keep a second copy of a slot. While the slot is open here, its copies are the vote's.
func (t *Track) Admits(n timeline.Slot) bool {
	return !t.ch.TakenDown.Has(n) && (t.ch.Cfg == nil || t.ch.Active() && t.MayBeGap(n))
}

// Confirm tells p that the store has the slot of its offer, if it has. The answer leaves once the record of that is durable.
func (t *Track) Confirm(p *health.Peer, offer *wire.LateOffer) (has bool) {
	book, key := &t.ch.LateCopies, t.LateKey(offer.Slot)
	t.carryOut(offer.Slot, book.Rejudge(key, offer, t.ch.Clock.Running()))
	t.ch.keeper.HearHolder(p, key, offer)
	if judged, knows := book.Judged(key, offer); knows {
		t.ch.Tell(p, &judged)
	}
	if has = book.Covers(key, late.OriginOf(offer)); has {
		t.ch.Tell(p, &wire.LateOffer{LateCopy: offer.LateCopy, Unjudged: offer.Unjudged, Held: true})
	}
	return has
}

// HearHolder takes what a message shows of p's own copy.
func (k *Keeper) HearHolder(p *health.Peer, key late.Key, m *wire.LateOffer) {
	k.watchPartners()
	if !slices.ContainsFunc(k.partners, func(known partner) bool { return known.Peer == p }) {
		k.partners = append(k.partners, partner{p, p.Stamp.Incarnation})
	}
	if m.Held {
		k.book.LateCopies.HearHeld(key, p.Name, m)
	} else {
		k.book.LateCopies.HearOffer(key, p.Name, m, k.book.Clock.Running())
	}
}

// partner is a store that has said that it holds some late copy.
type partner struct {
	*health.Peer
	incarnation uint32
}

// watchPartners has the copies offered again whose partner has forgotten its own, or is presumed down.
func (k *Keeper) watchPartners() {
	k.partners = slices.DeleteFunc(k.partners, func(p partner) bool {
		isDown := !p.Live() && k.book.Clock.RanSince(p.PromptAt) >= policy.PresumedDown
		isLost := isDown || p.Stamp.Incarnation != p.incarnation
		if isLost {
			k.book.LateCopies.LoseStore(p.Name, k.book.Clock.Running())
		}
		return isLost
	})
}

// BeginFetch reports whether a second copy may be fetched now. If so, EndFetch must follow.
func (k *Keeper) BeginFetch(key late.Key) bool {
	book := &k.book.LateCopies
	if k.fetching[key] || k.book.Self.CannotWrite || !k.HasRoom() || !book.HasRoom(key) || book.AwaitsVerdict(key) {
		return false
	}
	k.fetching[key] = true
	return true
}

// EndFetch says that it is over, for better or worse.
func (k *Keeper) EndFetch(key late.Key) { delete(k.fetching, key) }

// KeepSecond takes the durable copy that was fetched for p's offer.
func (t *Track) KeepSecond(p *health.Peer, offer *wire.LateOffer, c slots.Copy) {
	n, origin := offer.Slot, late.OriginOf(offer)
	if !t.Admits(n) || t.ch.LateCopies.AwaitsVerdict(t.LateKey(n)) {
		return
	}
	if t.KeepNamed(c.Init, offer.Init); t.Init(c.Init) == nil {
		return
	}
	if t.ch.Cfg == nil {
		t.ch.keeper.save(t.ch.LateCopies.Name(t.ch.ID, offer.Channel))
	}
	origin.Unsure = !t.IsGap(n)
	t.take(n, c, origin)
	t.Confirm(p, offer)
}
