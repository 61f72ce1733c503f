package sim

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// lateMargin is how long a healthy cluster has to take a late copy, from when all is well again.
const lateMargin = 20 * time.Second

// checkLateOffer judges a late copy that a store offers to an archive.
func (s *storeNode) checkLateOffer(ch *channel, c wire.LateCopy) {
	isGap := ch.fate(int(c.Track), c.Slot).value.IsGap()
	if !isGap && !c.Unsure && !s.amnesia && !s.recovered {
		s.failf("late copy of no gap", "%s on %s %d/%d", s.name, ch.Name, c.Track, c.Slot)
	}
}

// isLateArchived reports whether two archives have had a late copy, or the only region's has.
func (w *world) isLateArchived(f *lateFate) bool { return len(f.archives) >= min(len(w.regions), 2) }

// checkLateReleased demands proof for the deletion of a late copy that its store has offered, unless the store has taken another in its place.
func (w *world) checkLateReleased(c *heldCopy) {
	f := c.ch.late.byKey[lateKey{c.track, c.slot, c.Value}]
	if f == nil || !slices.Contains(f.offeredBy, c.at) || c.ruined || c.disowned || w.isLateArchived(f) || c.ch.late.isTakenDown(c.slot) {
		return
	}
	isItsNext := func(other *heldCopy) bool {
		next := c.ch.late.byKey[lateKey{c.track, c.slot, other.Value}]
		return other != c && other.at == c.at && (!other.released || next != nil && w.isLateArchived(next))
	}
	if first := c.ch.fate(c.track, c.slot); first.value.IsGap() && !slices.ContainsFunc(first.copies, isItsNext) {
		w.failf("freed too soon", "%s deletes the late copy of %s %d/%d, which %d archives have", c.at.name, c.ch.Name, c.track, c.slot, len(f.archives))
	}
}

// checkLateKept demands a late copy for each gap that an encoder made whole and has kept. It asks when the slot is about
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
	isKept := func(c *heldCopy) bool { // as a late copy, since no archive would hear of any other
		if !c.intact() || !c.at.running() || !c.known() {
			return false
		}
		_, isServed := c.at.core.LateMedia(ch.Name, uint8(track), m.slot, c.Digest)
		return isServed
	}
	isOffered := func(f *lateFate) bool { return f.track == track && f.slot == m.slot && len(f.archives) > 0 }
	if !slices.ContainsFunc(first.copies, isKept) && !slices.ContainsFunc(ch.late.all, isOffered) {
		w.failf("late copy lost", "site %d kept %s %d/%d whole, and no store or archive has a copy of it", site, ch.Name, track, m.slot)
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

// unarchivedLate describes a late copy that is not yet in two archives, or that a store has yet to free.
func (w *world) unarchivedLate(ch *channel) string {
	for _, f := range ch.late.all {
		for _, c := range ch.fate(f.track, f.slot).copies {
			if c.Value != f.value || !slices.Contains(f.offeredBy, c.at) || !c.intact() || !c.at.running() || !c.known() {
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
