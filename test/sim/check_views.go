package sim

import (
	"math"
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/plan/config"
)

const unlisted timeline.Slot = math.MinInt64

func edgeOf(v *packager.View) timeline.Slot {
	if v == nil || len(v.Rows) == 0 {
		return unlisted
	}
	return v.Edge
}

// checkView judges a View before it replaces the last.
//
// It stands for every viewer who could exist: one who is given each edge the moment that any
// packager publishes it, and asks every other packager in that same moment.
func (p *packagerNode) checkView(ch *channel, v *packager.View) {
	if v.Halted {
		p.failf("halted", "%s halts %s", p.name, ch.Name)
	}
	now, was := edgeOf(v), edgeOf(p.views[ch])
	if now < was {
		p.failf("viewer goes back", "%s moves its edge of %s from %d to %d", p.name, ch.Name, was, now)
	}
	if now > was {
		p.checkWindow(ch, v)
	}
	if before := p.views[ch]; before == nil || len(v.FirstInits) != len(before.FirstInits) || now > was {
		p.checkFirstInits(ch, v)
	}
	if now != unlisted && v.PeriodKnown {
		p.checkRun(ch, v)
	}
	for _, seen := range slices.Backward(ch.edges) {
		if seen.slot <= now {
			break
		}
		if p.monoAt(seen.at) < v.FreshUntil && v.FreshUntil > 0 {
			p.failf("viewer goes back", "%s calls edge %d of %s fresh, and %d was listed at %v", p.name, now, ch.Name, seen.slot, seen.at)
		}
	}
	if now == unlisted || len(ch.edges) > 0 && now <= ch.edges[len(ch.edges)-1].slot {
		return
	}
	ch.edges = append(ch.edges, edge{now, p.now})
	for _, other := range p.packagers {
		if theirs := other.views[ch]; other != p && theirs != nil && other.mono() < theirs.FreshUntil {
			p.failf("viewer goes back", "%s lists %d of %s while %s has a lease on %d", p.name, now, ch.Name, other.name, edgeOf(theirs))
		}
	}
}

func (p *packagerNode) checkWindow(ch *channel, v *packager.View) {
	p.checkLeadIn(ch, v)
	first := max(ch.First, ch.SegmentStart(v.Edge+1)-ch.Slots(p.cluster.Window))
	first = p.checkShortWindow(ch, first, v.Edge)
	if int64(len(v.Rows)) != v.Edge+1-first {
		p.failf("wrong window", "%s lists %d rows of %s up to %d", p.name, len(v.Rows), ch.Name, v.Edge)
	}
	for i, row := range v.Rows {
		if row.From != first+int64(i) || row.To != row.From+1 {
			p.failf("wrong window", "%s has [%d, %d) of %s in place of %d", p.name, row.From, row.To, ch.Name, first+int64(i))
		}
		p.checkRow(ch, row)
		for track, choice := range row.Tracks {
			if !choice.IsGap() && outcome.DigestOf(v.Inits.Of(track, choice.Value)) != choice.Init {
				p.failf("wrong init segment", "%s lists media of %s track %d without the one that it names", p.name, ch.Name, track)
			}
		}
	}
}

// checkFirstInits demands that init.mp4 is the init segment of a track's first media, in every region and for ever.
func (p *packagerNode) checkFirstInits(ch *channel, v *packager.View) {
	for track, fates := range ch.fates {
		served := v.FirstInits[outcome.InitName{Track: track}]
		if served == nil {
			continue
		}
		p.mark("first init judged")
		if ch.firstInits[track].IsZero() {
			if i := slices.IndexFunc(fates, func(s span.Span[fate]) bool { return s.Val.announced && !s.Val.shown().IsGap() }); i >= 0 {
				ch.firstInits[track] = fates[i].Val.value.Init
			}
		}
		if outcome.DigestOf(served) != ch.firstInits[track] {
			p.failf("wrong init segment", "%s has another init.mp4 for %s track %d than its first media names", p.name, ch.Name, track)
		}
	}
}

func (p *packagerNode) checkRow(ch *channel, row outcome.Row) {
	row = row.Padded(len(ch.fates))
	for track, fates := range ch.fates {
		wrong := len(row.Tracks) != len(ch.fates)
		if from, to := fates.Hole(row.From, row.To); from < to {
			wrong = true
		}
		for _, s := range fates.Within(row.From, row.To) {
			wrong = wrong || !s.Val.announced || s.Val.shown() != row.Tracks[track].Decree()
		}
		if wrong {
			p.failf("wrong row", "%s has %+v for %s, which no store announced", p.name, row, ch.Name)
		}
	}
}

// checkRun checks the start of the DASH Period, which every region must agree on.
func (p *packagerNode) checkRun(ch *channel, v *packager.View) {
	hasGap := func(n timeline.Slot) (gap bool) {
		for track := range ch.fates {
			f := ch.fate(track, n)
			gap = gap || !f.announced || f.shown().IsGap() && !f.absent() && ch.Tracks[track].Kind != config.Text
		}
		return gap
	}
	paused := func(n timeline.Slot) (paused bool) {
		for track := range ch.fates {
			paused = paused || ch.fate(track, n).shown().Marks.Has(outcome.Paused)
		}
		return paused
	}
	changesSetup := func(n timeline.Slot) (changes bool) {
		for track := range ch.fates {
			this, last := ch.fate(track, n), ch.fate(track, n-1)
			changes = changes || p.startsPeriod(last.value.Names.Record(), this.value.Names.Record())
			if ch.Tracks[track].Kind == config.Text {
				changes = changes || this.absent() != last.absent()
			} else {
				changes = changes || this.shown().Init != last.shown().Init
			}
		}
		return changes
	}
	first := v.Rows[0].From
	if hasGap(first) {
		return
	}
	for n := first - 1; n >= max(v.PeriodStart, first-100); n-- {
		if hasGap(n) || paused(n+1) || changesSetup(n+1) {
			p.failf("wrong period", "%s says that %s has no gap, pause or change of init segment or record from %d to %d; see %d", p.name, ch.Name, v.PeriodStart, first, n)
		}
	}
	if v.PeriodStart > first || v.PeriodStart < ch.First || v.PeriodStart > ch.First && !hasGap(v.PeriodStart-1) && !paused(v.PeriodStart) && !changesSetup(v.PeriodStart) {
		p.failf("wrong period", "%s says that the run of %s which reaches %d starts at %d", p.name, ch.Name, first, v.PeriodStart)
	}
}

// checkFetchable reads the newest segments. That must work if a holder is well and within reach.
func (p *packagerNode) checkFetchable(ch *channel, v *packager.View) {
	if len(v.Rows) == 0 {
		return
	}
	row := v.Rows[len(v.Rows)-1]
	for track, choice := range row.Tracks {
		if choice.IsGap() || p.fetch(ch, track, row.From, choice) || row.From < p.archivedBelow(ch) {
			continue
		}
		for _, c := range ch.fate(track, row.From).copies {
			if c.Value == choice.Value && c.intact() && c.known() && choice.Holders.Has(c.at.site) && c.at.healthy.lasted(p.now, time.Second) &&
				p.healthy.on && p.net.open(p.place, c.at.place) {
				p.failf("unfetchable", "%s cannot get %s %d/%d, which %s holds", p.name, ch.Name, track, row.From, c.at.name)
			}
		}
	}
}
