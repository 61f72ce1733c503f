package takedown

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
)

const (
	// KeptFile is the book, in a node's data folder.
	KeptFile = "takedowns.json"
	// BookPath is where stores and packagers serve their books, and SealPath where a store takes an operator's request.
	BookPath, SealPath = config.ServicePath + "takedowns", "/takedowns"

	callWithin = 3 * time.Second
)

// Keeper is a node's Book with the disk around it. It is safe for concurrent use.
type Keeper struct {
	path, cluster string
	live          *config.Live
	log           *slog.Logger

	digest atomic.Pointer[string] // of book; read with no lock, so that no report waits for the disk

	mu    sync.Mutex
	book  Book
	heard map[string]string // the digest of each store's book, as it was last taken in
}

type kept struct {
	Cluster string `json:"cluster"` // its id
	Book
}

// Open reads what a node kept in its data folder, and has live follow it. What cannot be read is as good
// as nothing: the stores have it too.
func Open(data, clusterID string, live *config.Live, log *slog.Logger) *Keeper {
	k := &Keeper{path: filepath.Join(data, KeptFile), cluster: clusterID, live: live, log: log, heard: map[string]string{}}
	var found kept
	text, err := os.ReadFile(k.path)
	if err == nil {
		err = json.Unmarshal(text, &found)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("the kept takedowns cannot be read, and are fetched again", "path", k.path, "cause", err)
	} else if found.Cluster == clusterID {
		k.book = found.Book
	}
	k.digest.Store(new(k.book.Digest()))
	live.TakeDown(k.book.Decided...)
	return k
}

// Digest is that of the node's Book.
func (k *Keeper) Digest() string { return *k.digest.Load() }

// ServeHTTP answers BookPath.
func (k *Keeper) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	k.mu.Lock()
	book := k.book
	k.mu.Unlock()
	mtls.Reply(w, book)
}

// Seal syncs this store's consent to a takedown that has passed Check.
func (k *Keeper) Seal(t config.Takedown) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	next, err := k.book.Seal(t)
	if err != nil {
		return err
	}
	clear(k.heard) // a seal that was passed over may now be the second
	return k.adopt(next)
}

// Hear takes in the book of a store that has reported its digest, unless there is no news in it.
func (k *Keeper) Hear(ctx context.Context, store Client, digest string, otherSite bool) error {
	if digest == "" {
		return nil
	}
	k.mu.Lock()
	known := k.heard[store.Name] == digest
	k.mu.Unlock()
	if known {
		return nil
	}
	theirs, err := store.Book(ctx)
	if err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	next := k.book.Hear(theirs, otherSite)
	k.live.TakeDown(next.Decided...) // a node that cannot write obeys all the same
	if k.adopt(next) == nil {
		k.heard[store.Name] = theirs.Digest()
	}
	return nil
}

// adopt has a book on disk before the node tells anyone of it.
func (k *Keeper) adopt(next Book) error {
	digest := next.Digest()
	if digest == k.Digest() {
		return nil
	}
	text, err := json.Marshal(kept{k.cluster, next})
	if err == nil {
		err = errors.Join(disk.MakeDir(filepath.Dir(k.path)), disk.WriteFile(k.path, text, 0o600))
	}
	if err != nil {
		k.log.Error("takedowns cannot be kept for the next start", "cause", err)
		return fmt.Errorf("it cannot be saved: %w", err)
	}
	for _, t := range next.Decided {
		if !k.book.Decided.Has(t) {
			k.log.Info("a takedown is in force", "channel", t.Channel, "from_segment", t.From, "to_segment", t.To)
		}
	}
	k.book = next
	k.digest.Store(&digest)
	return nil
}

// Client asks one store or packager about takedowns.
type Client struct {
	Name, Address string
	HTTP          *http.Client
}

// Book fetches what the node knows.
func (c Client) Book(ctx context.Context) (b Book, err error) {
	err = c.call(ctx, http.MethodGet, BookPath, nil, &b)
	return b, err
}

// Request is an operator's, to a store.
type Request struct {
	config.Takedown
	Confirmed bool `json:"confirmed"` // without it the store only says whether it would seal
}

// Ask returns why a store has not sealed, or would not. It needs an operator's credential.
func (c Client) Ask(ctx context.Context, r Request) error {
	body, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return c.call(ctx, http.MethodPost, SealPath, body, new(Request))
}

func (c Client) call(ctx context.Context, method, path string, body []byte, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	return mtls.Call(ctx, c.HTTP, method, "https://"+c.Address+path, body, answer)
}
