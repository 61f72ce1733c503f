package sim

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// planFaults are changes of plan. Any host may miss any of them.
var planFaults = []fault{
	changing("end a channel", func(w *world, c *config.Cluster, _ outcome.Site) { w.endSoon(c) }),
	{"extra time", false, func(w *world, site outcome.Site) func() {
		whole := w.channels[0].Joined()
		end := max(whole.SlotFrom(w.soon().Add(3*time.Second)), whole.First+1)
		endAt := func(n int64) bool {
			return w.publishFile(edited(w.cluster, func(c *config.Cluster) {
				inSegments(c.Channels[0], func(ch *config.Channel) { ch.End = n })
			}))
		}
		if w.channels[0].End != config.Forever || !endAt(end) {
			return nil
		}
		w.runFor(2 * time.Second)
		undo := w.someMissFiles(site)
		endAt(pick(w.dice, end+1, end+4, config.Forever))
		w.runFor(config.MinNotice + w.dice.between(0, 8*time.Second))
		return undo
	}},
	{"change of ladder or slate", false, func(w *world, site outcome.Site) func() {
		undo := w.someMissFiles(site)
		if w.publishFile(edited(w.cluster, func(c *config.Cluster) { inSegments(c.Channels[0], w.changePlan) })) {
			w.runFor(w.dice.between(0, 2*config.MinNotice))
		}
		return undo
	}},
	{"move that is called off", false, func(w *world, site outcome.Site) func() {
		before := w.cluster.Sites[site].Stores
		if w.moveStore(site) == nil {
			return nil
		}
		w.runFor(w.dice.between(0, 2*time.Second))
		undo := w.someMissFiles(site)
		missing := slices.DeleteFunc(slices.Clone(w.stores), func(s *storeNode) bool { return s.staleFile == 0 && s.healthy.on && !s.misled })
		// The new store stays in the file, since it is running, but its turn is put off for good.
		w.publishFile(edited(w.cluster, func(c *config.Cluster) {
			stores := c.Sites[site].Stores
			copy(stores, before)
			stores[len(before)].From = w.began.Add(1000 * time.Hour)
		}))
		w.runFor(w.dice.between(0, 2*config.MinNotice))
		return together(undo, func() {
			for _, s := range missing {
				s.awaitMembershipFrom(w.now) // it may have given the channel up, and must be admitted again
			}
		})
	}},
	{"packager misses a new file", false, func(w *world, _ outcome.Site) func() { return w.anyPackager().missFiles() }},
}

// someMissFiles keeps new files from nobody, a packager, a site, or the stores of two.
func (w *world) someMissFiles(site outcome.Site) (undo func()) {
	defer w.observe()
	return each(pick(w.dice, nil, []*process{w.anyPackager().process}, w.processesAt(int(site)),
		[]*process{w.storeAt(site).process, w.storeAt((site + 1) % outcome.Sites).process}), (*process).missFiles)
}

// changePlan turns the slate, changes a bitrate, or starts or ends a track, from a slot soon to come.
func (w *world) changePlan(ch *config.Channel) {
	from := max(ch.SlotFrom(w.soon()), ch.First+1)
	if last := len(ch.Changes) - 1; last >= 0 {
		from = max(from, ch.Changes[last].From+1)
	}
	change := ch.PlanAt(from)
	change.From, ch.Tracks = from, slices.Clone(ch.Tracks)
	switch track := w.dice.IntN(len(ch.Tracks)); w.dice.IntN(4) {
	case 0:
		change.Slate = !change.Slate
	case 1:
		change.Bitrates[track] += change.Bitrates[track] / 4
	case 2:
		if track != ch.Lead() && change.Bitrates[track] > 0 {
			change.Bitrates[track], ch.Tracks[track].Until = 0, from
		}
	default:
		added := ch.Tracks[0]
		added.Name, added.From, added.Until = "added"+string(rune('a'+len(ch.Tracks))), from, 0
		if len(ch.Tracks) < 4 {
			change.Bitrates[len(ch.Tracks)], ch.Tracks = added.Bitrate, append(ch.Tracks, added)
		}
	}
	ch.Changes = append(slices.Clip(ch.Changes), change)
}
