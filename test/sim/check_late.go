package sim

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// lateMargin is how long a healthy cluster has to choose a late copy, from when all is well again.
const lateMargin = 20 * time.Second

// checkLate judges what a store says of a late copy, and works out from the votes alone what has been chosen.
func (s *storeNode) checkLate(ch *channel, m *wire.Late) {
	track, r := int(m.Track), m.Record
	first, f := ch.fate(track, m.Slot), ch.late.of(track, m.Slot)
	if !first.value.IsGap() && !s.amnesia && !s.recovered {
		s.failf("late copy of no gap", "%s on %s %d/%d", s.name, ch.Name, track, m.Slot)
	}
	cast := vote{r.VotedIn, r.Vote, s.site}
	if r.Voted && !slices.Contains(f.votes, cast) {
		s.checkLateBytes(ch, f, r.Vote.Value)
		f.votes = append(f.votes, cast)
	}
	if !m.Chosen.IsGap() {
		s.checkLateChosen(ch, f, m.Chosen)
	}
}

// checkLateBytes demands that a copy which a store votes for has been on its disk.
func (s *storeNode) checkLateBytes(ch *channel, f *lateFate, v outcome.Value) {
	if !slices.ContainsFunc(ch.fate(f.track, f.slot).copies, func(c *heldCopy) bool { return c.at == s && c.Value == v }) {
		s.failf("vote without the bytes", "%s on the late copy of %s %d/%d", s.name, ch.Name, f.track, f.slot)
	}
}

// checkLateChosen judges a store's word that a copy is chosen. The second voter says only that, so its vote is not seen.
func (s *storeNode) checkLateChosen(ch *channel, f *lateFate, v outcome.Value) {
	if !f.chosen.IsGap() && f.chosen != v {
		s.failf("two late copies", "%s %d/%d: %s, and then %s from %s", ch.Name, f.track, f.slot, f.chosen.Digest, v.Digest, s.name)
	}
	if f.chosen == v {
		return
	}
	var sites outcome.SiteSet
	for _, c := range ch.fate(f.track, f.slot).copies {
		if c.Value == v {
			sites = sites.With(c.at.site)
		}
	}
	if !several(sites) {
		s.failf("late copy at one site", "%s chooses one for %s %d/%d that has been at sites %03b", s.name, ch.Name, f.track, f.slot, sites)
	}
	s.mark("late copy chosen")
	f.chosen = v
}

// isLateArchived reports whether two archives have had a late copy, or the only region's has.
func (w *world) isLateArchived(f *lateFate) bool { return len(f.archives) >= min(len(w.regions), 2) }

// checkLateReleased demands proof for the deletion of a chosen late copy. A store that has not heard of the choice
// may give its copy up once it has waited for a site beyond the retention.
func (w *world) checkLateReleased(c *heldCopy) {
	f := c.ch.late.byKey[lateKey{c.track, c.slot}]
	if f == nil || f.chosen != c.Value || !c.intactButReleased() || w.isLateArchived(f) || c.ch.late.isTakenDown(c.slot) {
		return
	}
	sites := c.ch.fate(c.track, c.slot).savedAt(c.Value)
	gaveUp := c.slot < w.liveSlot(c.ch)-c.ch.Segment.Into(w.cluster.WaitForSite)
	if !several(sites) && !sites.Has(c.at.site) && !gaveUp && f.votedFor(c.at.site, c.Value) {
		w.failf("freed too soon", "%s deletes the late copy of %s %d/%d, which is left at sites %03b", c.at.name, c.ch.Name, c.track, c.slot, sites)
	}
}

func (c *heldCopy) intactButReleased() bool { return !c.ruined && !c.disowned }

// votedFor reports whether a site may be one of the two that chose v: it did not last say that it voted for another.
func (f *lateFate) votedFor(site outcome.Site, v outcome.Value) bool {
	for _, cast := range slices.Backward(f.votes) {
		if cast.site == site {
			return cast.value.Value == v
		}
	}
	return true
}

