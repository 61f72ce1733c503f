package sim

import (
	"math"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/statelog"
)

// keepDisk starts what package storenode does for a store's disk: the scrub, moves and salvage.
func (s *storeNode) keepDisk() {
	s.every(policy.ScrubEvery, func() {
		for _, held := range s.core.ToScrub(s.instant()) {
			if s.check(held) && held.Suspect {
				s.mark("a suspect copy is good again")
				s.core.Intact(held, s.instant())
			} else if held.Suspect && s.disk.readsFail+s.disk.mediaFails == 0 {
				s.core.Garbled(held, s.instant())
			}
		}
		s.core.Flush(s.instant())
	})
	moving := 0
	s.every(5*policy.MoveEvery, func() {
		if moving > 0 || s.disk.mediaFails > 0 {
			return
		}
		for _, held := range s.core.ToMove(s.instant()) {
			if held.Channel != nil && !s.overruns(medialog.Move, held.Size) && s.check(held) {
				moving++
				s.writeMedia(held.Ref, held.Value, func(to *heldCopy, done func()) {
					s.mark("copy moved")
					moving--
					s.core.Moved(held, to.At, s.instant())
					done()
				})
			}
		}
	})
	salvaged := false
	s.every(2*time.Second, func() {
		if s.core.Damaged() && !salvaged && s.votesLog.Written() > 0 {
			var batches [][]byte
			batches, salvaged = statelog.Salvage(s.votes)
			for _, records := range batches {
				s.core.Salvage(records, s.instant())
			}
		}
	})
}

// readable reports whether the disk gives a copy's bytes.
func (s *storeNode) readable(f *fate, want store.Copy) bool {
	return s.disk.readsFail == 0 && slices.ContainsFunc(f.copies, func(c *heldCopy) bool {
		return c.at == s && c.Copy == want && !c.released && !c.ruined
	})
}

func (s *storeNode) check(held store.Held) bool {
	if s.disk.mediaFails > 0 {
		return false
	}
	if s.readable(s.channel(held.Channel.ID()).fate(held.Track, held.Slot), held.Copy) {
		return true
	}
	s.mark("corrupt copy found")
	s.core.Unreadable(held, s.instant())
	return false
}

// usage returns the bytes of all the media files, and of each that is closed.
func (m *mediaLog) usage() (used int64, closed map[uint32]int64) {
	closed, open := map[uint32]int64{}, m.firstOpen()
	for _, c := range m.copies {
		if used += int64(c.Size); c.At.File < open {
			closed[c.At.File] += int64(c.Size)
		}
	}
	return used, closed
}

func (m *mediaLog) firstOpen() uint32 { return slices.Min(append(slices.Clip(m.pinned), m.file)) }

// room is how full the disk is. A full one is so whatever the store frees, and a small one has a size.
func (s *storeNode) room() store.Room {
	d := &s.disk
	if d.capacity > 0 {
		return s.boundedRoom()
	}
	if d.full == 0 && d.size == 0 && !s.core.Damaged() {
		return store.Room{Fullness: d.fullness()}
	}
	used, closed := s.media.usage()
	room := store.Room{Spare: math.MaxInt32, Files: closed, FileSize: 1, Fullness: d.fullness()}
	if d.full > 0 {
		room.Spare, room.Urgent, room.Stuck = -math.MaxInt64/2, true, d.noRoomToFetch > 0
	} else if d.size > 0 {
		room.Spare, room.FileSize = d.size-used, d.size/32
		room.Urgent, room.Stuck = room.Spare < -3*room.FileSize, room.Spare < -7*room.FileSize
	}
	s.pressed = s.pressed || room.Spare < 0
	return room
}

func (d *diskFaults) fullness() wire.Fullness {
	switch {
	case d.noRoomToFetch > 0:
		return wire.Shut
	case d.full > 0:
		return wire.FetchesOnly
	}
	return wire.Roomy
}

// shrink gives the disk a size, as a share of what it holds now.
func (s *storeNode) shrink(share float64) (undo func()) {
	used, _ := s.media.usage()
	s.disk.size = max(1, int64(share*float64(used)))
	return func() { s.disk.size = 0 }
}

// onceArchivedBelow returns the slot below which some region has archived.
func (w *world) onceArchivedBelow(ch *channel) (below timeline.Slot) {
	for _, r := range w.regions {
		below = max(below, r.below(ch))
	}
	return below
}

// checkReleased demands proof for every deletion of a listed segment.
func (w *world) checkReleased(c *heldCopy) {
	w.mark("copy freed")
	w.checkLateReleased(c)
	f, s := c.ch.fate(c.track, c.slot), c.at
	if f.value.Value != c.Value {
		return
	}
	sites := f.savedAt(c.Value)
	expired := s.misled || w.source.shift != 0 || c.slot <= w.liveSlot(c.ch)-c.ch.Segment.Into(w.cluster.Retention)+1
	if !c.ruined && !c.disowned && c.slot < w.onceArchivedBelow(c.ch) && expired && !sites.Has(s.site) {
		c.ch.freed = max(c.ch.freed, c.slot+1)
	}
	switch {
	case !f.announced || several(sites) || sites.Has(s.site) || c.slot < w.archivedBelow(c.ch):
	case c.slot < c.ch.destroyed && sites != 0: // it had its proof, and another store can fill the new archives
	case c.slot >= w.onceArchivedBelow(c.ch) || !s.pressed || sites == 0:
		w.failf("freed too soon", "%s deletes %s %d/%d, which is left at sites %03b", s.name, c.ch.Name, c.track, c.slot, sites)
	default:
		w.mark("copy left to an archive and a store")
	}
}

var roomFaults = []fault{
	{"small disk", true, func(w *world, site outcome.Site) func() { return w.storeAt(site).shrink(pick(w.dice, 0.4, 0.8, 1.0)) }},
	{"every disk small", false, func(w *world, _ outcome.Site) func() {
		share := pick(w.dice, 0.4, 0.8, 1.0)
		return each(w.stores, func(s *storeNode) func() { return s.shrink(share) })
	}},
	// Nothing is destroyed, so unlike damage this may strike any site, and all in turn.
	{"reads of media fail", true, func(w *world, site outcome.Site) func() {
		return add(&w.storeAt(site).disk.readsFail, 1)
	}},
}
