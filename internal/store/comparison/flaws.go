package comparison

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/slots"
)

// lastFlawed returns the last flaws that a site has told of on a track. For this site they are those of a late copy.
func (ch *Channel) lastFlawed(t *slots.Track, site outcome.Site) *wire.Flawed {
	for len(ch.flawed) <= int(t.Index) {
		ch.flawed = append(ch.flawed, [outcome.Sites]wire.Flawed{})
	}
	return &ch.flawed[t.Index][site]
}

// NoteFlaws takes those of the copy that this site is about to have of slot n.
func (ch *Channel) NoteFlaws(t *slots.Track, n timeline.Slot, flaws outcome.Flaws) {
	if t.IsGap(n) {
		*ch.lastFlawed(t, ch.Site) = wire.Flawed{Slot: n, Flaws: flaws} // for TakeLateFlaws
	}
	sp := t.Undecided(n, ch.Horizon())
	if sp != nil && sp.Val.Own() != slots.OwnComplete {
		sp.Val.Flaws[ch.Site] = flaws
	}
}

// AddFlaws follows NoteFlaws, with those that only the store can see. They mean nothing for a late copy.
func (ch *Channel) AddFlaws(t *slots.Track, n timeline.Slot, flaws outcome.Flaws) {
	sp := t.Undecided(n, ch.Horizon())
	if sp != nil && sp.Val.Own() != slots.OwnComplete {
		sp.Val.Flaws[ch.Site] |= flaws
	}
}

// TakeLateFlaws reports whether this site's copy of the gap in slot n has any, and forgets them.
// Evidence against the copy counts as one, since the sites' late copies come too far apart to be compared.
func (ch *Channel) TakeLateFlaws(t *slots.Track, n timeline.Slot) bool {
	r, noted := t.Peek(n), ch.lastFlawed(t, ch.Site)
	flawed := r != nil && r.Val.Flaws[ch.Site] != 0 || noted.Slot == n && noted.Flaws != 0
	*noted = wire.Flawed{}
	c := ch.caseOf(t, n)
	return flawed || c != nil && (c.Suspect(ch.Site) || c.Ranking.Losers().Has(ch.Site))
}

// HearFlawed keeps a peer's word until the offer that follows it.
func (ch *Channel) HearFlawed(p *health.Peer, t *slots.Track, m *wire.Flawed) {
	*ch.lastFlawed(t, p.Site) = *m
}

// TellFlaws goes before a part. If that offers this site's own copy, the peer hears of its flaws first.
func (ch *Channel) TellFlaws(t *slots.Track, p *health.Peer, r *slots.Range, part *wire.Part) {
	if flaws := r.Flaws[r.Me]; flaws != 0 && part.OffersOwn {
		ch.Tell(p, &wire.Flawed{Track: t.Index, Slot: part.From, Flaws: flaws})
	}
}

// NoteOfferedFlaws follows a peer's part in a range.
func (ch *Channel) NoteOfferedFlaws(t *slots.Track, site outcome.Site, sp *slots.Span) {
	if heard := ch.lastFlawed(t, site); heard.Slot == sp.From && sp.Val.Records[site].Offered() {
		sp.Val.Flaws[site] = heard.Flaws
	}
}