// checkLateKept demands a chosen late copy for each gap that an encoder made whole and has kept. It asks when the slot is about
// to leave the retention or the encoder's budget, if the whole cluster has been well for lateMargin by then.
func (w *world) checkLateKept(ch *channel) {
	segment := ch.SegmentDuration()
	budget := min(w.cluster.Retention, encoderBudget) - 2*segment - 2*time.Second
	for _, site := range w.sites {
		all := &ch.late.made[site.index]
		n := ch.Segment.Into(w.live(ch)-offerMargin) - 1
		if (len(*all) == 0 || (*all)[len(*all)-1].slot < n) && w.gotFrames(ch, site.hasInput, n) {
			*all = append(*all, made{n, w.now})
		}
		for ; len(*all) > 1 && w.now-(*all)[0].at >= budget; *all = (*all)[1:] {
			m := (*all)[0]
			age := w.now - m.at
			if budget < lateMargin || age > budget+time.Second || !w.calm.lasted(w.now, lateMargin) || !site.resends.lasted(w.now, age+2*segment) {
				continue
			}
			for track := range ch.Tracks {
				w.demandLate(ch, track, site.index, m)
			}
		}
	}
}

func (w *world) demandLate(ch *channel, track int, site outcome.Site, m made) {
	first, since := ch.fate(track, m.slot), w.now-m.at+2*ch.SegmentDuration()
	isLost := first.announced && outcome.Choice{Value: first.value.Value, Marks: first.value.Marks}.IsMissing()
	if !isLost || !ch.Carries(track, m.slot) || m.slot >= ch.soonest || !ch.Trusts(site, m.slot) || ch.late.isTakenDown(m.slot) {
		return
	}
	if !w.makesInStep(ch, track, site, m.slot) {
		return // no clip could use it
	}
	// What it promises needs the slot's voters to remember, the store to know the time, and an acknowledged copy to stay readable.
	forgot := slices.ContainsFunc(w.stores, func(s *storeNode) bool { return !s.seated.lasted(w.now, since) })
	harmed := slices.ContainsFunc(first.copies, func(c *heldCopy) bool { return c.ruined || c.disowned })
	if forgot || harmed || !w.source.steady.lasted(w.now, since) || !w.voter(ch, site, m.slot).configured.lasted(w.now, since) {
		return
	}
	w.mark("late copy demanded")
	if f := ch.late.byKey[lateKey{track, m.slot}]; f == nil || f.chosen.IsGap() {
		w.failf("late copy lost", "site %d kept %s %d/%d whole, and no copy of it is chosen", site, ch.Name, track, m.slot)
	}
}

// observeCalm notes whether every store and link is well, and which encoders make and keep segments, in reach of their stores or not.
func (w *world) observeCalm() {
	calm := !slices.ContainsFunc(w.stores, func(s *storeNode) bool { return !s.healthy.on || s.misled })
	for a := range outcome.Sites {
		for b := range outcome.Sites {
			calm = calm && w.links[a][b].on
		}
	}
	w.calm.set(calm, w.now)
	for _, s := range w.sites {
		s.resends.set(owes(s.habits) && s.encoder.fit(), w.now)
		s.hasInput.set(s.encoder.fit() && s.input.sound() && w.now >= s.lateUntil, w.now)
	}
}

// unarchivedLate describes a chosen late copy that is not yet in two archives, or that a store has yet to free.
func (w *world) unarchivedLate(ch *channel) string {
	for _, f := range ch.late.all {
		for _, c := range ch.fate(f.track, f.slot).copies {
			if c.Value != f.chosen || !c.intact() || !c.at.running() || !c.known() {
				continue
			}
			if !w.isLateArchived(f) {
				return fmt.Sprintf("the late copy of %s %d/%d is in %d archives", ch.Name, f.track, f.slot, len(f.archives))
			}
			return fmt.Sprintf("%s still holds the late copy of %s %d/%d, which is archived", c.at.name, ch.Name, f.track, f.slot)
		}
	}
	return ""
}

// keepsFileForLate reports whether a media file has a late copy that may still wait for a second site. It may for
// `wait_for_site` of running time, from when the retention has passed it.
func (s *storeNode) keepsFileForLate(file uint32) bool {
	return slices.ContainsFunc(s.media.copies, func(c *heldCopy) bool {
		first := c.ch.fate(c.track, c.slot)
		oldest := s.liveSlot(c.ch) - c.ch.Segment.Into(s.cluster.Retention+s.cluster.WaitForSite)
		mayWait := c.slot >= oldest || !s.healthy.lasted(s.now, s.cluster.WaitForSite+lateMargin)
		return c.At.File == file && first.announced && first.value.IsGap() && mayWait && c.known()
	})
}
