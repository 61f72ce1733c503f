package retention

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// departure is a copy that this store will give up once enough peers have said that they keep theirs.
//
// Stores may be under pressure together, and must not each rely on the other. So from the start of a
// departure a store no longer says that it keeps that copy, unless it calls the departure off, and only
// answers to this departure's own question count. Whoever began last therefore has the word of stores
// that are not leaving.
type departure struct {
	place
	kind             step
	size             int64
	nonce            uint64
	asked, keepers   outcome.SiteSet
	beganAt, askedAt time.Duration
}

func (h *departure) keepersNeeded() int {
	if h.kind == inArchiveAndStore {
		return 1
	}
	return outcome.Sites - 1
}

func (sh *shedding) departureOf(p place) int {
	return slices.IndexFunc(sh.departures, func(h *departure) bool { return h.place == p })
}

// depart starts a departure, if enough peers can be asked.
func (p place) depart(e *slots.Entry, kind step) bool {
	ch, d := p.ch, p.ch.disk
	sh := &d.shedding
	if !ch.Active() {
		return false
	}
	h := departure{place: p, kind: kind, size: int64(e.Size), beganAt: d.book.Clock.Running()}
	for _, peer := range ch.MembershipAt(p.slot).Peers {
		if peer.Live() && !sh.passedOver[peer] {
			h.asked = h.asked.With(peer.Site)
		}
	}
	if h.asked.Count() < h.keepersNeeded() || sh.departureOf(p) >= 0 {
		return false
	}
	sh.serial++
	h.nonce = sh.boot + sh.serial
	sh.departures = append(sh.departures, new(h))
	sh.departures[len(sh.departures)-1].ask()
	return true
}

func (h *departure) ask() {
	ch := h.ch
	h.askedAt = ch.Clock.Now.Mono
	for _, peer := range h.awaited() {
		ch.Tell(peer, &wire.Leaving{Track: h.t.Index, Slot: h.slot, Nonce: h.nonce, Take: h.kind == handedOver})
	}
}

func (h *departure) awaited() (peers []*health.Peer) {
	for _, peer := range h.ch.MembershipAt(h.slot).Peers {
		if peer != nil && (h.asked &^ h.keepers).Has(peer.Site) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// tendDepartures repeats questions, and does without a peer that is too slow for the rest of the step.
func (d *Disk) tendDepartures() {
	sh := &d.shedding
	sh.departures = slices.DeleteFunc(sh.departures, func(h *departure) bool {
		switch {
		case !h.ch.Active():
			return true
		case d.book.Clock.RanSince(h.beganAt) > policy.HandOver:
			for _, peer := range h.awaited() {
				sh.passedOver[peer] = true
			}
			return true
		case d.book.Clock.Since(h.askedAt) >= policy.Repeat:
			h.ask()
		}
		return false
	})
}

// HearLeaving tells a peer whether it can rely on this store's copy, which it cannot if the store has lost state.
// It reports whether the store must now fetch the copy.
func (ch *Channel) HearLeaving(t *slots.Track, p *health.Peer, m *wire.Leaving, lostState bool) (repair bool) {
	d, answer := ch.disk, &wire.Staying{Leaving: *m}
	defer ch.Tell(p, answer)
	sp := t.Decided(m.Slot)
	if sp == nil || sp.Val.IsGap() {
		return false
	}
	sh, e := &d.shedding, &sp.Val
	if i := sh.departureOf(place{ch, t, m.Slot}); i >= 0 {
		if p.Site > ch.Site {
			return false
		}
		sh.departures = slices.Delete(sh.departures, i, i+1) // of two that would leave, the earlier site may
	}
	switch {
	case !d.book.Self.Started() || lostState: // its records may name copies that are gone
		answer.Full = true
	case e.Held():
		answer.Keeps = true
	case m.Take && d.Roomy():
		answer.Taking, repair = true, !t.Needs(m.Slot, e)
		if repair {
			t.Volunteer(m.Slot)
		}
	default:
		answer.Full = m.Take
	}
	return repair
}

// HearStaying takes a peer's answer.
func (ch *Channel) HearStaying(t *slots.Track, p *health.Peer, m *wire.Staying) {
	sh := &ch.disk.shedding
	i := sh.departureOf(place{ch, t, m.Slot})
	if i < 0 || sh.departures[i].nonce != m.Nonce || m.Taking {
		return
	}
	h, site := sh.departures[i], outcome.Only(p.Site)
	if m.Keeps {
		h.keepers |= site
	} else {
		h.asked, h.keepers = h.asked&^site, h.keepers&^site
		sh.passedOver[p] = sh.passedOver[p] || m.Full
	}
	if archiveIsGone := h.kind == inArchiveAndStore && !ch.InOneArchive(h.slot); archiveIsGone {
		h.asked, h.keepers = 0, 0
	}
	if h.keepers.Count() >= h.keepersNeeded() {
		h.giveUp(h.kind, h.keepers)
	} else if h.asked.Count() >= h.keepersNeeded() {
		return
	}
	sh.departures = slices.Delete(sh.departures, i, i+1)
}
