package archivesim

// This file has the operators' changes. Each goes to the catalog, as the plan's would, and separately to the judge.

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/control/catalog"
	"lockstep/internal/plan/config"
)

func (w *world) addRegion(retention time.Duration, at *place) *region {
	r := &region{n: len(w.regions), name: string(rune('a' + len(w.regions))), mounted: at, left: true}
	for i := range 1 + w.rand.IntN(2) {
		r.packagers = append(r.packagers, &packager{world: w, name: fmt.Sprint(r.name, i+1), region: r})
	}
	w.regions = append(w.regions, r)
	w.putBack(r, retention)
	return r
}

func (w *world) putBack(r *region, retention time.Duration) {
	w.note("a region is added", r.name)
	r.left = false
	w.judge.join(r)
	w.setRetention(r, retention)
	w.judge.inheritHarm() // by a clock that is behind, it has joined in the past
	for _, p := range r.packagers {
		p.revision = w.log.newest() // it has the catalog with the plan that names it
	}
}

func (w *world) removeRegion(r *region) {
	w.note("a region is removed", r.name)
	r.left = true
	for _, p := range r.packagers {
		p.kill()
	}
	w.judge.leave(r)
	w.judge.noteDelays()
	w.log.commit(catalog.Command{RemoveRegion: &catalog.RemoveRegion{Region: r.name}})
	w.log.tally()
}

func (w *world) renameRegion(old *region, retention time.Duration) *region {
	w.note("a region is renamed", old.name)
	w.removeRegion(old)
	r := w.addRegion(retention, old.mounted)
	r.renamedFrom, old.backups = old, nil
	w.mount(old, &place{})
	return r
}

func (w *world) setRetention(r *region, retention time.Duration) {
	w.note("a region's retention changes", r.name, retention)
	w.judge.setRetention(r, retention)
	w.judge.refresh()
	w.log.commit(catalog.Command{SetRegion: &catalog.SetRegion{Region: r.name, Retention: retention}})
}

func (w *world) setOwnRetention(c *channel, retention time.Duration) {
	w.note("a channel's retention changes", c.n, retention)
	c.Channel.ArchiveRetention = retention
	w.judge.setOwnRetention(c, retention)
	w.follow(c)
}

// hold holds the spans [from, to), by naming as little of them as it can.
func (w *world) hold(c *channel, from, to int) {
	w.note("a hold is added", c.n, from, to)
	h := config.Hold{From: w.timeOf(slotOf(from)).Add(time.Minute), Until: w.timeOf(slotOf(to - 1)).Add(2 * time.Minute)}
	if to >= maxSpans {
		h.Until = time.Time{}
	}
	c.Channel.Holds = append(c.Channel.Holds, h)
	w.judge.hold(c, between(from, to))
	w.follow(c)
}

// dropHold takes out the channel's oldest hold.
func (w *world) dropHold(c *channel) {
	w.note("a hold is dropped", c.n)
	c.Channel.Holds = slices.Delete(c.Channel.Holds, 0, 1)
	w.judge.dropHold(c)
	w.follow(c)
}

func (w *world) follow(c *channel) {
	w.log.commit(w.log.state().FollowChannel(c.Channel, spanSlots)...)
}

func nameOf(c *channel) string {
	if c == nil {
		return ""
	}
	return c.Channel.Name
}

// confirm ends a region's notices, for one channel or with nil for all.
func (w *world) confirm(r *region, c *channel) {
	w.note("notices are confirmed", r.name, nameOf(c))
	w.judge.confirm(r, c)
	w.log.commit(catalog.Command{Confirm: &catalog.Confirm{Region: r.name, Channel: nameOf(c), Serial: w.log.state().Serial}})
}

func (w *world) abandon(r *region, c *channel, before int) {
	w.note("holes are abandoned", r.name, c.n, before)
	w.judge.abandon(r, c, between(0, before))
	w.log.commit(catalog.Command{Abandon: &catalog.Abandon{Region: r.name, Channel: nameOf(c), Before: catalog.At(w.timeOf(slotOf(before)))}})
}

func (w *world) takeDown(c *channel, n int) {
	w.note("a span is taken down", c.n, n)
	c.takenDown |= one(n)
	w.takedowns = w.takedowns.With(config.Takedown{Channel: nameOf(c), From: slotOf(n), To: slotOf(n + 1)})
}

// suspend stops deleting, as a recovery of the log does.
func (w *world) suspend(slots int) {
	w.note("deleting is suspended")
	w.log.commit(catalog.Command{Suspend: &catalog.Suspend{On: true}})
	w.after(slots, func() { w.log.commit(catalog.Command{Suspend: &catalog.Suspend{}}) })
}
