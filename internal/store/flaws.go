package store

import (
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// NoteFlaws gives the evidence against the copy that Complete is about to take. Other sites' copies then rank above it.
func (s *Store) NoteFlaws(ref Ref, flaws outcome.Flaws) {
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return
	}
	s.counters.Flawed++
	if (place{t, ref.Slot}).isGap() {
		t.flawed[s.site] = wire.Flawed{Slot: ref.Slot, Flaws: flaws} // for keepLate
	}
	sp := t.undecided(ref.Slot, t.ch.horizon())
	if sp != nil && sp.Val.own != ownComplete {
		sp.Val.Flaws[s.site] = flaws
	}
}

// tellFlaws goes before a part. If that offers this site's own copy, the peer hears of its flaws first.
func (t *track) tellFlaws(p *peer, r *openRange, part *wire.Part) {
	if flaws := r.Flaws[r.Me]; flaws != 0 && part.OffersOwn {
		t.ch.tell(p, &wire.Flawed{Track: t.index, Slot: part.From, Flaws: flaws})
	}
}

// hearFlawed keeps a peer's word until the offer that follows it.
func (ch *channel) hearFlawed(p *peer, m *wire.Flawed) {
	if t := ch.track(m.Track); t != nil {
		t.flawed[p.site] = *m
	}
}

// noteOfferedFlaws follows a peer's part in a range.
func (t *track) noteOfferedFlaws(site outcome.Site, sp *openSpan) {
	if heard := t.flawed[site]; heard.Slot == sp.From && sp.Val.Records[site].Offered() {
		sp.Val.Flaws[site] = heard.Flaws
	}
}
