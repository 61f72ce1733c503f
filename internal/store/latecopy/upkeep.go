package latecopy

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/late"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/slots"
)

// Tick gives late copies the time that is left over.
func (k *Keeper) Tick() {
	if !k.book.Self.Started() || k.book.Clock.Overworked() {
		return
	}
	k.watchPartners()
	for range lateEffort {
		key, due := k.book.LateCopies.NextDue(k.book.Clock.Running())
		if !due {
			break
		}
		t := k.trackOf(key)
		t.carryOut(key.Slot, k.book.LateCopies.Visit(key, t.scene(key.Slot)))
		t.offerToSite(key.Slot)
	}
}

// FollowPlan is called with each new plan, once the channels have theirs.
func (k *Keeper) FollowPlan(share []*config.Channel) {
	var regions []string
	for _, region := range k.book.Cluster.Regions {
		regions = append(regions, region.Name)
	}
	if !slices.Equal(regions, k.regions) {
		k.regions = regions
		k.book.LateCopies.AskAgain()
	}
	for _, cfg := range share {
		k.save(k.book.LateCopies.Name(cfg.ID(), cfg.Name))
	}
}

// offers reports whether archives may be told of late copies. A packager of an earlier release would take one site's for
// the voters' choice, and would leave the other sites' out of a takedown. Until then they wait on disk.
func (k *Keeper) offers() bool { return k.gate.Writes(outcome.Recorded) }

// Due returns the channels that have a late copy for which an archive has not answered.
func (k *Keeper) Due(archive late.Archive) (due []wire.LateChannel) {
	if !k.offers() {
		return nil
	}
	for _, id := range k.book.LateCopies.ChannelsDueTo(archive) {
		ch, name := k.channels[id], k.book.LateCopies.NameOf(id)
		if name != "" {
			due = append(due, wire.LateChannel{Name: name, Unasked: ch.Cfg == nil || !slices.Contains(ch.Cluster.Voters(ch.Cfg), ch.Store)})
		} else if ch.retention.LongGone() && len(ch.LateCopies.Unfinished(id, 0, config.Forever)) > 0 { // no packager can look it up
			ch.TakeDown(0, config.Forever)
			k.book.LateCopies.NoteLost(ch.Clock.Running())
		}
	}
	return due
}

// Unfetched is late.Book's. It is empty while nothing is offered, since stores must be stopped for the gate to open.
func (k *Keeper) Unfetched() map[string]time.Duration {
	if !k.offers() {
		return nil
	}
	return k.book.LateCopies.Unfetched(k.book.Clock.Running())
}

// HearReport takes a region's, and returns the next late copies for which it has not answered.
func (ch *Channel) HearReport(region string, r wire.LateReport) []wire.LateCopy {
	k, archive := ch.keeper, late.Archive{Region: region, ID: r.Archive}
	if !k.offers() {
		return nil
	}
	if r.Fingerprint != ch.Fingerprint {
		if ch.retention.LongGone() { // the plan has no such channel, and that is no passing mistake
			ch.hear(archive, late.Unwanted, ch.LateCopies.DueTo(archive, ch.ID, nil))
		}
		return nil
	}
	ch.hear(archive, late.Has, r.Has)
	ch.hear(archive, late.Unwanted, r.Unwanted)
	ch.hear(archive, late.Needless, r.Needless)
	return ch.LateCopies.DueTo(archive, ch.ID, r.After)
}

func (ch *Channel) hear(archive late.Archive, said late.Answer, copies []wire.LateCopy) {
	for _, c := range copies {
		if int(c.Track) < len(ch.tracks) {
			ch.tracks[c.Track].carryOut(c.Slot, ch.LateCopies.Hear(ch.ID, c, archive, said, ch.keeper.regions, ch.Clock.Running()))
		}
	}
}

// TakeDown frees the late copies of [from, to) at once: no viewer or archive will ever ask for them.
func (ch *Channel) TakeDown(from, to timeline.Slot) {
	for _, key := range ch.LateCopies.Unfinished(ch.ID, from, to) {
		ch.keeper.trackOf(key).carryOut(key.Slot, ch.LateCopies.Discard(key, ch.Clock.Running()))
	}
}

// Moved says that the late copy of slot n is durable at another place.
func (t *Track) Moved(n timeline.Slot, to medialog.Location) {
	t.carryOut(n, t.ch.LateCopies.Moved(t.LateKey(n), to))
}

// Unreadable says that it has failed its check.
func (t *Track) Unreadable(n timeline.Slot) {
	t.carryOut(n, t.ch.LateCopies.Unreadable(t.LateKey(n), t.ch.Clock.Running()))
}

// Regain takes a suspect that has passed its check, and reports whether it was a late copy that slot n misses.
func (t *Track) Regain(n timeline.Slot, c slots.Copy) bool {
	isMissed := t.ch.LateCopies.Misses(t.LateKey(n))
	if isMissed {
		t.carryOut(n, t.ch.LateCopies.Regain(t.LateKey(n), c, t.ch.Clock.Running()))
	}
	return isMissed
}
