package importer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/follower"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/mtls"
)

// The files in which a store or packager of 01d3ce3 keeps what is in force.
const (
	keptFile      = "cluster-file.json"
	keptTakedowns = "takedowns.json"
)

// refreshWithin is how long a silent store may hold up a node that asks for news.
const refreshWithin = time.Second

// keptState is the content of keptFile.
type keptState struct {
	Cluster string      `json:"cluster"` // its id
	InUse   *packedFile `json:"in_use"`
	Pending *packedFile `json:"pending,omitempty"` // accepted, and not yet in force
	Shared  bool        `json:"shared"`
	Edits   uint64      `json:"edits,omitempty"` // how far the node has raised InUse's number by itself
	OnDisk  string      `json:"on_disk"`         // the digest of the host's file, which 01d3ce3 would judge again without it
}

// Kept is what one node has from the release 01d3ce3. The node runs on it until the import, and tells the others of it.
// It takes no change. It implements controlnode.Predecessor, and is safe for concurrent use.
type Kept struct {
	survey       Survey
	self         config.Node
	knowsOwnFile bool

	mu    sync.Mutex
	state keptState
	file  *inForce // state.InUse, parsed; nil if there is none
	book  book
}

// Open reads what a node kept, which may be nothing. It fails, with the node's data as they were, if the node cannot be upgraded as it is.
func Open(ctx context.Context, s Survey, self config.Node, clusterID string, log *slog.Logger) (*Kept, error) {
	k := &Kept{survey: s, self: self, state: keptState{Cluster: clusterID}}
	if self.Data == "" {
		return k, nil
	}
	_, err := os.Stat(filepath.Join(self.Data, follower.ShareFile))
	if err == nil && shareIsOlder(self.Data, clusterID) {
		return k, s.refuseOlderPeers(ctx)
	}
	if err == nil {
		return k, nil
	}
	var state keptState
	var takedowns book
	err = errors.Join(k.read(keptFile, &state), k.read(keptTakedowns, &takedowns))
	if err != nil {
		log.Warn("not all that the release before kept can be read; the stores have it too", "cause", err)
	}
	if takedowns.Cluster == clusterID {
		k.book = takedowns
	}
	if state.Cluster != clusterID || state.InUse == nil {
		return k, k.adoptFirstRelease(ctx)
	}
	err = s.refuseOlderPeers(ctx)
	if err != nil {
		return nil, err
	}
	file, err := state.InUse.parse(s.dir())
	if _, refused := errors.AsType[config.Mistakes](err); refused {
		return nil, fmt.Errorf("this release refuses the cluster file in force, and has changed nothing; start the release before, and apply a corrected file with it: %w", err)
	}
	if err != nil {
		log.Warn("the cluster file that the release before kept cannot be read; the stores have it too", "cause", err)
		return k, nil
	}
	k.state, k.file = state, file
	return k, k.checkHostSettings(log)
}

