package sim

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// The waits within which media wins over time.
const (
	encoderBudget = 2 * time.Minute // an encoder keeps what no store has taken
	thirdSiteWait = 5 * time.Minute // for a slot that neither of the pair witnessed
	longWait      = 3 * time.Minute // the wait_for_encoder of a channel that chooses one
)

// made is a slot that a site's encoder finished whole and on time.
type made struct {
	slot timeline.Slot
	at   time.Duration
}

// absence is a time for which a store did not run at all.
type absence struct{ from, to time.Duration }

// noteMade records, by the faults in force, which encoders have made the slot that just ended.
func (w *world) noteMade(ch *channel) {
	n := ch.Segment.Into(w.live(ch)-offerMargin) - 1
	for _, site := range w.sites {
		all := &ch.made[site.index]
		if (len(*all) == 0 || (*all)[len(*all)-1].slot < n) && w.gotEveryFrame(ch, site, n) {
			*all = append(*all, made{n, w.now})
		}
	}
}

// gotEveryFrame reports whether a site has had flawless input from before a slot until now. An encoder has one segment to rejoin.
func (w *world) gotEveryFrame(ch *channel, site *site, n timeline.Slot) bool {
	return w.gotFrames(ch, site.fed, n)
}

func (w *world) gotFrames(ch *channel, fed spell, n timeline.Slot) bool {
	start := ch.Segment.Times(n)
	d := max(w.live(ch)-start, 0) + ch.SegmentDuration() + offerMargin
	return n >= ch.First && w.now-ch.added >= d && w.source.flawless.lasted(w.now, d) && fed.lasted(w.now, d) && start > ch.lead+w.source.highest
}

func (p *process) noteAbsence() {
	switch last := len(p.absences) - 1; {
	case p.running() && last >= 0:
		p.absences[last].to = min(p.absences[last].to, p.now)
	case !p.running() && (last < 0 || p.absences[last].to <= p.now):
		p.absences = append(p.absences, absence{p.now, 1 << 62})
	}
}

// checkKept judges a gap by the two cases in which media wins over time: there is no healthy pair
// without the media, or the slot is old and neither of the pair witnessed it.
func (s *storeNode) checkKept(ch *channel, track int, from, to timeline.Slot) {
	for site := range outcome.Site(outcome.Sites) {
		for _, m := range ch.made[site] {
			if m.slot < from || m.slot >= to || !s.keeps(ch, track, site, m.slot) {
				continue
			}
			s.mark("gap judged beside a site that kept the slot")
			a, b := (site+1)%outcome.Sites, (site+2)%outcome.Sites
			if s.keeps(ch, track, a, m.slot) {
				s.failf("avoidable gap", "%s votes for one in %s %d/%d: sites %d and %d both keep it", s.name, ch.Name, track, m.slot, site, a)
			}
			old := m.slot < s.liveSlot(ch)-ch.Slots(s.cluster.Window+4) && s.now-m.at < thirdSiteWait-10*time.Second
			if old && s.missed(ch, a, m) && s.missed(ch, b, m) {
				s.failf("avoidable gap", "%s votes for one in %s %d/%d: site %d keeps it, and no other witnessed it", s.name, ch.Name, track, m.slot, site)
			}
		}
	}
}

// keeps reports whether a site has had a slot ever since it was due, on its store's disk or at an
// encoder that has gone on saying so. The store itself may be in any state, short of losing its disk.
func (w *world) keeps(ch *channel, track int, site outcome.Site, n timeline.Slot) bool {
	i := slices.IndexFunc(ch.made[site], func(m made) bool { return m.slot == n })
	if i < 0 || !w.makesInStep(ch, track, site, n) {
		return false
	}
	s, age := w.voter(ch, site, n), w.now-ch.made[site][i].at
	since := age + 2*ch.SegmentDuration()
	if !ch.Trusts(site, n) || !s.seated.lasted(w.now, since) || !s.configured.lasted(w.now, since) || !w.source.steady.lasted(w.now, since) {
		return false
	}
	pendingSlots := w.sites[site].pendingSlots
	for _, c := range ch.fate(track, n).copies {
		if c.at == s && c.savedAt > 0 {
			return c.intact() && (c.lateBy < ch.SegmentDuration() && s.timely.lasted(w.now, since) || pendingSlots.lasted(w.now, since))
		}
	}
	return pendingSlots.lasted(w.now, since) && since < encoderBudget-10*time.Second
}

// missed reports whether a site's store did not run from a slot's start until its deadline, and knows that it is old.
func (w *world) missed(ch *channel, site outcome.Site, m made) bool {
	s, from, to := w.voter(ch, site, m.slot), m.at-ch.SegmentDuration()-time.Second, m.at+2*ch.SegmentDuration()
	return s.timely.lasted(w.now, w.now-from) && slices.ContainsFunc(s.absences, func(a absence) bool { return a.from <= from && to <= a.to })
}
