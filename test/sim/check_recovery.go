package sim

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// awaitRecovery runs a healed cluster until nothing is left of its faults.
func (w *world) awaitRecovery() {
	patience := time.Minute + w.cluster.Retention
	var targets []timeline.Slot
	for _, ch := range w.channels {
		targets = append(targets, w.liveSlot(ch))
	}
	for began, excusedTo := w.now, w.now; ; {
		w.visitProxies()
		w.runFor(time.Second)
		var lacking string
		for i, target := range targets {
			if lacking == "" {
				lacking = w.unrecovered(w.channels[i], min(target, w.channels[i].end()))
			}
		}
		if lacking == "" {
			w.mark("recovered")
			w.twoLostState = false
			return
		}
		if waited := w.now - began; w.twoLostState && (waited == 20*time.Second || waited == 40*time.Second) {
			w.recoverForgetful()
		}
		if w.now-began < w.cluster.WaitForSite && w.awaitsRuinedCopy() {
			excusedTo = w.now
		}
		if w.now-excusedTo > patience {
			w.failf("no recovery", "%v after the last fault, %s", patience, lacking)
		}
	}
}

// awaitsRuinedCopy reports whether an undecided slot has copies, and none can be read. It is waited for as
// their site would be, since the read may work again.
func (w *world) awaitsRuinedCopy() bool {
	for _, ch := range w.channels {
		for _, fates := range ch.fates {
			for _, s := range fates.Within(ch.settled, w.liveSlot(ch)) {
				ruined := slices.ContainsFunc(s.Val.copies, func(c *heldCopy) bool { return c.ruined && !c.released })
				if !s.Val.announced && ruined && !slices.ContainsFunc(s.Val.copies, (*heldCopy).intact) {
					return true
				}
			}
		}
	}
	return false
}

// visitProxies has every packager follow every channel: a proxy follows only what is asked for, and
// leaves what is not used. In a crowd, some proxy would otherwise have just left at every look.
func (w *world) visitProxies() {
	for _, p := range w.packagers {
		for _, ch := range w.channels {
			switch {
			case !p.up:
			case p.views[ch] == nil:
				p.core.Ask(ch.Name, p.instant())
			default:
				p.core.Use(ch.Channel, p.instant())
			}
		}
	}
}

// unrecovered describes the first thing that is not yet as it should be below a slot.
func (w *world) unrecovered(ch *channel, below timeline.Slot) string {
	if open := ch.undecided(ch.settled, below); open != "" {
		return open
	}
	for track, fates := range ch.fates {
		for _, s := range fates.Within(ch.settled, below) {
			if sites := s.Val.intactAt(s.From < w.archivedBelow(ch)); !s.Val.value.IsGap() && !several(sites) && s.From >= w.freeable(ch) &&
				(sites != 0 || s.From >= w.archivedBelow(ch)) { // with no copy left to heal from, the archives have it
				return fmt.Sprintf("%s %d/%d is at sites %03b", ch.Name, track, s.From, sites)
			}
		}
	}
	for i, r := range w.regions {
		if span := ch.Slots(w.cluster.ArchiveSpan); r.below(ch) < below/span*span {
			return fmt.Sprintf("region %d has archived %s only below %d", i, ch.Name, r.below(ch))
		}
	}
	for _, p := range w.packagers {
		if v := p.views[ch]; below > ch.First && (edgeOf(v) < below-1 || !v.PeriodKnown) {
			return fmt.Sprintf("%s has no whole view of %s up to %d", p.name, ch.Name, below)
		} else if below == ch.end() && (v == nil || v.Channel.End != below) {
			return fmt.Sprintf("%s does not know that %s has ended at %d", p.name, ch.Name, below)
		}
	}
	for site := range outcome.Site(outcome.Sites) {
		s := w.voter(ch, site, w.liveSlot(ch))
		if status := s.core.Status(s.instant()); !status.Voting {
			return fmt.Sprintf("%s does not vote: %s", s.name, status.Reason)
		}
	}
	for _, s := range w.stores {
		for _, c := range s.media.copies {
			if c.ch == ch && c.intact() && !s.misled && c.slot < w.expiredOfEnded(ch, 30*time.Second) && c.known() {
				return fmt.Sprintf("%s still holds %s %d/%d, though the channel has ended", s.name, ch.Name, c.track, c.slot)
			}
			// Retention goes by the store's clock. Once a channel has ended, no later file may close the one that it shares.
			if c.ch == ch && !c.ruined && !s.misled && c.At.File != s.media.file && w.channels[0].end() == config.Forever && c.slot < min(w.archivedBelow(ch), below)-ch.Segment.Into(w.cluster.Retention+30*time.Second) {
				return fmt.Sprintf("%s has not freed %s %d/%d (it only shares a newer copy's file: %t)", s.name, ch.Name, c.track, c.slot, s.awaitsNeighbour(c))
			}
		}
	}
	return w.unarchivedLate(ch)
}

// undecided names a slot of [from, to) that no store has announced, if there is one.
func (ch *channel) undecided(from, to timeline.Slot) string {
	for track, fates := range ch.fates {
		n := from
		for n < to && ch.fate(track, n).announced {
			n = fates.At(n).To
		}
		if n < to {
			return fmt.Sprintf("%s %d/%d is undecided", ch.Name, track, n)
		}
	}
	return ""
}

// intactAt returns the sites that hold the chosen bytes. Stores find bad bytes only by reading
// them, so once a segment is archived, a bad copy counts until its store knows better.
func (f *fate) intactAt(archived bool) (sites outcome.SiteSet) {
	for _, c := range f.copies {
		if c.Value == f.value.Value && (c.intact() || !c.released && (!c.ruined || archived) && c.known()) {
			sites = sites.With(c.at.site)
		}
	}
	return sites
}

// freeable returns the slot below which stores may leave segments to the archives.
func (w *world) freeable(ch *channel) timeline.Slot {
	lowWatermark := max(ch.First, ch.freed, w.expiredOfEnded(ch, 0))
	for _, s := range w.stores {
		lowWatermark = max(lowWatermark, s.lowWatermarks[ch])
		if s.pressed { // only what is inside the retention comes back
			lowWatermark = max(lowWatermark, min(w.archivedBelow(ch), w.liveSlot(ch)-ch.Segment.Into(w.cluster.Retention)))
		}
	}
	return lowWatermark
}

// expiredOfEnded returns the slot below which a channel that has ended is archived, and older than the retention
// and a margin. No store needs those copies, though its low watermark stays below them.
func (w *world) expiredOfEnded(ch *channel, margin time.Duration) timeline.Slot {
	if ch.ended == 0 {
		return ch.First
	}
	return min(w.archivedBelow(ch), w.liveSlot(ch)-ch.Segment.Into(w.cluster.Retention+margin))
}

// awaitsNeighbour reports whether the store has let a copy go, but its file also has one that no store may free yet.
func (s *storeNode) awaitsNeighbour(c *heldCopy) bool {
	return !c.known() && slices.ContainsFunc(s.media.copies, func(other *heldCopy) bool {
		return other.At.File == c.At.File && other.slot >= s.freeable(other.ch) && other.known()
	})
}
