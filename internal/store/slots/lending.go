package slots

import (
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
	case *wire.Late:
		if !m.Lent {
			return
		}
		message = &wire.Late{Track: m.Track, Slot: m.Slot, VoterSet: m.VoterSet, Held: m.Held, Evidence: m.Evidence, Lent: true}
	case *wire.Init, *wire.WantInit, *wire.Evidence:
	default:
		return
	}
	if p.IsStore {
		p.Loans.Add(wire.Topic{ID: ch.ID, Fingerprint: ch.Fingerprint}, message)
	}
}
