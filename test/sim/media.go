package sim

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store"
)

const fileEvery = 3 * time.Second

// mediaLog stands in for package medialog. It keeps each copy's digest in place of its bytes.
type mediaLog struct {
	copies            []*heldCopy
	file              uint32 // being written
	rolled            time.Duration
	offset            uint32
	written, rolledAt int64           // bytes
	unsynced          int64           // the bytes that are not among copies yet
	pinned            []uint32        // files with a copy that the core has yet to hear of
	numbers           uint32          // the highest file number used
	writing           []time.Duration // when each write under way began
}

// heldCopy is a durable copy, and what has become of it.
type heldCopy struct {
	store.Copy
	at    *storeNode
	ch    *channel
	track int
	slot  timeline.Slot

	released bool // the store deleted it
	ruined   bool // a fault did, or changed its bytes
	disowned bool // a fault took the store's record of it

	init    outcome.Digest // the init segment that it was made for; zero if it was fetched
	savedAt time.Duration  // when the site's own upload was acknowledged; 0 if it never was
	lateBy  time.Duration  // the source's time since the slot's end, then
}

func (c *heldCopy) intact() bool { return !c.released && !c.ruined && !c.disowned }

// known reports whether the store can find the copy.
func (c *heldCopy) known() bool {
	found, _ := c.at.core.Lookup(store.Ref{Channel: c.ch.Channel, Track: c.track, Slot: c.slot}, c.Digest)
	return found == c.Copy
}

func (m *mediaLog) open() {
	m.numbers++
	m.file, m.pinned, m.unsynced, m.writing = m.numbers, nil, 0, nil
}

// writeMedia calls durable once a copy is on the disk. Its file is safe from Release until done.
func (s *storeNode) writeMedia(ref store.Ref, v outcome.Value, durable func(held *heldCopy, done func())) {
	s.spend(copyCost)
	m, size := &s.media, max(s.disk.size, s.disk.capacity)
	if isFull := size > 0 && m.written-m.rolledAt > size/32; isFull || s.now-m.rolled > fileEvery {
		m.numbers++
		m.file, m.rolled, m.rolledAt = m.numbers, s.now, m.written
	}
	m.offset, m.written = m.offset+1, m.written+int64(v.Size)
	file := m.file
	held := &heldCopy{
		Copy: store.Copy{Value: v, At: store.Location{First: file, File: file, Offset: m.offset}},
		at:   s, ch: s.channel(ref.Channel.ID()), track: ref.Track, slot: ref.Slot,
	}
	m.pinned, m.unsynced = append(m.pinned, file), m.unsynced+int64(v.Size)
	began := s.now
	m.writing = append(m.writing, began)
	s.later(s.syncTime(s.disk.slowMedia), func() {
		place := slices.Index(m.writing, began)
		m.writing = slices.Delete(m.writing, place, place+1)
		m.copies, m.unsynced = append(m.copies, held), m.unsynced-int64(v.Size)
		held.ch.update(held.track, held.slot, held.slot+1, func(f *fate, _, _ timeline.Slot) { f.copies = append(slices.Clip(f.copies), held) })
		durable(held, func() {
			i := slices.Index(m.pinned, file)
			m.pinned = slices.Delete(m.pinned, i, i+1)
		})
	})
}

// Release implements store.Env.
func (s *storeNode) Release(inUse map[uint32]bool) {
	m := &s.media
	limit := m.firstOpen()
	var gone []*heldCopy
	m.copies = slices.DeleteFunc(m.copies, func(c *heldCopy) bool {
		if c.released = c.At.File < limit && !inUse[c.At.File]; c.released {
			gone = append(gone, c)
		}
		return c.released
	})
	for _, c := range gone {
		s.checkReleased(c)
	}
}

// serves answers a read of a copy, and tells the core if the bytes fail their check.
func (s *storeNode) serves(ch *channel, track int, slot timeline.Slot, v outcome.Value) bool {
	if !s.running() || s.disk.mediaFails > 0 {
		return false
	}
	ref := store.Ref{Channel: s.loaded.Channel(ch.Name), Track: track, Slot: slot}
	if ref.Channel == nil {
		return false
	}
	want, ok := s.core.Lookup(ref, v.Digest)
	if !ok {
		return false
	}
	if s.readable(ch.fate(track, slot), want) {
		return want.Digest == v.Digest
	}
	s.tracef("%s finds %d/%d corrupt", s.name, track, slot)
	s.mark("corrupt copy found")
	s.core.Corrupt(ref, want, s.instant())
	s.core.Flush(s.instant())
	return false
}

// lends answers a fetch from memory, if it can.
func (s *storeNode) lends(f store.Fetch) bool {
	if !s.running() {
		return false
	}
	_, lent := s.core.Lent(f.Ref, f.Value.Digest)
	if lent {
		s.mark("copy lent from memory")
	}
	return lent
}
