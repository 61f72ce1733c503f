package raftlog

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"lockstep/internal/base/disk"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/raftlog/membership"
)

// A member's directory holds
//
//	member/     its folder: identity.json, raft.db and snapshots/. It appears and goes by one rename.
//	set-aside/  the last folder that it gave up, for an operator to look into
//	forks/      images of folders that it gave up, until their takedowns and holds are known to be in the log
const (
	memberFolder   = "member"
	draftFolder    = "member.new"
	setAsideFolder = "set-aside"
	forksFolder    = "forks"
	identityFile   = "identity.json"
	databaseFile   = "raft.db"
	folderVersion  = 1
	keptSnapshots  = 2 // the one before the newest may still be on its way to a follower
)

// ErrFormatted says that a store already has a member's folder.
var ErrFormatted = errors.New("this store already has a control log")

type identity struct {
	Version    int              `json:"version"`
	ID         membership.ID    `json:"id"`
	Generation chain.Generation `json:"generation"`
}

// Format makes the folder of one of a new cluster's members. Each of them must get the same list of stores. It is safe
// on a replaced disk of a running cluster too: to the others, that member has merely come back with a very old disk.
func Format(dir, store string, members []string) error {
	if !slices.Contains(members, store) {
		return fmt.Errorf("%s is not one of the control members %v", store, members)
	}
	_, err := os.Stat(filepath.Join(dir, memberFolder))
	if err == nil {
		return ErrFormatted
	}
	members = slices.Compact(slices.Sorted(slices.Values(members)))
	digest := sha256.Sum256([]byte(strings.Join(members, "\n")))
	generation := chain.Generation{Number: 1, ID: fmt.Sprintf("%x", digest[:8])}
	var voters []membership.ID
	for _, member := range members {
		voters = append(voters, membership.ID(member+"/"+generation.ID))
	}
	history := chain.Begin(generation)
	first := image{head: imageHead{Version: imageVersion, Ledger: ledger{History: history, Applied: history.Now.Entry}, Blank: true}}
	err = draft(dir, voters[slices.Index(members, store)], generation, &first, voters)
	if err != nil {
		return err
	}
	return adoptDraft(dir)
}

// Unformat takes back a Format whose folder has never been opened.
func Unformat(dir string) error {
	_, err := os.Stat(filepath.Join(dir, memberFolder, databaseFile))
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err = setAside(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// draft prepares a folder. A generation's founders give its first image and voters; those who join give neither.
func draft(dir string, id membership.ID, generation chain.Generation, first *image, voters []membership.ID) error {
	path := filepath.Join(dir, draftFolder)
	err := errors.Join(os.RemoveAll(path), os.MkdirAll(path, 0o750))
	if err != nil {
		return err
	}
	if first != nil {
		err = writeFirstSnapshot(path, *first, voters)
		if err != nil {
			return err
		}
	}
	text, _ := json.Marshal(identity{folderVersion, id, generation}) // it has only strings and numbers
	err = renameio.WriteFile(filepath.Join(path, identityFile), text, 0o640, renameio.WithTempDir(path))
	return errors.Join(err, disk.SyncDir(path))
}

func adoptDraft(dir string) error {
	err := os.Rename(filepath.Join(dir, draftFolder), filepath.Join(dir, memberFolder))
	return errors.Join(err, disk.SyncDir(dir), disk.SyncDir(filepath.Dir(dir)))
}

func writeFirstSnapshot(path string, first image, voters []membership.ID) error {
	store, err := raft.NewFileSnapshotStoreWithLogger(path, keptSnapshots, hclog.NewNullLogger())
	if err != nil {
		return err
	}
	var configuration raft.Configuration
	for _, id := range voters {
		configuration.Servers = append(configuration.Servers, raft.Server{Suffrage: raft.Voter, ID: raft.ServerID(id), Address: raft.ServerAddress(id)})
	}
	sink, err := store.Create(raft.SnapshotVersionMax, chain.First.Index, chain.First.Term, configuration, chain.First.Index, &raft.InmemTransport{}) // it only encodes addresses
	if err != nil {
		return err
	}
	err = first.write(sink)
	if err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}

func setAside(dir string) error {
	aside := filepath.Join(dir, setAsideFolder)
	err := os.RemoveAll(aside)
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(filepath.Join(dir, memberFolder), aside), disk.SyncDir(dir))
}

// folder is a member's folder, open and checked.
type folder struct {
	identity
	db        *checked
	snapshots raft.SnapshotStore
	servers   raft.Configuration // as they were when it was opened
	restored  atomic.Bool        // see restoredFile
}

var errNoFolder = errors.New("this store has no control log")

// openFolder checks everything that Raft will read, and restores the replica from the snapshot and the committed entries.
func openFolder(dir string, wrap func(Database) Database, into *replica) (*folder, error) {
	path := filepath.Join(dir, memberFolder)
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errNoFolder
	}
	f := &folder{db: &checked{pace: new(pace), applying: make(chan struct{}, 1)}}
	text, err := os.ReadFile(filepath.Join(path, identityFile))
	if err == nil {
		err = json.Unmarshal(text, &f.identity)
	}
	if err != nil {
		return nil, damageUnlessPassing(err)
	}
	if f.Version != folderVersion {
		return nil, fmt.Errorf("%s has version %d, and this release reads version %d", path, f.Version, folderVersion)
	}
	err = f.readRestored(path)
	if err == nil {
		err = f.openSnapshots(path, into)
	}
	if err != nil {
		return nil, err
	}
	err = contain(func() (err error) {
		options := &bbolt.Options{Timeout: time.Millisecond, FreelistType: bbolt.FreelistMapType} // fail if it is locked
		f.db.db, err = raftboltdb.New(raftboltdb.Options{Path: filepath.Join(path, databaseFile), BoltOptions: options})
		return err
	})
	if err != nil {
		return nil, damageUnlessPassing(err)
	}
	if wrap != nil {
		f.db.db = wrap(f.db.db)
	}
	err = errors.Join(contain(f.scan), disk.SyncDir(path))
	if err == nil {
		err = f.replayCommitted(into)
	}
	if err != nil {
		return nil, errors.Join(err, f.close())
	}
	return f, nil
}

