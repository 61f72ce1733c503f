package sim

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

// EvidenceSeeds is where the seeds whose encoders state evidence start, counted from 0, FlawSeeds, PartSeeds or TextSeeds.
const EvidenceSeeds = FlawSeeds / 2

// badInputs is the focus that gives every seed evidence.
const badInputs = "bad inputs"

// quality is the truth about a site's input in one slot, from the best down.
type quality int

const (
	programme quality = iota
	damaged           // some bytes are missing, and the site cannot tell
	partlyBlank
	blank
	inactive // it is the backup's
)

func isBlank(q quality) bool { return q == partlyBlank || q == blank }

func (w *world) hasEvidence() bool { return w.seed%FlawSeeds >= EvidenceSeeds || focus == badInputs }

// qualityAt changes every few slots. Half of the time a site has the programme.
func (w *world) qualityAt(site outcome.Site, n timeline.Slot) quality {
	if w.inputQuality != nil {
		return w.inputQuality(site, n)
	}
	spell := n / int64(1+w.lot("spell", site)%7)
	q := max(programme, quality(w.lot("quality", site, spell)%8)-3)
	// No encoders make the same bytes of unlike damage, but simulated ones that do not differ would.
	for other := range site {
		if q == damaged && w.makeTheSameBytes(site, other) && w.qualityAt(other, n) == damaged {
			return programme
		}
	}
	return q
}

func (w *world) makeTheSameBytes(a, b outcome.Site) bool {
	return a == b || !w.sites[a].planned.Differ && !w.sites[b].planned.Differ
}

// evidenceAt returns what a site's encoder measures.
func (w *world) evidenceAt(site outcome.Site, ref store.Ref) outcome.Evidence {
	q, length := w.qualityAt(site, ref.Slot), uint32(ref.Channel.Duration().Milliseconds())
	e := outcome.Evidence{Measured: true, Fingerprint: w.lot(ref.Slot, q), Size: 1000}
	blankFor := &e.Black
	if ref.Channel.Tracks[ref.Track].Kind == config.Audio {
		blankFor = &e.Silent
	}
	switch q {
	case programme:
	case damaged:
		e.Size -= 1 + uint32(site)
	case partlyBlank:
		*blankFor = length / 10
	case blank:
		*blankFor = length
	case inactive:
		anchor := 1 + w.lot("anchor", site, ref.Slot/4)%2 // so a slot's three copies may all be out of step
		e.Input, e.Anchor, e.Fingerprint = 1, outcome.AnchorID{Series: anchor, Offset: int64(anchor)}, e.Fingerprint+anchor
	}
	return e
}

// cmsd returns a request's header. It only makes the adapter call NoteEvidence, which knows the slot.
func (w *world) cmsd() string {
	if !w.hasEvidence() {
		return ""
	}
	return "vqas=100"
}

func (c watchedCore) NoteEvidence(ref store.Ref, _ outcome.Evidence, now timeline.Instant) {
	s := c.node
	if s.now >= s.upgradedAt {
		c.Store.NoteEvidence(ref, s.evidenceAt(s.site, ref), now)
	}
}

// checkBest judges a slot's media: no site that was within reach throughout may have had a better copy.
func (w *world) checkBest(ch *channel, track int, n timeline.Slot, f *fate) {
	if !w.hasEvidence() || ch.Tracks[track].Kind == config.Text || w.crowded() {
		return
	}
	published := w.qualityOf(f, n)
	since := max(w.live(ch)-ch.Segment.Times(n), 0) + grace
	inReach, settled := w.sitesInReach(ch, n, since)
	for _, site := range w.sites {
		has := w.qualityAt(site.index, n)
		steady := settled && inReach.Has(site.index) && site.fed.lasted(w.now, since) && w.gotEveryFrame(ch, site, n)
		trusted := ch.Trusts(site.index, n) && ch.Trusts(site.index, n-ch.Slots(2))
		// With no sign that a site may do better, it is awaited only for repair_after.
		wasBlankToo := isBlank(w.qualityAt(site.index, n-1)) || isBlank(w.qualityAt(site.index, n-2)) && ch.HasParts()
		noSign := isBlank(published) && wasBlankToo
		if !steady || !trusted || noSign && !w.comparesInTime() {
			continue
		}
		w.mark("best copy judged")
		if inReach != 1<<outcome.Sites-1 {
			w.mark("best copy judged with a site down")
		}
		if has < published {
			w.failf("worse copy published", "%s %d/%d has quality %d, and site %d had %d", ch.Name, track, n, published, site.index, has)
		}
	}
}

// qualityOf returns the best input of the encoders that make a slot's chosen bytes.
func (w *world) qualityOf(f *fate, n timeline.Slot) quality {
	best := inactive
	for _, c := range f.copies {
		for site := range outcome.Site(outcome.Sites) {
			if c.Value == f.value.Value && !c.init.IsZero() && w.makeTheSameBytes(site, c.at.site) {
				best = min(best, w.qualityAt(site, n))
			}
		}
	}
	return best
}

// sitesInReach returns those that have been well and linked for d. It is settled if any other has been down for as long.
func (w *world) sitesInReach(ch *channel, n timeline.Slot, d time.Duration) (sites outcome.SiteSet, settled bool) {
	settled = w.source.steady.lasted(w.now, d)
	for site := range outcome.Site(outcome.Sites) {
		hasRun := func(s *storeNode) bool { return s.site == site && !s.down.lasted(w.now, d) }
		wasOld := func(s *storeNode) bool { return s.site == site && w.now-d < s.upgradedAt }
		if w.wellFor(ch, site, n, n, d) && !slices.ContainsFunc(w.stores, wasOld) {
			sites = sites.With(site)
		} else if slices.ContainsFunc(w.stores, hasRun) {
			settled = false
		}
	}
	for a := range outcome.Site(outcome.Sites) {
		b := (a + 1) % outcome.Sites
		settled = settled && (!sites.Has(a) || !sites.Has(b) || w.linkedFor(int(a), int(b), d))
	}
	return sites, settled
}

// comparesInTime reports whether healthy sites finish a slot within repair_after of each other.
func (w *world) comparesInTime() bool {
	hasHabits := func(s *site) bool { return s.habits != config.Habits{} }
	return w.cluster.RepairAfter >= config.DefaultRepairAfter && !slices.ContainsFunc(w.sites[:], hasHabits)
}
