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

// answer is an archive's word on a copy: it has it, or else does not keep that time. Answers are not saved, so after
// a start each region is asked again.
type answer struct {
	Archive
	has bool
}

// isSettled reports whether two archives have an entry's copy, or every region has answered. How long those two keep it does not
// matter, since an archive deletes nothing that one with a longer retention lacks.
func (e *entry) isSettled(regions []string) bool {
	holders, answered := map[uint64]bool{}, map[uint64]bool{} // by id, so that an archive which two regions share counts once
	for _, a := range e.answers {
		if slices.Contains(regions, a.Region) {
			answered[a.ID] = true
			if a.has {
				holders[a.ID] = true
			}
		}
	}
	return len(holders) >= 2 || len(answered) == len(regions)
}

func (e *entry) offer() wire.LateCopy {
	return wire.LateCopy{
		Track: e.Track, Slot: e.Slot, Value: e.copy.Value,
		Maker: e.Maker, Flawed: e.Flawed, Doubted: e.Verdict == SlowClock, Unsure: e.Unsure,
	}
}

// isDueTo reports whether an archive is to be told of an entry. It is even once the entry is done, and then copies it from another region.
func (e *entry) isDueTo(a Archive) bool {
	isSomewhere := e.held || e.lent || e.done
	canBeHad := isSomewhere && !e.copy.IsGap() && e.Verdict != Doubted
	return canBeHad && !slices.ContainsFunc(e.answers, func(given answer) bool { return given.Archive == a })
}

// ChannelsDueTo returns the channels that may have a copy for which an archive has not answered. Every packager keeps
// asking, so it looks at no slot, unless the region has a new archive: what the old one said is then void.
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
		if !slices.Contains(b.channels[id].upToDate, a) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (ch *channel) voidOthers(a Archive) {
	ch.upToDate = nil
	for _, e := range ch.entries {
		e.answers = slices.DeleteFunc(e.answers, func(given answer) bool { return given.Region == a.Region && given.ID != a.ID })
	}
}

// AskAgain voids every answer. It follows a change of the plan's regions, after which fewer may be enough.
func (b *Book) AskAgain() {
	for _, ch := range b.channels {
		ch.upToDate = nil
		for _, e := range ch.entries {
			e.answers = nil
		}
	}
}

// DueTo returns the first of a channel's copies for which an archive has not answered, after one if that is given.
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
	for i := 0; i < len(entries) && len(due) < wire.MaxLateCopies; i++ {
		if entries[i].isDueTo(a) {
			due = append(due, entries[i].offer())
		}
	}
	if after == nil && len(due) == 0 && b.archives[a.Region] == a.ID && !slices.Contains(ch.upToDate, a) {
		ch.upToDate = append(ch.upToDate, a)
	}
	return due
}

// Answer is what an archive says of a copy.
type Answer uint8

// They are as in wire.LateReport.
const (
	Has Answer = iota
	Unwanted
	Needless
)

// Hear takes an archive's answer. It counts only for the copy that is on offer, and from the archive for which its region
// last asked ChannelsDueTo. regions are the plan's.
func (b *Book) Hear(id uint64, c wire.LateCopy, a Archive, said Answer, regions []string, now time.Duration) Actions {
	e := b.find(Key{id, c.Track, c.Slot})
	if e == nil || !e.isDueTo(a) || e.offer() != c || b.archives[a.Region] != a.ID {
		return Actions{}
	}
	e.answers = append(e.answers, answer{a, said == Has})
	switch {
	case said == Needless:
		return b.Discard(e.Key, now)
	case !e.done && e.isSettled(regions):
		return b.set(e, state{Origin: e.Origin, copy: Copy{Value: e.copy.Value}, done: true}, now)
	}
	return Actions{}
}

// Unfinished returns a channel's slots of [from, to) that have a copy, or miss one, and are not done.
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

// Unarchived returns how many such slots each channel has, by name.
func (b *Book) Unarchived() map[string]int {
	counts := map[string]int{}
	for id, ch := range b.channels {
		for _, e := range ch.entries {
			if !e.done && b.names[id] != "" {
				counts[b.names[id]]++
			}
		}
	}
	return counts
}

// Unfetched returns, by name, how long each channel's oldest copy that no archive has taken has been here.
func (b *Book) Unfetched(now time.Duration) map[string]time.Duration {
	waited := map[string]time.Duration{}
	for id, ch := range b.channels {
		for _, e := range ch.entries {
			isFetched := slices.ContainsFunc(e.answers, func(given answer) bool { return given.has })
			if name := b.names[id]; (e.held || e.lent) && !isFetched && name != "" {
				waited[name] = max(waited[name], now-e.changedAt)
			}
		}
	}
	return waited
}

// Discard frees a slot's copy, and offers it to no archive.
func (b *Book) Discard(key Key, now time.Duration) Actions {
	e := b.find(key)
	return b.set(e, state{Origin: Origin{Unsure: e.Unsure}, done: true}, now)
}

// Counts is how many late copies a Book has, counting each track.
type Counts struct {
	Waiting int   `json:"waiting,omitempty"` // for the archives
	Bytes   int64 `json:"bytes,omitempty"`   // of those that are on disk
	// GivenUp counts the copies that it has dropped since its start, before any archive had them.
	GivenUp    int64         `json:"given_up,omitempty"`
	GivenUpAgo time.Duration `json:"given_up_ago_ns,omitempty"` // the last of those
}

// NoteLost counts a late copy that the store could not keep.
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
	if s.held || s.lent {
		c.Waiting += sign
	}
	if s.held {
		c.Bytes += int64(sign) * int64(s.copy.Size)
	}
}
