package sim

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

// provenanceAt returns that of the copy which a site's encoder makes.
func (w *world) provenanceAt(site outcome.Site, ref store.Ref) outcome.Provenance {
	if !w.hasEvidence() || ref.Channel.Tracks[ref.Track].Kind == config.Text {
		return outcome.Provenance{}
	}
	return w.evidenceAt(site, ref).Provenance()
}

// shown returns what packagers are to have of the outcome.
func (f *fate) shown() outcome.Decree {
	if f.withheld.IsWithheld() {
		return f.withheld
	}
	return f.value
}

// checkInStep judges a row that has reached a packager. Its media is of one provenance, and only media of another is withheld.
func (p *packagerNode) checkInStep(ch *channel, row outcome.Row) {
	var published outcome.Provenance
	for _, c := range row.Tracks {
		if c.IsGap() || c.Provenance.IsZero() {
			continue
		}
		if !published.IsZero() && c.Provenance != published {
			p.failf("tracks out of step", "%s slot %d has media of %x and of %x", ch.Name, row.From, published, c.Provenance)
		}
		published = c.Provenance
		p.mark("provenance judged")
	}
	for track, c := range row.Tracks {
		if c.IsWithheld() && (published.IsZero() || c.Provenance == published) {
			p.failf("avoidable gap", "%s %d/%d is withheld, though it goes with the rest", ch.Name, track, row.From)
		}
	}
	if !published.IsZero() {
		p.checkWhole(ch, row, published)
	}
}

// checkWhole judges a row that has media of one provenance and a gap. No site in reach may have had every track.
// As for any gap, a site is in reach if it and one peer have been well and linked, whatever became of the third.
func (w *world) checkWhole(ch *channel, row outcome.Row, published outcome.Provenance) {
	n := row.From
	for track, c := range row.Tracks {
		isDue := ch.Carries(track, n) && ch.Has(track, ch.fate(ch.Lead(), n).value.Marks) // checkLadder judges the voters' choice of tracks
		if !c.IsGap() || !isDue || ch.Tracks[track].Kind == config.Text || ch.fate(track, n).listed {
			continue
		}
		since := max(w.live(ch)-ch.Segment.Times(n), 0) + ch.SegmentDuration() + offerMargin
		for _, site := range w.sites {
			if !c.IsWithheld() && w.provenanceAt(site.index, store.Ref{Channel: ch.Channel, Track: track, Slot: n}) == published {
				continue // checkGap judges its copies
			}
			w.mark("gap in a mixed slot")
			if w.gotEveryFrame(ch, site, n) && ch.Trusts(site.index, n) && w.reachable(ch, site.index, n, since) {
				w.failf("avoidable gap", "%s %d/%d: site %d had every track from one input", ch.Name, track, n, site.index)
			}
		}
	}
}

// checkWithheld judges a gap that stands for media. Every store must give the same.
func (s *storeNode) checkWithheld(ch *channel, track int, n timeline.Slot, gap outcome.Decree) {
	s.mark("media withheld")
	ch.update(track, n, n+1, func(f *fate, _, _ timeline.Slot) {
		differs := f.withheld.IsWithheld() && f.withheld != gap || f.announced && f.value.Provenance != gap.Provenance
		if differs && (f.listed || !s.recovered) {
			s.failf("two outcomes", "%s %d/%d: %s withholds it as %+v, after %+v", ch.Name, track, n, s.name, gap, f.shown())
		}
		f.withheld = gap
	})
}

// outOfStep reports whether a copy may be passed over, because its slot has media that it does not go with.
// checkWhole judges whether that media should have been chosen.
func (ch *channel) outOfStep(n timeline.Slot, p outcome.Provenance) bool {
	for track := range ch.fates {
		f := ch.fate(track, n)
		// A store counts its own vote before it has sent that, so one vote that has been sent may be a decision.
		mayBeDecided := !f.chosen && slices.ContainsFunc(f.votes, func(v vote) bool { return !v.value.Provenance.GoesWith(p) })
		if mayBeDecided || f.chosen && !f.value.Provenance.GoesWith(p) {
			return true
		}
	}
	return false
}

// makesInStep reports whether a site's copy of a slot may not be passed over for that.
func (w *world) makesInStep(ch *channel, track int, site outcome.Site, n timeline.Slot) bool {
	return !ch.outOfStep(n, w.provenanceAt(site, store.Ref{Channel: ch.Channel, Track: track, Slot: n}))
}

// allOutOfStep reports whether a track's slot has copies, and none that goes with the rest.
func (ch *channel) allOutOfStep(n timeline.Slot, copies []*heldCopy) bool {
	return len(copies) > 0 && !slices.ContainsFunc(copies, func(c *heldCopy) bool { return !ch.outOfStep(n, c.Provenance) })
}
