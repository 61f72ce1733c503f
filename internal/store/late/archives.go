package late

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
)

// Archive is a region's, with the id by which it reports.
type Archive struct {
	Region string
	ID     uint64
}

// report is an archive's word that it has the chosen copy, and keeps it so long. Reports are not saved: after a start each region is asked again.
type report struct {
	Archive
	keeps time.Duration
}

// Need is what the cluster file asks of the archives that stand in for the stores.
type Need struct {
	Archives        int           // one or two
	Longest, Second time.Duration // how long the first must keep a copy, and the other
}

func (n Need) isMetBy(reports []report) bool {
	return slices.ContainsFunc(reports, func(first report) bool {
		seconds := func(other report) bool { return other.ID != first.ID && other.keeps >= n.Second }
		return first.keeps >= n.Longest && (n.Archives < 2 || slices.ContainsFunc(reports, seconds))
	})
}

// isDueTo reports whether an archive is to be told of an entry. It is even once the entry is done, and then copies it from another region.
func (e *entry) isDueTo(a Archive) bool {
	return !e.chosen.IsGap() && (e.held || e.done) && !slices.ContainsFunc(e.reports, func(r report) bool { return r.Archive == a })
}

// ChannelsDueTo returns the channels that may have a chosen copy which an archive has not reported. Every packager keeps
// asking, so it looks at no slot, unless the region has a new archive: what the old one reported is then void.
func (b *Book) ChannelsDueTo(a Archive) (ids []uint64) {
	if b.archives == nil {
		b.archives = map[string]uint64{}
	}
	if b.archives[a.Region] != a.ID {
		b.archives[a.Region] = a.ID
		for _, ch := range b.channels {
			ch.voidOthers(a)
		}
	}
	for _, id := range b.channelIDs() {
		if ch := b.channels[id]; len(ch.entries) > 0 && !slices.Contains(ch.upToDate, a) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (ch *channel) voidOthers(a Archive) {
	ch.upToDate = nil
	for _, e := range ch.entries {
		e.reports = slices.DeleteFunc(e.reports, func(r report) bool { return r.Region == a.Region && r.ID != a.ID })
	}
}

// DueTo returns the first of a channel's chosen copies that an archive has not reported, after one if that is given.
func (b *Book) DueTo(a Archive, id uint64, after *wire.LateCopy) (due []wire.LateCopy) {
	ch := b.channels[id]
	if ch == nil {
		return nil
	}
	entries := ch.entries
	if after != nil {
		at, found := ch.search(Key{id, after.Track, after.Slot})
		if found {
			at++
		}
		entries = entries[at:]
	}
	for _, e := range entries {
		if e.isDueTo(a) && len(due) < wire.MaxLateCopies {
			due = append(due, wire.LateCopy{Track: e.Track, Slot: e.Slot, Value: e.chosen, Unvoted: e.unvoted})
		}
	}
	if after == nil && len(due) == 0 && b.archives[a.Region] == a.ID && !slices.Contains(ch.upToDate, a) {
		ch.upToDate = append(ch.upToDate, a)
	}
	return due
}

// Archived takes an archive's word that it has a copy, and keeps it for so long. It counts only for the
// chosen one, and from the archive for which its region last asked ChannelsDueTo.
func (b *Book) Archived(id uint64, c wire.LateCopy, a Archive, keeps time.Duration, need Need, scene Scene) (do Actions) {
	e := b.find(Key{id, c.Track, c.Slot})
	if e == nil || c.IsGap() || e.chosen != c.Value || b.archives[a.Region] != a.ID {
		return do
	}
	e.reports = slices.DeleteFunc(e.reports, func(r report) bool { return r.Region == a.Region })
	e.reports = append(e.reports, report{a, keeps})
	if need.isMetBy(e.reports) {
		return b.Finish(e.Key, scene)
	}
	return do
}

// Unfinished returns a channel's slots of [from, to) that are not done.
func (b *Book) Unfinished(id uint64, from, to timeline.Slot) (keys []Key) {
	ch := b.channels[id]
	if ch == nil {
		return nil
	}
	first, _ := ch.search(Key{id, 0, from})
	end, _ := ch.search(Key{id, 0, max(from, to)})
	for _, e := range ch.entries[first:end] {
		if !e.done {
			keys = append(keys, e.Key)
		}
	}
	return keys
}

// Finish frees a slot's copy, here and at the other sites, and takes no other. The slot is archived or taken down.
func (b *Book) Finish(key Key, scene Scene) (do Actions) {
	e := b.find(key)
	before := e.state
	e.done = true
	b.step(e, before, scene, &do)
	return do
}

// Counts is how many slots a Book has, counting each track.
type Counts struct {
	Open   int   `json:"open,omitempty"`   // no copy is chosen yet
	Chosen int   `json:"chosen,omitempty"` // they wait for the archives
	Bytes  int64 `json:"bytes,omitempty"`  // of the copies that this store holds
	// GivenUp counts the copies that it has dropped since its start, with none known to be chosen.
	GivenUp    int64         `json:"given_up,omitempty"`
	GivenUpAgo time.Duration `json:"given_up_ago_ns,omitempty"` // the last of those
}

// NoteLost counts a late copy that no store has.
func (b *Book) NoteLost(now time.Duration) { b.counts.GivenUp, b.lostAt = b.counts.GivenUp+1, now }

// Counts returns the Book's.
func (b *Book) Counts(now time.Duration) Counts {
	counts := b.counts
	if counts.GivenUp > 0 {
		counts.GivenUpAgo = now - b.lostAt
	}
	return counts
}

// add counts a slot's state in, or with a sign of -1 out.
func (c *Counts) add(s state, sign int) {
	if s.isOpen() {
		c.Open += sign
	} else if !s.done {
		c.Chosen += sign
	}
	if s.held {
		c.Bytes += int64(sign) * int64(s.copy.Size)
	}
}
