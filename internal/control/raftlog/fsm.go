package raftlog

import (
	"errors"
	"io"
	"io/fs"

	"github.com/hashicorp/raft"

	"lockstep/internal/control/raftlog/chain"
)

// fsm is the replica as Raft sees it.
type fsm struct{ guard guard }

// ApplyBatch is implemented, rather than Apply alone, since only it is told of changes of the members with their terms.
func (f fsm) ApplyBatch(logs []*raft.Log) []any {
	f.guard.applyCommitted(logs)
	return make([]any, len(logs))
}

func (f fsm) Apply(l *raft.Log) any { return f.ApplyBatch([]*raft.Log{l})[0] }

// take applies a committed entry of any type.
func (r *replica) take(l *raft.Log) error {
	if l.Type == raft.LogCommand {
		return r.apply(idOf(l), l.Data)
	}
	if l.Type == raft.LogConfiguration {
		r.reconfigured(idOf(l))
	}
	return nil
}

func (f fsm) Snapshot() (raft.FSMSnapshot, error) {
	captured, err := f.guard.replica.capture()
	return snapshot{captured}, err
}

func (f fsm) Restore(from io.ReadCloser) error {
	f.guard.must(f.guard.replica.restore(from))
	return nil
}

type snapshot struct{ image }

func (s snapshot) Persist(sink raft.SnapshotSink) error { return s.write(sink) }
func (snapshot) Release()                               {}

// snapshots is the snapshot store as Raft sees it. It tells the database which entries may be missing.
type snapshots struct {
	raft.SnapshotStore
	guard guard
}

// List stops the member if it fails, so that it opens its folder again.
func (s snapshots) List() ([]*raft.SnapshotMeta, error) {
	all, err := s.SnapshotStore.List()
	if err != nil {
		s.guard.stop(err)
	}
	return all, err
}

// Open stops the member if it fails, since Raft would try to send a damaged snapshot for ever. One that has just given
// way to a newer one is no trouble.
func (s snapshots) Open(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	meta, content, err := s.SnapshotStore.Open(id)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.guard.stop(err)
	}
	return meta, content, err
}

func (s snapshots) Create(version raft.SnapshotVersion, index, term uint64, servers raft.Configuration, serversIndex uint64, t raft.Transport) (raft.SnapshotSink, error) {
	created, err := s.SnapshotStore.Create(version, index, term, servers, serversIndex, t)
	return sink{created, s.guard.checked, chain.LogID{Term: term, Index: index}}, err
}

type sink struct {
	raft.SnapshotSink
	db *checked
	id chain.LogID
}

func (s sink) Close() error {
	err := s.SnapshotSink.Close()
	if err == nil {
		s.db.update(func() { s.db.snapshot = chain.Later(s.db.snapshot, s.id) })
	}
	return err
}
