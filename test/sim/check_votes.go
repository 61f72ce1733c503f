package sim

import (
	"math/big"
	"slices"

	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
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
			s.checkGated(h, m.Record.Offer, m.Record.Vote, outcome.Decree{Value: m.Lent})
			if m.Record.Binding() && m.From < s.lowWatermarks[ch] && s.now > s.flooredAt {
				s.failf("vote below the floor", "%s on slot %d, with floor %d", s.name, m.From, s.lowWatermarks[ch])
			}
			ch.update(int(m.Track), m.From, m.To, func(f *fate, from, to timeline.Slot) { s.checkRecord(hearer, ch, int(m.Track), from, to, f, m.Record) })
		case *wire.Outcome:
			s.checkGated(h, m.Choice.Decree())
			s.checkOutcome(ch, int(m.Track), m.From, m.To, m.Choice.Decree())
		case *wire.Row:
			s.checkOutcome(ch, ch.Lead(), m.From, m.To, m.Tracks[ch.Lead()].Decree())
			for track, choice := range m.Tracks {
				s.checkOutcome(ch, track, m.From, m.To, choice.Decree())
				ch.update(track, m.From, m.To, func(f *fate, _, _ timeline.Slot) { f.inRow = true })
			}
		case *wire.Init:
			s.noteRecordSent(ch, m)
		case *wire.End:
			if m.Stage == wire.EndDecided {
				s.checkEnd(ch, m.Slot)
			}
		case *wire.LowWatermark:
			if archived := max(s.archivedBelow(ch), ch.destroyed); m.Below > archived {
				s.failf("floor above the archives", "%s has floor %d; two regions have archived below %d", s.name, m.Below, archived)
			}
			if m.Below > max(ch.First, s.lowWatermarks[ch]) {
				s.mark("floor")
				s.lowWatermarks[ch], s.flooredAt = m.Below, s.now
			}
		}
	}
}

// checkRecord holds a site to its word, and works out from the votes alone what has been chosen.
func (s *storeNode) checkRecord(hearer int, ch *channel, track int, from, to timeline.Slot, f *fate, r paxos.Record) {
	if !r.Binding() || f.absent() {
		return
	}
	was := f.said[s.site][hearer]
	f.said[s.site][hearer] = saying{r, s, s.era}
	if was.by != s || was.era != s.era {
		was.Record = paxos.Record{}
	}
	if r.Stage == paxos.Abstains {
		r.Offer = was.Offer // the field then names a copy to lend, which no peer counts as an offer
		f.said[s.site][hearer].Record = r
	}
	isNew := r.Voted && (!was.Voted || r.VotedIn != was.VotedIn || r.Vote != was.Vote)
	if was.Offered() && r.Offer != was.Offer || r.Promised < was.Promised || was.Voted && !r.Voted ||
		isNew && (r.VotedIn < was.Promised || was.Voted && r.VotedIn <= was.VotedIn) {
		s.failf("word taken back", "%s on %s %d/%d: %+v after %+v", s.name, ch.Name, track, from, r, was.Record)
	}
	f.promised[s.site] = max(f.promised[s.site], r.Promised)
	cast := vote{r.VotedIn, r.Vote, s.site}
	if !isNew || slices.Contains(f.votes, cast) {
		return
	}
	if !f.backs((s.site+1)%outcome.Sites, cast, s.amnesia) && !f.backs((s.site+2)%outcome.Sites, cast, s.amnesia) {
		s.failf("vote without a promise", "%s on %s %d/%d in ballot %d", s.name, ch.Name, track, from, r.VotedIn)
	}
	if !r.Vote.IsGap() && !f.savedAt(r.Vote.Value).Has(s.site) {
		s.failf("vote without the bytes", "%s on %s %d/%d", s.name, ch.Name, track, from)
	}
	if cfg := s.loaded.Channel(ch.Name); !r.Vote.IsGap() && cfg != nil && s.core.Init(cfg, track, r.Vote.Init) == nil {
		s.failf("vote without the init segment", "%s on %s %d/%d", s.name, ch.Name, track, from)
	}
	s.checkNamed(ch, track, from, r.Vote)
	if r.Vote.IsGap() && !f.gapVoted {
		f.gapVoted = true
		s.checkGap(ch, track, from, to, f)
	}
	for _, other := range f.votes {
		if other.ballot == r.VotedIn && other.site != s.site && !s.amnesia {
			if other.value != r.Vote || f.chosen && voted(f.value) != r.Vote {
				s.failf("two outcomes", "%s %d/%d: votes %+v, then %s in %d", ch.Name, track, from, f.votes, short(r.Vote), r.VotedIn)
			}
			if !f.announced {
				f.value = r.Vote
			}
			f.chosen = true
		}
	}
	f.votes = append(slices.Clip(f.votes), cast)
}

