package store

import (
	"math/bits"
	"slices"

	"lockstep/internal/agreement"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

func (ch *channel) resetClaims() {
	for i := range ch.seats {
		ch.s.nonce++
		seat := &ch.seats[i]
		seat.nonce, seat.admitted, seat.clear = ch.s.nonce, 0, seat.from
	}
}

// claim asks for each seat that the cluster file gives this store and that it has no grant for.
func (ch *channel) claim() {
	for _, seat := range ch.seats {
		if !seat.mine || ch.granted(seat.from, seat.to) {
			continue
		}
		for _, p := range seat.peers {
			if ch.s.live(p) && !seat.admitted.Has(p.site) {
				ch.tell(p, &wire.Claim{From: seat.from, To: seat.until, Nonce: seat.nonce})
			}
		}
	}
}

// hearClaim admits a store if the cluster file here agrees, and this store can itself answer for
// those slots. The fence and the claimant's incarnation are durable before the answer leaves.
func (ch *channel) hearClaim(p *peer, m *wire.Claim) {
	first := ch.seatAt(m.From)
	end := min(m.To, first.until)
	if !ch.s.started() || !first.mine || !ch.granted(m.From, end) || slices.ContainsFunc(ch.seats, func(s seat) bool {
		return s.from < m.To && m.From < s.to && s.peers[p.site] != p
	}) {
		return
	}
	clearFrom := m.From
	if ch.floor.Below > ch.cfg.First {
		clearFrom = max(clearFrom, ch.floor.Below)
	}
	for _, grant := range ch.grants.Within(m.From, end) {
		if grant.Val > grant.From {
			clearFrom = max(clearFrom, grant.Val)
		}
	}
	for _, t := range ch.tracks {
		clearFrom = max(clearFrom, t.reach(func(r *run) bool {
			return slices.ContainsFunc(r.Records[:], agreement.Record.Binding)
		}))
	}
	ch.fences[p.site].Set(m.From, m.To, p.id)
	ch.save()
	ch.tell(p, &wire.Admit{Claim: *m, Clear: clearFrom})
}

func (ch *channel) hearAdmit(p *peer, m *wire.Admit) {
	seat := ch.seatAt(m.From)
	if m.Nonce != seat.nonce || seat.peers[p.site] != p || seat.admitted.Has(p.site) {
		return
	}
	seat.admitted, seat.clear = seat.admitted.With(p.site), max(seat.clear, m.Clear)
	if bits.OnesCount8(uint8(seat.admitted)) < 2 {
		return
	}
	// While a seat is not over, nobody has voted in the ones after it. Taking those too lets a later
	// move at another site be admitted by this store.
	end := seat.to
	if seat.clear < seat.to {
		end = seat.until
	}
	ch.grant(seat.from, end, min(seat.clear, end))
	ch.save()
	if s := ch.s; s.forgot {
		s.forgot = false
		s.saveSelf()
		s.log.Info("both other sites have admitted this store")
	}
}

// hearUnseated gives up a grant that a peer does not honour, so that it is claimed again.
func (ch *channel) hearUnseated(p *peer, n timeline.Slot) {
	if seat := ch.seatAt(n); seat.peers[p.site] == p && ch.grants.At(n) != nil {
		ch.grants.Delete(seat.from, seat.to)
		ch.resetClaims()
		ch.save()
	}
}