func (k *Kept) read(name string, into any) error {
	text, err := os.ReadFile(filepath.Join(k.self.Data, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

func (k *Kept) write(name string, value any) error {
	text, err := json.Marshal(value)
	if err != nil || k.self.Data == "" {
		return err
	}
	return errors.Join(disk.MakeDir(k.self.Data), disk.WriteFile(filepath.Join(k.self.Data, name), text, 0o600))
}

// Plan returns the cluster file in use, or nil, and the takedowns that are decided.
func (k *Kept) Plan() (*config.Cluster, config.Takedowns) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.file == nil {
		return nil, nil
	}
	return k.file.cluster, k.book.Decided
}

// KnowsOwnFile reports whether the host's file is as 01d3ce3 last saw it.
func (k *Kept) KnowsOwnFile() bool { return k.knowsOwnFile }

// current returns a survey that begins with the file in use.
func (k *Kept) current() Survey {
	s := k.survey
	cluster, _ := k.Plan()
	s.Known = cmp.Or(cluster, s.Known)
	return s
}

// Survey returns what is in force in the whole cluster.
func (k *Kept) Survey(ctx context.Context) (draft.Inheritance, error) {
	return k.current().Run(ctx, time.Now())
}

// Refresh fetches a file or takedowns that the node has missed, as one that was down or has no disk has.
func (k *Kept) Refresh(ctx context.Context) {
	s := k.current()
	stores := s.Known.Groups()[0].AllStores()
	asking, cancel := context.WithTimeout(ctx, refreshWithin)
	defer cancel()
	reports := askAll[report](asking, s, stores, reportPath)
	// One store alone may have been restored from before the import.
	stores = slices.DeleteFunc(slices.Clone(stores), func(store config.Store) bool { return reports[store.Name].InUse.Plan == "" })
	if sitesWhere(stores, func(string) bool { return true }) < 2 {
		return
	}
	k.hearTakedowns(askAll[*book](ctx, s, stores, takedownsPath))

	k.mu.Lock()
	state := k.state
	k.mu.Unlock()
	newest := newestOf(stores, reports)
	theirs := reports[newest.Name]
	hasPending := func(store string) bool { return reports[store].Accepted.Plan == state.Pending.Plan }
	switch {
	case state.Pending != nil && sitesWhere(stores, hasPending) >= 2:
		state.InUse = state.Pending
	case state.InUse == nil, theirs.InUse.Plan != state.InUse.Plan && theirs.Shared && theirs.InUse.Number > state.InUse.Number-state.Edits:
		fetched, err := ask[packedFile](ctx, s, newest, filePath)
		if err != nil {
			return // the next call tries again
		}
		state.InUse, state.Shared = &fetched, theirs.Shared
	default:
		return
	}
	state.Pending, state.Edits = nil, 0
	_ = k.use(state, s.Known) // a node that cannot write fetches the file again after a restart
}

// use is follow, and keeps the file for the next start.
func (k *Kept) use(state keptState, host *config.Cluster) error {
	err := k.follow(state, host)
	if err != nil {
		return err
	}
	return k.write(keptFile, state)
}

// follow puts a file in use, with this host's settings.
func (k *Kept) follow(state keptState, host *config.Cluster) error {
	file, err := state.InUse.parse(k.survey.dir())
	if err != nil {
		return err
	}
	document.SetHostSettings(file.cluster, host, nil)
	file.cluster.Place()
	k.mu.Lock()
	defer k.mu.Unlock()
	k.state, k.file = state, file
	return nil
}

func (k *Kept) hearTakedowns(books map[string]*book) {
	k.mu.Lock()
	defer k.mu.Unlock()
	known := k.book.Decided
	for _, b := range books {
		if b != nil {
			k.book.Decided = k.book.Decided.With(b.Decided...)
		}
	}
	if !slices.Equal(known, k.book.Decided) {
		k.book.Cluster = k.state.Cluster
		_ = k.write(keptTakedowns, k.book) // a node that cannot write obeys all the same
	}
}

// ServeHTTP must be called only once Plan has a cluster.
func (k *Kept) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	k.mu.Lock()
	state, takedowns := k.state, k.book
	k.mu.Unlock()
	switch r.URL.Path {
	case reportPath:
		mtls.Reply(w, report{
			InUse: state.InUse.edition, Accepted: cmp.Or(state.Pending, state.InUse).edition,
			Shared: state.Shared, Hearsay: state.InUse.Hearsay,
		})
	case filePath:
		mtls.Reply(w, state.InUse)
	case takedownsPath:
		mtls.Reply(w, takedowns)
	default:
		http.NotFound(w, r)
	}
}

// Discard deletes the files.
func (k *Kept) Discard() error {
	if k.self.Data == "" {
		return nil
	}
	var failures []error
	for _, name := range []string{keptFile, keptTakedowns, fileInUse} {
		failures = append(failures, os.RemoveAll(filepath.Join(k.self.Data, name)))
	}
	return errors.Join(failures...)
}
