package sim

import (
	"math/big"
	"slices"

	"lockstep/internal/agreement"
	"lockstep/internal/feed"
	"lockstep/internal/outcome"
	"lockstep/internal/store/ingest"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

// checkSaid judges all that a store sends, whether or not it arrives.
func (s *storeNode) checkSaid(hearer int, h wire.Header, items []wire.Item) {
	s.checkMemory(h)
	for _, item := range items {
		ch := s.channel(item.ID)
		if item.Fingerprint != ch.fingerprint {
			continue // no other site may heed it, and checkView would see if one did
		}
		switch m := item.Message.(type) {
		case *wire.Part:
			if m.Record.Binding() && m.From != wire.InitSlot && m.From < s.floors[ch] && s.now > s.flooredAt {
				s.failf("vote below the floor", "%s on slot %d, with floor %d", s.name, m.From, s.floors[ch])
			}
			ch.update(int(m.Track), m.From, m.To, func(f *fate, from, to timeline.Slot) { s.checkRecord(hearer, ch, int(m.Track), from, to, f, m.Record) })
		case *wire.Outcome:
			s.checkOutcome(ch, int(m.Track), m.From, m.To, m.Choice.Decree())
		case *wire.Row:
			for track, choice := range m.Tracks {
				s.checkOutcome(ch, track, m.From, m.To, choice.Decree())
				ch.update(track, m.From, m.To, func(f *fate, _, _ timeline.Slot) { f.inRow = true })
			}
		case *wire.Init:
			if m.Decided {
				s.checkOutcome(ch, int(m.Track), wire.InitSlot, wire.InitSlot+1, outcome.Decree{Value: outcome.Of(m.Bytes)})
			}
		case *wire.Floor:
			if archived := s.archivedBelow(ch); m.Below > archived {
				s.failf("floor above the archives", "%s has floor %d; two regions have archived below %d", s.name, m.Below, archived)
			}
			if m.Below > max(ch.First, s.floors[ch]) {
				s.mark("floor")
				s.floors[ch], s.flooredAt = m.Below, s.now
			}
		}
	}
}

// checkRecord holds a site to its word, and works out from the votes alone what has been chosen.
func (s *storeNode) checkRecord(hearer int, ch *channel, track int, from, to timeline.Slot, f *fate, r agreement.Record) {
	if !r.Binding() {
		return
	}
	was := f.said[s.site][hearer]
	f.said[s.site][hearer] = saying{r, s, s.era}
	if was.by != s || was.era != s.era {
		was.Record = agreement.Record{}
	}
	if r.Stage == agreement.Abstains {
		r.Offer = was.Offer // the field then names a copy to lend, which no peer counts as an offer
		f.said[s.site][hearer].Record = r
	}
	isNew := r.Voted && (!was.Voted || r.VotedIn != was.VotedIn || r.Vote != was.Vote)
	if was.Offered() && r.Offer != was.Offer || r.Promised < was.Promised || was.Voted && !r.Voted ||
		isNew && (r.VotedIn < was.Promised || was.Voted && r.VotedIn <= was.VotedIn) {
		s.failf("word taken back", "%s on %s %d/%d: %+v after %+v", s.name, ch.Name, track, from, r, was.Record)
	}
	cast := vote{r.VotedIn, r.Vote, s.site}
	if !isNew || slices.Contains(f.votes, cast) {
		return
	}
	if !r.Vote.IsGap() && from != wire.InitSlot && !f.savedAt(r.Vote.Value).Has(s.site) {
		s.failf("vote without the bytes", "%s on %s %d/%d", s.name, ch.Name, track, from)
	}
	if r.Vote.IsGap() && !f.gapVoted {
		f.gapVoted = true
		s.checkGap(ch, track, from, to, f)
	}
	for _, other := range f.votes {
		if other.ballot == r.VotedIn && other.site != s.site && !s.amnesia {
			if other.value != r.Vote || f.chosen && f.value != r.Vote {
				s.failf("two outcomes", "%s %d/%d: votes %+v, then %s in %d", ch.Name, track, from, f.votes, short(r.Vote), r.VotedIn)
			}
			f.chosen, f.value = true, r.Vote
		}
	}
	f.votes = append(slices.Clip(f.votes), cast)
}

// checkOutcome judges an announcement, which any packager would list.
func (s *storeNode) checkOutcome(ch *channel, track int, from, to timeline.Slot, v outcome.Decree) {
	ch.update(track, from, to, func(f *fate, from, to timeline.Slot) {
		if s.recovered && !f.listed && from != wire.InitSlot && f.value != v {
			f.announced = false // recover keeps what a packager could have listed, and no more
		}
		if (f.announced || f.chosen && !s.amnesia) && f.value != v {
			s.failf("two outcomes", "%s %d/%d: %s announces %s after %s", ch.Name, track, from, s.name, short(v), short(f.value))
		}
		if f.announced {
			return
		}
		f.announced, f.chosen, f.value = true, true, v
		switch {
		case from == wire.InitSlot && v.IsGap():
			s.failf("gap for an init segment", "%s track %d", ch.Name, track)
		case from == wire.InitSlot:
		case from < ch.First || to > ch.End:
			s.failf("slot outside the channel", "%s announces [%d, %d) of [%d, %d)", s.name, from, to, ch.First, ch.End)
		case v.IsGap():
			s.mark("gap")
		default:
			s.mark("media")
			s.checkSaved(ch, track, from, f)
			s.checkPause(ch, track, from, v)
		}
	})
}

// checkRows notes what has reached a packager, which no `recover` may change. A row that was still on
// its way when one did change it is a second outcome.
func (p *packagerNode) checkRows(envelope []byte) {
	_, items, _ := wire.Open(envelope)
	for _, item := range items {
		row, ok := item.Message.(*wire.Row)
		if ch := p.channel(item.ID); ok && item.Fingerprint == ch.fingerprint {
			for track, choice := range row.Tracks {
				ch.update(track, row.From, row.To, func(f *fate, from, _ timeline.Slot) {
					if f.listed = true; f.value != choice.Decree() {
						p.failf("two outcomes", "%s %d/%d: %s hears %s after %s", ch.Name, track, from, p.name, short(choice.Decree()), short(f.value))
					}
				})
			}
		}
	}
}

// savedAt returns the sites that have synced v and have not deleted it of their own will.
func (f *fate) savedAt(v outcome.Value) (sites outcome.SiteSet) {
	for _, c := range f.copies {
		if c.Value == v && (!c.released || c.ruined || c.disowned) {
			sites = sites.With(c.at.site)
		}
	}
	return sites
}

func several(sites outcome.SiteSet) bool { return sites&(sites-1) != 0 }

func (w *world) checkSaved(ch *channel, track int, n timeline.Slot, f *fate) {
	if sites := f.savedAt(f.value.Value); !several(sites) {
		w.failf("listed but not saved", "%s %d/%d is at sites %03b", ch.Name, track, n, sites)
	}
	init := ch.fate(track, wire.InitSlot)
	if !slices.ContainsFunc(f.copies, func(c *heldCopy) bool {
		return c.Value == f.value.Value && !c.init.IsGap() && (c.init == init.value.Value || !init.chosen) && ch.Trusts(c.at.site, n)
	}) {
		w.failf("wrong pictures", "%s %d/%d was made by no trusted encoder with the track's init segment", ch.Name, track, n)
	}
}

func (w *world) checkReleased(c *heldCopy) {
	w.mark("copy freed")
	f := c.ch.fate(c.track, c.slot)
	if f.value.Value == c.Value && !c.ruined && !c.disowned && c.slot < w.archivedBelow(c.ch) {
		c.ch.freed = max(c.ch.freed, c.slot+1)
	}
	if f.announced && f.value.Value == c.Value && c.slot >= w.archivedBelow(c.ch) && !several(f.savedAt(c.Value)) {
		w.failf("freed too soon", "%s deletes %s %d/%d, which two regions have not archived", c.at.name, c.ch.Name, c.track, c.slot)
	}
}

// checkFrames compares a copy that was judged complete with promise 1, worked out in big rationals.
func (r *request) checkFrames(c ingest.Copy) {
	ch := r.to.channel(r.ref.Channel.ID())
	rat := func(r timeline.Ratio) *big.Rat { return big.NewRat(r.Num, r.Den) }
	grid := ch.Tracks[r.ref.Track].Grid
	firstFrame := func(n timeline.Slot) int64 {
		x := big.NewRat(n, 1)
		x.Mul(x, rat(ch.Segment)).Sub(rat(grid.Phase), x).Mul(x, rat(grid.Rate))
		return -new(big.Int).Div(x.Num(), x.Denom()).Int64()
	}
	var want []feed.Token
	for i, stream := range ch.streams {
		for _, tap := range stream.Taps {
			if tap.Track != r.ref.Track {
				continue
			}
			seed := feed.StreamSeed(0, ch.Channel, i)
			for k, end := firstFrame(c.Slot), firstFrame(c.Slot+1); k < end; k++ {
				want = append(want, feed.TokenOf(seed, k*tap.Step+tap.Skip))
			}
		}
	}
	if !slices.Equal(r.part.Tokens, want) || c.Frames != int64(len(want)) {
		r.to.failf("wrong frames", "%s %d/%d at %s has %d frames %v; want %v", ch.Name, r.ref.Track, c.Slot, r.to.name, c.Frames, r.part.Tokens, want)
	}
}
