// Package controlnode joins a node to the control log. Every node follows its share of the plan; a store may also be a
// member, with the plan's state and its API; some packagers are witnesses.
package controlnode

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/base/flight"
	"lockstep/internal/control/api"
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/follower"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	// Folder is the name of Control's files in a node's data folder.
	Folder = "control"
	// choresEvery is how often a node looks at what needs no event: its standing, a seed, a fork's image, the catalog.
	choresEvery = 250 * time.Millisecond
	// complainEvery is how often a node that cannot start says what it waits for.
	complainEvery = 10 * time.Second
)

// Options says which node this is.
type Options struct {
	// Host is the node's own cluster file. Only the host's settings and the way to the members are taken from it.
	Host       *config.Cluster
	Role, Name string
	Log        *slog.Logger

	// Before is the cluster file that was in force before an upgrade, or nil. A node with no share runs on it until the
	// import has begun the log.
	Before *config.Cluster

	// For tests.
	SnapshotAfter uint64
}

// Node is one node's part in Control. It is safe for concurrent use.
type Node struct {
	Options
	self     config.Node
	creds    *pki.Credentials
	client   *http.Client
	follower *follower.Follower
	member   *member // nil unless it is a store
	handler  http.Handler
	running  sync.WaitGroup
	syncs    flight.Rounds[struct{}]

	share   state.Share // only deliver uses it
	plan    atomic.Pointer[plan]
	live    *config.Live // set before planned is closed
	planned chan struct{}
}

// plan is what the share last gave.
type plan struct {
	cluster         *config.Cluster
	channels        map[string]*state.Channel
	catalog         *catalog.State
	catalogRevision uint64
	topology        *state.Topology
	nodes           map[string]config.Node
	trouble         error // with what this release cannot read
}

// Start runs a node's part in Control until ctx ends, and returns once the node has a plan to start on. That is at once
// if it has kept one.
//
// A store or packager must then serve Live().Service under Prefix, and a store under api.Path too. A store that has no
// plan yet may be a member that the others need, so until it has one, Start answers on the store's port itself.
func Start(ctx context.Context, o Options) (*Node, error) {
	n, err := open(o)
	if err != nil {
		return nil, err
	}
	borrow := n.borrow
	if o.Before != nil {
		borrow = nil // other nodes may be of a release that has no shares
	}
	n.running.Go(func() { n.follower.Run(ctx, borrow) })
	if n.member != nil {
		n.running.Go(func() { n.member.run(ctx) })
		n.running.Go(func() { timeline.Every(ctx, choresEvery, func() { n.member.chores(ctx) }) })
	}
	if o.Role == "packager" {
		n.running.Go(func() { follower.Witness(ctx, n.followerOptions(n.witnessed)) })
	}
	err = n.awaitPlan(ctx)
	if err != nil {
		return nil, err
	}
	n.running.Go(func() { timeline.Every(ctx, choresEvery, n.noteStanding) })
	return n, nil
}

func open(o Options) (n *Node, err error) {
	n = &Node{Options: o, planned: make(chan struct{})}
	n.self, err = o.Host.Node(o.Role, o.Name)
	if err != nil {
		return nil, err
	}
	n.creds, err = pki.Load(o.Host.Credentials, o.Name)
	if err != nil {
		return nil, err
	}
	n.client = raftlog.NewClient(n.dial)
	if o.Role == "store" {
		n.member, err = newMember(n)
		if err != nil {
			return nil, err
		}
	}
	n.handler = n.routes()
	n.follower = follower.Open(n.followerOptions(n.membersToAsk), n.deliver)
	if n.plan.Load() == nil && o.Before != nil {
		n.follow(&plan{cluster: o.Before, catalog: new(catalog.State)})
	}
	return n, nil
}

func (n *Node) followerOptions(members func() []string) follower.Options {
	o := follower.Options{Cluster: n.creds.ClusterID(), Log: n.Log, Client: n.client, Members: members}
	if n.self.Data != "" {
		o.Dir = filepath.Join(n.self.Data, Folder)
	}
	return o
}

func (n *Node) awaitPlan(ctx context.Context) error {
	if n.member != nil && n.plan.Load() == nil {
		listener, err := net.Listen("tcp", n.Host.Store(n.Name).Listen)
		if err != nil {
			return err
		}
		serving, stop := context.WithCancel(ctx)
		var server sync.WaitGroup
		defer server.Wait()
		defer stop()
		mux := http.NewServeMux()
		mux.Handle(Prefix, n.handler)
		mux.Handle(api.Path, n.handler)
		mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { // an encoder takes a 404 for a refusal
			http.Error(w, "this store is waiting for the plan", http.StatusServiceUnavailable)
		})
		server.Go(func() { _ = mtls.Server{Credentials: n.creds, Handler: mux, Log: n.Log}.Serve(serving, listener) }) // if it fails, the node says that it waits
	}
	for {
		select {
		case <-n.planned:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(complainEvery):
			n.Log.Warn("waiting for the plan, from a control member or another node", "cause", n.follower.Status().Trouble)
		}
	}
}

// deliver takes changes of the share, one set at a time.
func (n *Node) deliver(changes follower.Changes) {
	next := &plan{trouble: n.share.Apply(changes), catalog: n.share.Catalog(), channels: maps.Clone(n.share.Channels)}
	next.catalogRevision, next.topology = n.share.CatalogRevision, n.share.Topology
	if next.trouble != nil {
		n.Log.Error("this release cannot read all of the plan, and follows the rest", "cause", next.trouble)
	}
	before := n.plan.Load()
	if before != nil && !slices.ContainsFunc(changes.Items, changesCluster) {
		next.cluster, next.nodes = before.cluster, before.nodes
		n.plan.Store(next)
		return
	}
	next.cluster = n.share.Cluster(n.Host)
	if next.cluster != nil {
		n.follow(next)
	}
}

// follow puts a plan in force. Its takedowns come first, so that no listener serves a new channel without them.
func (n *Node) follow(next *plan) {
	next.nodes = map[string]config.Node{}
	for _, node := range next.cluster.Nodes() {
		next.nodes[node.Name] = node
	}
	before := n.plan.Swap(next)
	if before == nil {
		n.live = config.Fixed(next.cluster)
		n.live.Service = n.handler
		n.live.SetStanding(config.Standing{}, nil)
	}
	n.live.TakeDown(n.share.Takedowns()...)
	n.live.Set(next.cluster)
	if before == nil {
		close(n.planned)
	}
}

func changesCluster(item follower.Item) bool { return item.Key != state.CatalogKey }

func (n *Node) noteStanding() {
	s := n.follower.Status()
	n.live.SetStanding(config.Standing{Number: n.known().Edition, Digest: fmt.Sprintf("%016x", s.Position.Hash), Confirmed: s.Current}, n.plan.Load().trouble)
}

// Live returns the plan as the node follows it.
func (n *Node) Live() *config.Live { return n.live }

// Catalog returns the catalog, as far as it concerns the node's channels.
func (n *Node) Catalog() *catalog.State { return n.plan.Load().catalog }

// Channel returns the record of one of the node's channels, with its first voters and its cues, or nil.
func (n *Node) Channel(name string) *state.Channel {
	return n.plan.Load().channels[state.ChannelKey(name)]
}

// Wait returns when all has stopped, after Start's context has ended.
func (n *Node) Wait() {
	n.running.Wait()
	n.client.CloseIdleConnections()
}
