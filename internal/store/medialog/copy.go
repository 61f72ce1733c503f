package medialog

import (
	"errors"
	"fmt"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/store/policy"
)

const maxPiece = mib // the most that is copied into the ring with the lock held

// ErrSlow means that the disk has fallen too far behind.
var ErrSlow = errors.New("the store's disk is not keeping up")

// Purpose says who may use the last of the disk.
type Purpose int

// Each is still taken when the one before is refused.
const (
	Backlog Purpose = iota // an upload that cannot be archived before earlier ones have come
	Blocked                // any other copy that lies beyond an overdue, undecided span
	Ingest
	Repair   // a copy from a peer
	Closing  // an upload without which no more can be archived
	Deciding // a copy from a peer, without which the same holds
	Lent     // the same, if no encoder that could send it to a disk has it
	Move     // a copy out of an old file
)

// Location is where the log keeps a copy: in the files First to File, with its trailer at Offset in the last.
type Location struct{ First, File, Offset uint32 }

// Code writes or reads a Location, as the votes log has it.
func (at *Location) Code(c *codec.Coder) {
	codec.Uint(c, &at.First)
	codec.Uint(c, &at.File)
	codec.Uint(c, &at.Offset)
	c.Check(at.First <= at.File && at.File-at.First < 1<<16 && at.File+1 != 0, "a copy's files are out of order")
}

// Copy is a segment on its way into the log. One goroutine uses it, and must Close it.
type Copy struct {
	log      *Log
	purpose  Purpose
	failures int
	pinned   uint32
	extents  []extent

	// Once it is sealed.
	at       Location
	batch    *batch
	sealedAt time.Time
}

// batch is the copies that share one sync.
type batch struct {
	done chan struct{}
	err  error
}

func (b *batch) isDone() bool {
	select {
	case <-b.done:
		return true
	default:
		return false
	}
}

// await reports whether the sync has ended, by the deadline or before the call.
func (b *batch) await(deadline time.Time) bool {
	if b.isDone() || !time.Now().Before(deadline) {
		return b.isDone()
	}
	select {
	case <-b.done:
		return true
	case <-time.After(time.Until(deadline)):
		return false
	}
}

// Begin starts a copy, or refuses it with ErrNoRoom or with the disk's recent failure.
func (l *Log) Begin(purpose Purpose) (*Copy, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.refusal(purpose); err != nil {
		return nil, err
	}
	c := &Copy{log: l, purpose: purpose, failures: l.failures}
	c.pinned, _ = l.place(l.head)
	l.pins[c.pinned]++
	return c, nil
}

// Refusal returns why Begin would refuse a copy now, or nil.
func (l *Log) Refusal(purpose Purpose) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.refusal(purpose)
}

func (l *Log) refusal(purpose Purpose) error {
	if l.failure != nil && time.Since(l.failedAt) < policy.ReopenAfter {
		return l.failure
	}
	if l.writing() > policy.SyncPatience {
		return ErrSlow
	}
	return l.spaceNow().Refusal(purpose)
}

// Append adds the next piece. It waits only if the disk is far behind.
func (c *Copy) Append(piece []byte) error {
	for len(piece) > 0 {
		n := min(len(piece), maxPiece)
		c.log.mu.Lock()
		err := c.append(piece[:n])
		c.log.mu.Unlock()
		if err != nil {
			return err
		}
		piece = piece[n:]
	}
	return nil
}

func (c *Copy) append(piece []byte) error {
	l := c.log
	if err := c.awaitRoom(len(piece)); err != nil {
		return err
	}
	if err := l.spaceNow().Overrun(c.purpose, int64(len(piece))); err != nil {
		return err
	}
	for len(piece) > 0 {
		n := min(int64(len(piece)), l.leftInFile(l.head))
		file, offset := l.place(l.head)
		if last := len(c.extents) - 1; last >= 0 && c.extents[last].file == file && c.extents[last].offset+c.extents[last].length == offset {
			c.extents[last].length += uint32(n)
		} else {
			c.extents = append(c.extents, extent{file, offset, uint32(n)})
		}
		l.put(piece[:n])
		piece = piece[n:]
	}
	if len(c.extents) > maxExtents {
		return fmt.Errorf("a copy may arrive in at most %d pieces", maxExtents)
	}
	if l.head-l.written >= eagerWrite {
		wake(l.wakeWriter)
	}
	return nil
}

// Seal ends the copy, unless that has been done, and has the next sync take it up.
func (c *Copy) Seal() error {
	if c.batch != nil {
		return nil
	}
	l := c.log
	trailer := appendTrailer(make([]byte, 0, trailerHeader+extentSize*len(c.extents)), c.extents)

	l.mu.Lock()
	defer l.mu.Unlock()
	if err := c.awaitRoom(2 * len(trailer)); err != nil {
		return err
	}
	if left := l.leftInFile(l.head); left < int64(len(trailer)) {
		l.put(make([]byte, left))
	}
	c.at.File, c.at.Offset = l.place(l.head)
	if c.at.First = c.at.File; len(c.extents) > 0 {
		c.at.First = c.extents[0].file
	}
	l.put(trailer)
	if l.waiting == nil {
		l.waiting = &batch{done: make(chan struct{})}
		wake(l.wakeWriter)
	}
	c.batch, c.sealedAt = l.waiting, time.Now()
	return nil
}

// Commit seals the copy, and returns once it is durable. Its files stay until Close, so the caller can
// tell the core of the Location first. It gives up on a disk that hangs.
func (c *Copy) Commit() (Location, error) {
	if err := c.Seal(); err != nil {
		return Location{}, err
	}
	if !c.batch.await(c.sealedAt.Add(policy.HungDisk)) {
		return Location{}, ErrSlow
	}
	if c.batch.err != nil {
		return Location{}, c.batch.err
	}
	return c.at, nil
}

// IsSettled reports whether Commit would return at once. Any goroutine may call either on a sealed copy.
func (c *Copy) IsSettled() bool {
	return c.batch != nil && (c.batch.isDone() || time.Since(c.sealedAt) >= policy.HungDisk)
}

// Close lets the copy's files go, unless the core names them in Release.
func (c *Copy) Close() {
	l := c.log
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pins[c.pinned]--; l.pins[c.pinned] == 0 {
		delete(l.pins, c.pinned)
	}
}

// awaitRoom returns, with the lock still held, once size bytes can be put in the ring. Unwritten
// bytes take at most half of it, which leaves the writer room to pad.
func (c *Copy) awaitRoom(size int) error {
	l := c.log
	var timeout <-chan time.Time
	for {
		switch {
		case l.closed:
			return ErrClosed
		case l.failures != c.failures:
			return l.failure
		case l.head+int64(size)-l.written <= l.ring.size()/2:
			return nil
		case l.writing() > policy.SyncPatience: // one goroutine may have many copies, and must not wait for each
			return ErrSlow
		case timeout == nil:
			timeout = time.After(policy.SyncPatience)
		}
		moved := l.moved
		l.mu.Unlock()
		select {
		case <-moved:
			l.mu.Lock()
		case <-timeout:
			l.mu.Lock()
			return ErrSlow
		}
	}
}

// put copies p to the head of the ring, which has room for it.
func (l *Log) put(p []byte) {
	l.ring.put(l.head, p)
	l.head += int64(len(p))
}
