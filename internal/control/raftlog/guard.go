package raftlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"

	"lockstep/internal/control/raftlog/chain"
)

// errDamaged says that a folder does not hold what was written to it. Its member sets it aside, and joins as a new one.
var errDamaged = errors.New("the control log on this disk is damaged")

// errForked says that a member has applied entries which the leader does not have.
var errForked = errors.New("this member has revisions that the control log does not")

var errOvertaken = errors.New("the leader's snapshot has replaced this member's entries")

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	termKey    = []byte("CurrentTerm") // Raft's own name for it
)

// Database is where Raft keeps its entries and its vote.
type Database interface {
	raft.LogStore
	raft.StableStore
	Close() error
}

// contain turns a panic, or a fault in mapped memory, into an error. Bolt does both on a damaged file.
func contain(work func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	return work()
}

// checked is a Database with a checksum on everything, which returns errors and never panics.
type checked struct {
	db           Database
	pace         *pace
	writingSince atomic.Pointer[time.Time]
	applying     chan struct{} // is held from the record of a commit until it is applied, so that the record never goes back

	mu       sync.Mutex
	term     uint64
	last     chain.LogID // of the entries
	snapshot chain.LogID // of the newest snapshot
}

// state returns the term and the end of the log, as they are on disk.
func (c *checked) state() (term uint64, last chain.LogID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last.Index < c.snapshot.Index {
		return c.term, c.snapshot
	}
	return c.term, c.last
}

func (c *checked) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

func (c *checked) write(bytes int, work func() error) error {
	defer c.pace.watch(bytes)()
	c.writingSince.Store(new(time.Now()))
	defer c.writingSince.Store(nil)
	return contain(work)
}

// stalled reports whether a write has taken so long that another member would lead better.
func (c *checked) stalled() bool {
	since := c.writingSince.Load()
	return since != nil && time.Since(*since) > stalledAfter
}

func sum(parts ...[]byte) []byte {
	var crc uint32
	for _, part := range parts {
		crc = crc32.Update(crc, castagnoli, part)
	}
	return binary.BigEndian.AppendUint32(nil, crc)
}

func entrySum(index uint64, l *raft.Log) []byte {
	head := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{byte(l.Type)}, index), l.Term)
	return sum(head, l.Data)
}

// get reads an entry. One that is missing between the snapshot and the end of the log is damage.
func (c *checked) get(index uint64, l *raft.Log) error {
	err := contain(func() error { return c.db.GetLog(index, l) })
	if errors.Is(err, raft.ErrLogNotFound) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if index <= c.snapshot.Index || index > c.last.Index {
			return raft.ErrLogNotFound
		}
	}
	if err != nil {
		return fmt.Errorf("%w: entry %d: %v", errDamaged, index, err) //nolint:errorlint // it must not pass for ErrLogNotFound
	}
	if l.Index != index || string(l.Extensions) != string(entrySum(index, l)) {
		return fmt.Errorf("%w: entry %d fails its checksum", errDamaged, index)
	}
	l.Extensions = nil
	return nil
}

func (c *checked) append(logs []*raft.Log) error {
	summed, bytes := make([]*raft.Log, len(logs)), 0
	for i, l := range logs {
		bytes += len(l.Data)
		summed[i] = &raft.Log{Index: l.Index, Term: l.Term, Type: l.Type, Data: l.Data, AppendedAt: l.AppendedAt, Extensions: entrySum(l.Index, l)}
	}
	err := c.write(bytes, func() error { return c.db.StoreLogs(summed) })
	if err == nil {
		c.update(func() { c.last = idOf(logs[len(logs)-1]) })
	}
	return err
}

func (c *checked) delete(from, to uint64) error {
	var before raft.Log // stays zero if the snapshot has it
	err := c.get(from-1, &before)
	if err != nil && !errors.Is(err, raft.ErrLogNotFound) {
		return err
	}
	c.update(func() {
		if to >= c.last.Index {
			c.last = idOf(&before)
		}
	})
	return contain(func() error { return c.db.DeleteRange(from, to) })
}

