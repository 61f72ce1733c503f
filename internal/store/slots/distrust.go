package slots

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// A distrusted site's store keeps none of its encoder's copies. But it may be the one that missed the
// cluster file, so every voter that has the file applies it:
//
//   - A store says whether what it offers or lends is its own encoder's. Peers that distrust the site do
//     not hear of such a copy, so they never fetch it, offer it or propose it.
//   - A store tells each peer whether it distrusts it. No site can vote before it has heard from a peer, so
//     the distrusted one knows by then, and does not propose its own copy either.
//
// Bytes that another site has as well are good whoever else made them, and so are bytes with a vote:
// they may be decided. So distrusted pictures are published only if two sites lack the file.

// regard is what the peers' cluster files say of this site's pictures in a range.
type regard struct{ trusting, distrusting outcome.SiteSet }

// HearTrust takes a peer's word on this site's pictures.
func (r *Range) HearTrust(peer outcome.Site, distrusts bool) { r.regard.hear(peer, distrusts) }

func (r *regard) hear(peer outcome.Site, distrusts bool) {
	bit := outcome.Only(peer)
	r.trusting, r.distrusting = r.trusting|bit, r.distrusting&^bit
	if distrusts {
		r.trusting, r.distrusting = r.trusting&^bit, r.distrusting|bit
	}
}

// Distrusted reports whether this site's own pictures are ruled out in slot n of an open range. If the
// peers disagree, the one that trusts them makes two sites with this one.
func (t *Track) Distrusted(r *Range, n timeline.Slot) bool {
	return !t.Channel.Cfg.Trusts(r.Me, n) || r.regard.distrusting != 0 && r.regard.trusting == 0
}

// backed reports whether v, which a site's encoder made, has a vote or is at another site too.
func (r *Range) backed(v outcome.Value, maker outcome.Site) bool {
	for site, record := range r.Records {
		elsewhere := outcome.Site(site) != maker && (record.Holds(v) || r.Lent[site] == v)
		if elsewhere || record.Voted && record.Vote.Value == v {
			return true
		}
	}
	return false
}

// Usable returns the copies that this site may offer and vote for, oldest first.
func (t *Track) Usable(sp *Span) (held [outcome.Sites]outcome.Value) {
	r := &sp.Val
	for i := range r.copies {
		held[i] = r.copies[i].Value
	}
	if own := r.ownValue; !own.IsGap() && t.Distrusted(r, sp.From) && !r.backed(own, r.Me) || t.OutOfStep(sp) {
		_ = slices.DeleteFunc(held[:], func(v outcome.Value) bool { return v == own }) // which zeroes the rest
	}
	_ = slices.DeleteFunc(held[:], func(v outcome.Value) bool { return t.misfits(sp, v) })
	return held
}

// Screen returns a peer's part without a copy that this store's file rules out.
func (t *Track) Screen(r *Range, from outcome.Site, part wire.Part) wire.Part {
	if t.Channel.Cfg.Trusts(from, part.From) {
		return part
	}
	ruledOut := func(v outcome.Value) bool { return v != r.ownValue && !r.backed(v, from) }
	if part.OffersOwn && ruledOut(part.Record.Offer.Value) {
		part.Record.Offer = outcome.Decree{}
	}
	if part.LendsOwn && ruledOut(part.Lent) {
		part.Lent = outcome.Value{}
	}
	return part
}

// TellTrust adds to a part for a peer what distrust needs, and ends it where trust in that peer changes.
func (t *Track) TellTrust(r *Range, to outcome.Site, part *wire.Part) {
	if own := r.ownValue; !own.IsGap() {
		part.OffersOwn, part.LendsOwn = part.Record.Offer.Value == own, part.Lent == own
	}
	part.LendsOwn = part.LendsOwn || !part.Lent.IsGap() && part.Lent == r.Lent[r.Me]
	part.To = min(part.To, t.Channel.Cfg.NextTrustChange(to, part.From))
	part.Distrusts = !t.Channel.Cfg.Trusts(to, part.From)
}