// backs reports whether a site's promise leaves room for another's vote: it has promised that ballot, and
// the latest earlier vote of the two, if there is one, is for the same value. Old disks excuse the second half.
func (f *fate) backs(site outcome.Site, cast vote, amnesia bool) bool {
	var latest *vote
	for i, v := range f.votes {
		if v.ballot == cast.ballot {
			return true // it only joins that vote
		}
		if ofTheTwo := v.site == site || v.site == cast.site; ofTheTwo && v.ballot < cast.ballot && (latest == nil || v.ballot > latest.ballot) {
			latest = &f.votes[i]
		}
	}
	return f.promised[site] >= cast.ballot && (latest == nil || latest.value == cast.value || amnesia)
}

// checkOutcome judges an announcement, which any packager would list.
func (s *storeNode) checkOutcome(ch *channel, track int, from, to timeline.Slot, v outcome.Decree) {
	if v.IsWithheld() {
		s.checkWithheld(ch, track, from, v)
		return
	}
	if track == ch.Lead() {
		defer s.checkTurnsOnce(ch)
		defer s.checkAbsent(ch, from, to, v.Marks)
		defer ch.noteLadder(from, to, v.Marks)
	}
	ch.update(track, from, to, func(f *fate, from, to timeline.Slot) {
		if f.absent() {
			return
		}
		if s.recovered && !f.listed && f.value != v {
			f.announced = false // recover keeps what a packager could have listed, and no more
		}
		if v.Marks.Has(outcome.Absent) && s.awaitsLead(ch, track, from, to) {
			// Absent overrides any vote, and follows from the lead's outcome, which its store may have died before telling.
			f.calledAbsent = true
			return
		}
		if f.announced && f.value != v || f.chosen && !s.amnesia && voted(f.value) != voted(v) {
			s.failf("two outcomes", "%s %d/%d: %s announces %s after %s", ch.Name, track, from, s.name, short(v), short(f.value))
		}
		if f.announced {
			return
		}
		if f.announced, f.chosen, f.value = true, true, v; track == ch.Lead() {
			s.checkLadder(ch, from, to, v)
			s.checkProtection(ch, from, to, v)
		}
		s.checkSkipped(ch, to-1, v)
		switch {
		case from < ch.First || ch.ended != 0 && to > ch.ended:
			s.failf("slot outside the channel", "%s announces [%d, %d) of [%d, %d)", s.name, from, to, ch.First, ch.ended)
		case v.IsGap():
			s.mark("gap")
		default:
			s.mark("media")
			s.checkSaved(ch, track, from, f)
			s.checkBest(ch, track, from, f)
			s.checkPause(ch, track, from, v)
		}
	})
}

// checkRows notes what has reached a packager, which no `recover` may change. A row that was still on
// its way when one did change it is a second outcome.
func (p *packagerNode) checkRows(items []wire.Item) {
	for _, item := range items {
		row, ok := item.Message.(*wire.Row)
		if ch := p.channel(item.ID); ok && item.Fingerprint == ch.fingerprint {
			p.checkInStep(ch, row.Row)
			for track, choice := range row.Tracks {
				ch.update(track, row.From, row.To, func(f *fate, from, _ timeline.Slot) {
					if f.listed = true; f.shown() != choice.Decree() {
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
	if !slices.ContainsFunc(slices.Concat(f.copies, f.loans), func(c *heldCopy) bool {
		return c.Value == f.value.Value && c.init == c.Init && ch.Trusts(c.at.site, n)
	}) {
		w.failf("wrong pictures", "%s %d/%d was made by no trusted encoder with that init segment", ch.Name, track, n)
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
	if r.spooled != nil {
		if !r.spooledHas(c, want) || c.Frames != int64(len(want)) {
			r.to.failf("wrong frames", "%s %d/%d at %s has %d frames from a spool, which no run made of %v", ch.Name, r.ref.Track, c.Slot, r.to.name, c.Frames, want)
		}
	} else if tokens := r.part.BodyOf(c.Slot).(*synthetic.Frames).Tokens; !slices.Equal(tokens, want) || c.Frames != int64(len(want)) {
		r.to.failf("wrong frames", "%s %d/%d at %s has %d frames %v; want %v", ch.Name, r.ref.Track, c.Slot, r.to.name, c.Frames, tokens, want)
	}
}