// value returns nil for a key that was never set.
func (c *checked) value(key []byte) ([]byte, error) {
	var stored []byte
	err := contain(func() (err error) {
		stored, err = c.db.Get(key)
		return err
	})
	if errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if len(stored) < crc32.Size || string(stored[:crc32.Size]) != string(sum(key, stored[crc32.Size:])) {
		return nil, fmt.Errorf("%w: %s fails its checksum", errDamaged, key)
	}
	return stored[crc32.Size:], nil
}

func (c *checked) setValue(key, value []byte) error {
	return c.write(len(value), func() error { return c.db.Set(key, append(sum(key, value), value...)) })
}

func (c *checked) number(key []byte) (uint64, error) {
	value, err := c.value(key)
	n, _ := binary.Uvarint(value)
	return n, err
}

func (c *checked) setNumber(key []byte, n uint64) error {
	err := c.setValue(key, binary.AppendUvarint(nil, n))
	if err == nil && string(key) == string(termKey) {
		c.update(func() { c.term = n })
	}
	return err
}

func idOf(l *raft.Log) chain.LogID { return chain.LogID{Term: l.Term, Index: l.Index} }

// guard is the database as Raft sees it. Raft answers several storage errors with a panic, on goroutines of its own,
// which would end the whole store. So no error reaches it: the guard has the member stopped, and ends the calling
// goroutine as a crash would have, with nothing acknowledged.
type guard struct {
	*checked
	replica *replica
	stop    context.CancelCauseFunc
}

func (g guard) must(err error) {
	if err != nil {
		g.stop(err)
		runtime.Goexit()
	}
}

func (g guard) index(read func() (uint64, error)) (index uint64, _ error) {
	g.must(contain(func() (err error) {
		index, err = read()
		return err
	}))
	return index, nil
}

func (g guard) FirstIndex() (uint64, error) { return g.index(g.db.FirstIndex) }
func (g guard) LastIndex() (uint64, error)  { return g.index(g.db.LastIndex) }

func (c *checked) ends() (snapshot, last chain.LogID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.snapshot, c.last
}

// GetLog answers for the snapshot's last entry too, with its term alone. Raft looks for that term only in the log, so a
// follower whose very next entry conflicts with the leader's would be sent the same snapshot for ever. No leader sends
// this stand-in on, since it lacks the entry before it.
func (g guard) GetLog(index uint64, l *raft.Log) error {
	err := g.get(index, l)
	if !errors.Is(err, raft.ErrLogNotFound) {
		g.must(err)
		return nil
	}
	snapshot, _ := g.ends()
	if index == 0 || index != snapshot.Index {
		return err
	}
	*l = raft.Log{Index: index, Term: snapshot.Term, Type: raft.LogNoop}
	return nil
}

func (g guard) StoreLog(l *raft.Log) error { return g.StoreLogs([]*raft.Log{l}) }

func (g guard) StoreLogs(logs []*raft.Log) error {
	applied := g.replica.applied()
	for _, l := range logs {
		if l.Index <= applied.Index && l.Term > applied.Term {
			g.must(errForked)
		}
	}
	g.must(g.append(logs))
	g.applyStated(logs)
	return nil
}

// DeleteRange restarts Raft if a snapshot has replaced a log that reached beyond it, since Raft goes on believing in
// the old log's end.
func (g guard) DeleteRange(from, to uint64) error {
	snapshot, last := g.ends()
	g.must(g.delete(from, to))
	if from <= snapshot.Index && to >= max(snapshot.Index, last.Index) {
		g.must(errOvertaken)
	}
	return nil
}

// IsMonotonic has Raft drop the whole log when it installs a snapshot, which would otherwise leave a hole.
func (guard) IsMonotonic() bool { return true }

func (g guard) Set(key, value []byte) error {
	g.must(g.setValue(key, value))
	return nil
}

func (g guard) Get(key []byte) ([]byte, error) {
	value, err := g.value(key)
	g.must(err)
	return value, nil
}

func (g guard) SetUint64(key []byte, n uint64) error {
	g.must(g.setNumber(key, n))
	return nil
}

func (g guard) GetUint64(key []byte) (uint64, error) {
	n, err := g.number(key)
	g.must(err)
	return n, nil
}
