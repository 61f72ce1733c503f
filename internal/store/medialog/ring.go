package medialog

import (
	"errors"
	"slices"
	"sync"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/store/policy"
)

var errNotInRing = errors.New("not in the ring")

// ring is the log's newest bytes. Position p lies at p % size. One that has been replaced no longer changes.
type ring struct {
	bytes  []byte
	oldest int64        // it never held an earlier position
	users  sync.RWMutex // shared by those who read it without the log's lock; free takes it
}

func (r *ring) size() int64 { return int64(len(r.bytes)) }

// from returns the ring from a position to where it wraps.
func (r *ring) from(position int64) []byte { return r.bytes[position%r.size():] }

// tail returns the oldest position that the ring holds, with the head there.
func (r *ring) tail(head int64) int64 { return max(r.oldest, head-r.size()) }

func (r *ring) put(position int64, p []byte) {
	for len(p) > 0 {
		n := copy(r.from(position), p)
		position, p = position+int64(n), p[n:]
	}
}

// populate has the pages ready before the head reaches them, since their faults would be taken with the log's lock held.
func (r *ring) populate() {
	for pages := range slices.Chunk(r.bytes, 4*mib) {
		disk.Populate(pages)
	}
}

// free waits for the last user. The ring must be able to get no new one.
func (r *ring) free() error {
	r.users.Lock()
	defer r.users.Unlock()
	return disk.Unmap(r.bytes)
}

// joinRing returns the ring, with the caller among its users. It is for the log's own goroutines, which Close waits for.
func (l *Log) joinRing() *ring {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ring.users.RLock()
	return l.ring
}

// recent is the positions that a ring held at some moment. Appends go on, and may overwrite the oldest.
type recent struct {
	log        *Log
	ring       *ring // nil if the log was closed
	tail, head int64
}

// useRing returns what is in memory. The caller holds the lock, and must call leave in the end.
func (l *Log) useRing() recent {
	if l.closed {
		return recent{log: l}
	}
	l.ring.users.RLock()
	return recent{l, l.ring, l.ring.tail(l.head), l.head}
}

// recent is useRing for a caller without the lock.
func (l *Log) recent() recent {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.useRing()
}

func (r recent) leave() {
	if r.ring != nil {
		r.ring.users.RUnlock()
	}
}

// find returns the ring's own memory that holds so many bytes from a position on.
func (r recent) find(position, length int64) (start, wrapped []byte, err error) {
	if r.ring == nil || position < r.tail || position+length > r.head {
		return nil, nil, errNotInRing
	}
	start = r.ring.from(position)
	start = start[:min(int64(len(start)), length)]
	return start, r.ring.bytes[:length-int64(len(start))], nil
}

// read is a readAt.
func (r recent) read(p []byte, file, offset uint32) error {
	start, wrapped, err := r.find(r.log.positionOf(file, offset), int64(len(p)))
	copy(p[copy(p, start):], wrapped)
	return err
}

// ringFor returns how large a ring is wanted at that many bytes a second.
func (o Options) ringFor(rate int64) int64 {
	holds := max(2*o.Slot, policy.RingHolds)
	return min(max(rate*holds.Milliseconds()/1000, minRing), maxRing) / mib * mib
}

// SetLoad changes Options.Rate and Options.Slot. Files keep their size until the log is opened again.
func (l *Log) SetLoad(rate int64, slot time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.options.Rate, l.options.Slot = rate, slot
}

// keepRing enlarges the ring when channels that were added since Open have begun to arrive. One that is only booked costs no memory.
func (l *Log) keepRing() {
	first := l.joinRing()
	first.populate()
	first.users.RUnlock()
	ticker := time.NewTicker(policy.Housekeeping)
	defer ticker.Stop()
	for before := int64(0); ; {
		select {
		case <-l.stop:
			return
		case <-ticker.C:
		}
		l.mu.Lock()
		arrived := (l.stats.Written - before) * 1000 / policy.Housekeeping.Milliseconds()
		planned, needed, size := l.options.ringFor(l.options.Rate), l.options.ringFor(arrived), l.ring.size()
		before = l.stats.Written
		l.mu.Unlock()
		if needed <= size || planned < size+size/8 { // each step copies the whole ring
			continue
		}
		if err := l.grow(min(planned, 2*needed)); err != nil {
			l.options.Log.Warn("the media log cannot have more memory, so live segments may be read from the disk", "error", err)
			return
		}
	}
}

// grow replaces the ring with a larger one that has the same bytes. Appends wait only while the last of them are copied.
func (l *Log) grow(size int64) error {
	memory, err := disk.Map(size)
	if err != nil {
		return err
	}
	old, larger := l.ring, &ring{bytes: memory}
	larger.populate()
	copied := int64(0)
	copyUpTo := func(head int64) {
		from := max(copied, old.tail(head))
		start, wrapped, _ := recent{ring: old, head: head}.find(from, head-from)
		larger.put(from, start)
		larger.put(from+int64(len(start)), wrapped)
		copied = head
	}
	l.mu.Lock()
	for head := l.head; head-copied > maxPiece; head = l.head {
		l.mu.Unlock()
		copyUpTo(head) // whatever is overwritten meanwhile ends up before larger.oldest
		l.mu.Lock()
	}
	copyUpTo(l.head)
	l.ring, larger.oldest = larger, old.tail(l.head)
	l.mu.Unlock()
	return old.free()
}
