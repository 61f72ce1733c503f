package slots

import (
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
)

// EncoderResends reports whether the encoder is Lockstep's. Another that is refused might never send the slot again,
// or might go on trying, and send nothing live meanwhile.
func (ch *Channel) EncoderResends() bool { return !ch.Cfg.External || ch.Cfg.Feed != nil }

// tellLoan is Tell for a store that cannot write. Of a message it sends only what a loan needs, none of which binds the sender:
// no offer, promise, vote or outcome.
func (ch *Channel) tellLoan(p *health.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.Part: // with no loan, it asks for the outcome
		message = &wire.Part{Track: m.Track, From: m.From, To: m.To, VoterSet: m.VoterSet, Lent: m.Lent, LendsOwn: m.LendsOwn}
	case *wire.Init, *wire.WantInit, *wire.Evidence:
	default:
		return
	}
	if p.IsStore {
		p.Loans.Add(wire.Topic{ID: ch.ID, Fingerprint: ch.Fingerprint}, message)
	}
}

// tellAhead sends a loan past a write that is stuck. Such a store is otherwise silent, so that its peers do without it.
// It speaks up only for a slot that one of them lacks and neither has offered.
func (ch *Channel) tellAhead(p *health.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.Part:
		if !m.Lent.IsGap() && IsLacked(ch.Tracks[m.Track].open.At(m.From)) {
			ch.Self.LentAt = ch.Clock.Now.Mono
			ch.tellLoan(p, m)
		}
	case *wire.Init:
		if ch.Self.IsLending() {
			ch.tellLoan(p, m)
		}
	}
}

// NoPeerOffers reports whether neither peer is known to have a copy of a range on its disk. The range may be nil.
func NoPeerOffers(sp *Span) bool {
	if sp == nil {
		return false
	}
	peers := sp.Val.Others()
	return !slices.ContainsFunc(peers[:], func(site outcome.Site) bool { return sp.Val.Records[site].Offered() && !sp.Val.Lost[site] })
}

// IsLacked is NoPeerOffers, if one has also said that its encoder brings none.
func IsLacked(sp *Span) bool {
	return NoPeerOffers(sp) && sp.Val.Empty().Without(sp.Val.Me) != 0
}
