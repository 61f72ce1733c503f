package sim

import (
	"math"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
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
	if now != unlisted && v.RunKnown {
		p.checkRun(ch, v)
	}
	for _, seen := range slices.Backward(ch.edges) {
		if seen.slot <= now {
			break
		}
		if age := seen.at - p.born; age+age/1e6*p.monoPPM < v.FreshUntil && v.FreshUntil > 0 {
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
	first := max(ch.First, v.Edge-p.cluster.Window+1)
	if int64(len(v.Rows)) != v.Edge+1-first {
		p.failf("wrong window", "%s lists %d rows of %s up to %d", p.name, len(v.Rows), ch.Name, v.Edge)
	}
	for i, row := range v.Rows {
		if row.From != first+int64(i) || row.To != row.From+1 {
			p.failf("wrong window", "%s has [%d, %d) of %s in place of %d", p.name, row.From, row.To, ch.Name, first+int64(i))
		}
		p.checkRow(ch, row)
		for track, choice := range row.Tracks {
			if !choice.IsGap() && (len(v.Inits) <= track || outcome.Of(v.Inits[track]) != ch.fate(track, wire.InitSlot).value.Value) {
				p.failf("wrong init segment", "%s lists media of %s track %d without the decided one", p.name, ch.Name, track)
			}
		}
	}
}

func (p *packagerNode) checkRow(ch *channel, row outcome.Row) {
	for track, fates := range ch.fates {
		wrong := len(row.Tracks) != len(ch.fates)
		if from, to := fates.Hole(row.From, row.To); from < to {
			wrong = true
		}
		for _, s := range fates.Within(row.From, row.To) {
			wrong = wrong || !s.Val.announced || s.Val.value != row.Tracks[track].Decree()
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
			gap = gap || !f.announced || f.value.IsGap()
		}
		return gap
	}
	paused := func(n timeline.Slot) (paused bool) {
		for track := range ch.fates {
			paused = paused || ch.fate(track, n).value.Paused
		}
		return paused
	}
	first := v.Rows[0].From
	if hasGap(first) {
		return
	}
	for n := first - 1; n >= max(v.Run, first-100); n-- {
		if hasGap(n) || paused(n+1) {
			p.failf("wrong period", "%s says that %s has no gap or pause from %d to %d; see %d", p.name, ch.Name, v.Run, first, n)
		}
	}
	if v.Run > first || v.Run < ch.First || v.Run > ch.First && !hasGap(v.Run-1) && !paused(v.Run) {
		p.failf("wrong period", "%s says that the run of %s which reaches %d starts at %d", p.name, ch.Name, first, v.Run)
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
