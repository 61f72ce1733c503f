package store

import (
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/slots"
)

// NoteFlaws gives the evidence against the copy that Complete is about to take. Other sites' copies then rank above it.
func (s *Store) NoteFlaws(ref Ref, flaws outcome.Flaws) {
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return
	}
	s.counters.Flawed++
	if t.IsGap(ref.Slot) {
		t.flawed[s.site] = wire.Flawed{Slot: ref.Slot, Flaws: flaws} // for keepLate
	}
	sp := t.Undecided(ref.Slot, t.ch.Horizon())
	if sp != nil && sp.Val.Own() != slots.OwnComplete {
		sp.Val.Flaws[s.site] = flaws
	}
}

// tellFlaws goes before a part. If that offers this site's own copy, the peer hears of its flaws first.
func (t *track) tellFlaws(p *health.Peer, r *slots.Range, part *wire.Part) {
	if flaws := r.Flaws[r.Me]; flaws != 0 && part.OffersOwn {
		t.ch.Tell(p, &wire.Flawed{Track: t.Index, Slot: part.From, Flaws: flaws})
	}
}

// hearFlawed keeps a peer's word until the offer that follows it.
func (ch *channel) hearFlawed(p *health.Peer, m *wire.Flawed) {
	if t := ch.track(m.Track); t != nil {
		t.flawed[p.Site] = *m
	}
}

// noteOfferedFlaws follows a peer's part in a range.
func (t *track) noteOfferedFlaws(site outcome.Site, sp *slots.Span) {
	if heard := t.flawed[site]; heard.Slot == sp.From && sp.Val.Records[site].Offered() {
		sp.Val.Flaws[site] = heard.Flaws
	}
}
