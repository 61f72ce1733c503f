package logtest

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/control/follower"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
)

// Stores are a Cluster's first members. Setting the key "members" to other names, with commas, changes them.
var Stores = []string{"a", "b", "c"}

// Cluster is stores whose members feed a Table, and the nodes that follow them.
type Cluster struct {
	*Network
	T         *testing.T
	Witnesses []string
	// Tune, if set, changes the options of each member that starts.
	Tune func(*raftlog.Options)

	dir   string
	mu    sync.Mutex
	nodes map[string]*Node
}

// Node is a running store or follower.
type Node struct {
	*raftlog.Member
	Table *Table
	stop  func()
}

// Run calls test in a bubble, with three formatted stores and some witnesses running, and then stops every node.
func Run(t *testing.T, witnesses []string, test func(*Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &Cluster{Network: NewNetwork(), T: t, Witnesses: witnesses, dir: t.TempDir(), nodes: map[string]*Node{}}
		defer func() {
			for name := range c.nodes {
				c.Stop(name)
			}
			time.Sleep(time.Minute) // for requests that outlive their callers
		}()
		for _, name := range Stores {
			c.Must(raftlog.Format(c.Dir(name), name, Stores))
		}
		c.Start(slices.Concat(Stores, witnesses)...)
		test(c)
	})
}

// Must ends the test at an error.
func (c *Cluster) Must(err error) {
	c.T.Helper()
	if err != nil {
		c.T.Fatal(err)
	}
}

// Dir returns where a node keeps its files.
func (c *Cluster) Dir(name string) string { return filepath.Join(c.dir, name) }

// Node returns nil for one that is not running.
func (c *Cluster) Node(name string) *Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[name]
}

func (c *Cluster) log(name string) *slog.Logger {
	return slog.New(slog.NewTextHandler(c.T.Output(), nil)).With("node", name)
}

// Go runs a node's tasks until it is stopped.
func (c *Cluster) Go(name string, n *Node, tasks ...func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, task := range tasks {
		running.Go(func() { task(ctx) })
	}
	n.stop = func() {
		cancel()
		running.Wait()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes[name] = n
}

// FollowerOptions returns those of a node that is no store. It must close the client's idle connections when it stops.
func (c *Cluster) FollowerOptions(name string) follower.Options {
	members := func() []string { return []string{"a", "b", "c", "d"} }
	return follower.Options{Dir: c.Dir(name), Cluster: "test", Log: c.log(name), Client: raftlog.NewClient(c.Dialer(name)), Members: members}
}

// Start runs stores and witnesses.
func (c *Cluster) Start(names ...string) {
	for _, name := range names {
		if slices.Contains(c.Witnesses, name) {
			c.Go(name, &Node{}, func(ctx context.Context) { follower.Witness(ctx, c.FollowerOptions(name)) })
		} else {
			c.startStore(name)
		}
	}
}

func (c *Cluster) startStore(name string) {
	table := &Table{}
	options := raftlog.Options{
		Store: name, Dir: c.Dir(name), Machine: table, Log: c.log(name), Dial: c.Dialer(name), SnapshotAfter: 64,
		Members: func() []string {
			return strings.FieldsFunc(table.Get("members"), func(r rune) bool { return r == ',' })
		},
		Witnesses: func() []string { return c.Witnesses },
	}
	if c.Tune != nil {
		c.Tune(&options)
	}
	m, err := raftlog.New(options)
	c.Must(err)
	followers := follower.Server{Member: m, Source: table, Fork: func(ctx context.Context, node string, _ []follower.Item) error {
		_, err := m.ReportFork(ctx, node, nil)
		return err
	}}
	mux := http.NewServeMux()
	mux.Handle(raftlog.Prefix, m.Handler())
	mux.HandleFunc(raftlog.WitnessPath, func(w http.ResponseWriter, r *http.Request) { m.ServeWitness(w, r, r.RemoteAddr) })
	mux.HandleFunc(follower.Path, func(w http.ResponseWriter, r *http.Request) { followers.Serve(w, r, r.RemoteAddr) })
	c.Go(name, &Node{Member: m, Table: table}, m.Run, func(ctx context.Context) { c.Serve(ctx, name, mux) })
}

// Stop ends nodes, if they are running.
func (c *Cluster) Stop(names ...string) {
	for _, name := range names {
		c.mu.Lock()
		n := c.nodes[name]
		delete(c.nodes, name)
		c.mu.Unlock()
		if n != nil {
			n.stop()
		}
	}
}

// Empty stops nodes and takes their disks away.
func (c *Cluster) Empty(names ...string) {
	c.Stop(names...)
	for _, name := range names {
		c.Must(os.RemoveAll(c.Dir(name)))
	}
}

// Backup copies a stopped node's disk, and returns how to stop the node and put that back.
func (c *Cluster) Backup(name string) (restore func()) {
	backup := c.T.TempDir()
	c.Must(os.MkdirAll(c.Dir(name), 0o750))
	c.Must(os.CopyFS(backup, os.DirFS(c.Dir(name))))
	return func() {
		c.Empty(name)
		c.Must(os.CopyFS(c.Dir(name), os.DirFS(backup)))
	}
}

// Await ends the test unless a condition comes true within a minute.
func (c *Cluster) Await(what string, met func() bool) {
	c.T.Helper()
	for deadline := time.Now().Add(time.Minute); !met(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			for name, n := range c.nodes {
				if n.Member != nil {
					c.T.Logf("%s: %+v", name, n.Status())
				}
			}
			c.T.Fatalf("gave up waiting until %s", what)
		}
	}
}

// Settled reports whether some stores are the only members, all vote, and all are at one position.
func (c *Cluster) Settled(stores ...string) bool {
	positions := map[chain.Position]bool{}
	for _, name := range stores {
		s := c.Node(name).Status()
		positions[s.Applied] = true
		listed := false
		for _, server := range s.Servers {
			listed = listed || server.ID == s.ID
			if !server.Voter {
				return false
			}
		}
		if !listed || len(s.Servers) != len(stores) || !c.Node(name).Current() {
			return false
		}
	}
	return len(positions) == 1
}

// Settle waits until some stores have Settled.
func (c *Cluster) Settle(stores ...string) {
	c.T.Helper()
	c.Await("the members have settled", func() bool { return c.Settled(stores...) })
}

// Change has a store commit entries, one by one, repeating each until it is confirmed: elections take a random time.
func (c *Cluster) Change(store string, entries ...string) {
	c.T.Helper()
	for _, entry := range entries {
		p := raftlog.Proposal{ID: rand.Text(), Data: []byte(entry)}
		c.Await("a change is confirmed", func() bool {
			_, err := c.Node(store).Propose(context.Background(), p)
			return err == nil
		})
	}
}

// Expect ends the test unless a linearizable read at a store gives that value.
func (c *Cluster) Expect(store, key, want string) {
	c.T.Helper()
	c.Await("there is a quorum", func() bool { return c.Node(store).Barrier(context.Background()) == nil })
	got := c.Node(store).Table.Get(key)
	if got != want {
		c.T.Fatalf("at %s, %s is %q; want %q", store, key, got, want)
	}
}