// damageUnlessPassing takes an error for damage unless it is one that a sound folder can give: a device's, or a lock's.
func damageUnlessPassing(err error) error {
	_, fromKernel := errors.AsType[syscall.Errno](err)
	// Bolt keeps only the text of the errors that it meets as it grows its file.
	fromKernel = fromKernel || slices.ContainsFunc([]string{"file resize error", "file sync error", "mmap allocate error"}, func(text string) bool { return strings.Contains(err.Error(), text) })
	if fromKernel && !errors.Is(err, fs.ErrNotExist) || errors.Is(err, bolterrors.ErrTimeout) || errors.Is(err, errDamaged) {
		return err
	}
	return fmt.Errorf("%w: %w", errDamaged, err)
}

func (f *folder) openSnapshots(path string, into *replica) error {
	store, err := raft.NewFileSnapshotStoreWithLogger(path, keptSnapshots, hclog.NewNullLogger())
	if err != nil {
		return err
	}
	f.snapshots = wholeListing{store, filepath.Join(path, "snapshots")}
	unfinished, _ := fs.Glob(os.DirFS(path), "snapshots/*.tmp") // the pattern is sound
	for _, name := range unfinished {
		_ = os.RemoveAll(filepath.Join(path, name)) // a crash left it, and it only takes room
	}
	all, err := f.snapshots.List()
	if err != nil || len(all) == 0 {
		return err
	}
	meta, content, err := f.snapshots.Open(all[0].ID)
	if err != nil {
		return damageUnlessPassing(err)
	}
	defer content.Close()
	if !strings.HasPrefix(meta.ID, fmt.Sprintf("%d-%d-", meta.Term, meta.Index)) {
		return fmt.Errorf("%w: snapshot %s does not match its name", errDamaged, meta.ID)
	}
	err = into.restore(content)
	if err != nil {
		return fmt.Errorf("snapshot %s: %w", meta.ID, err) // its checksum held, so this release is at fault
	}
	if into.position().Generation != f.Generation {
		into.reset()
		return fmt.Errorf("%w: snapshot %s is of another generation", errDamaged, meta.ID)
	}
	f.db.snapshot, f.servers = chain.LogID{Term: meta.Term, Index: meta.Index}, meta.Configuration
	return nil
}

// scan reads the term, and every entry above the snapshot.
func (f *folder) scan() (err error) {
	f.db.term, err = f.db.number(termKey)
	if err != nil {
		return err
	}
	err = f.dropOvertaken()
	if err != nil {
		return err
	}
	f.db.last.Index, err = f.db.db.LastIndex()
	if err != nil {
		return err
	}
	end := f.db.last.Index
	for index := min(f.db.snapshot.Index+1, end); index > 0 && index <= end; index++ {
		var l raft.Log
		err = f.db.get(index, &l)
		if err != nil {
			return err
		}
		if l.Type == raft.LogConfiguration && index > f.db.snapshot.Index {
			f.servers = raft.DecodeConfiguration(l.Data)
		}
		f.db.last.Term = l.Term
	}
	return nil
}

// dropOvertaken finishes the installing of a snapshot that a crash interrupted: a log that begins within the snapshot,
// and does not have its last entry, is void.
func (f *folder) dropOvertaken() error {
	first, err := f.db.db.FirstIndex()
	if err != nil || first == 0 || first > f.db.snapshot.Index {
		return err
	}
	var l raft.Log
	err = f.db.get(f.db.snapshot.Index, &l)
	if idOf(&l) == f.db.snapshot || errors.Is(err, errDamaged) {
		return err
	}
	return f.db.db.DeleteRange(first, math.MaxUint64)
}

// close gives up on a database that a panic has left locked.
func (f *folder) close() error {
	closed := make(chan error, 1)
	go func() { closed <- contain(f.db.db.Close) }()
	select {
	case err := <-closed:
		return err
	case <-time.After(rpcTimeout):
		return errors.New("the control log's database did not close")
	}
}

// image captures the replica, with the entries that it has yet to apply.
func (f *folder) image(r *replica) (image, error) {
	captured, err := r.capture()
	if err != nil {
		return image{}, err
	}
	_, last := f.db.state()
	for index := captured.head.Last.Index + 1; index <= last.Index; index++ {
		var l raft.Log
		if f.db.get(index, &l) != nil {
			break // compacted, replaced or damaged; what came before it is a whole state
		}
		captured.head.Last = idOf(&l)
		if l.Type == raft.LogCommand {
			captured.head.Tail = append(captured.head.Tail, tailEntry{idOf(&l), l.Data})
		}
	}
	return captured, nil
}
