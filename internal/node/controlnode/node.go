// Package controlnode joins a node to the control log. Every node follows its share of the plan; a store may also be a
// member, with the plan's state and its API; some packagers are witnesses.
package controlnode

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/archive/ownership"
	"lockstep/internal/base/flight"
	"lockstep/internal/control/api"
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/follower"
	"lockstep/internal/control/load"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/rebalance"
	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	// Folder is the name of a member's files in its store's data folder.
	Folder = "control"
	// WaitsForPlan is what a store answers to all but Control until it has a plan.
	WaitsForPlan = "this store is waiting for the plan"
	// WithoutPlan says what to do if no store has one.
	WithoutPlan = "in a new cluster, stop the stores, empty their folders and run `lockstep format` for each; if every disk is lost, run `lockstep recover`"
	// choresEvery is how often a node looks at what needs no event: its standing, a seed, a fork's image, the catalog.
	choresEvery = 250 * time.Millisecond
	// complainEvery is how often a node that cannot start says what it waits for.
	complainEvery = 10 * time.Second
	// catchUpWithin is how long a starting packager waits for a member, so as not to serve what was taken down while it was away.
	catchUpWithin = 500 * time.Millisecond
)

// Options says which node this is.
type Options struct {
	// File is the path of the node's own cluster file. Only the host's settings and the way to the members are taken from it.
	File       string
	Role, Name string
	Log        *slog.Logger

	// OwnAddresses says that File's addresses are never out of date, so they stand even where the plan has replaced them.
	OwnAddresses bool
	// Reload, which may be nil, has the node read File again at once.
	Reload <-chan os.Signal
	// Open, which may be nil, is called once File has been read, and before anything is written.
	Open func(host *config.Cluster, creds *pki.Credentials) (Predecessor, error)

	// Publish, which may be nil, is given the node's time whenever that is counted anew. See timeline.GoBy.
	Publish func(timeline.Steady)
	// EncodersFolder, which may be nil, returns where an encoder keeps its time. It keeps nothing else of Control's.
	EncodersFolder func(host *config.Cluster, name string) string

	// For tests.
	SnapshotAfter uint64
	WrapDatabase  func(raftlog.Database) raftlog.Database
	Now           func() time.Time // the node's time
}

// Node is one node's part in Control. It is safe for concurrent use.
type Node struct {
	Options
	*peers
	self        config.Node
	before      Predecessor // may be nil
	importWaits atomic.Pointer[error]
	follower    *follower.Follower
	time        *timekeeper
	asked       asked   // only by Later
	member      *member // nil unless it is a store
	handler     http.Handler
	running     sync.WaitGroup
	syncs       flight.Rounds[struct{}]

	changing sync.Mutex  // held while a plan is put in force
	share    state.Share // under changing
	ownFile  ownFile
	live     *config.Live // set before planned is closed
	planned  chan struct{}

	screened screenings
}

// plan is what the share last gave.
type plan struct {
	cluster         *config.Cluster
	channels        map[string]*state.Channel
	catalog         *catalog.State
	role            string // that it gives this node; "" if it lacks it
	inherited       bool   // it is a Predecessor's
	trouble         error  // with what this release cannot read
	catalogRevision uint64
	topology        *state.Topology
}

// Start runs a node's part in Control until ctx ends, and returns once the node has a plan to start on. That is at once
// if it has kept one.
//
// A store or packager must then serve Live().Service under Prefix, and a store under api.Path too. A store that has no
// plan yet may be a member that the others need, and such a packager's archive may have the only copy of the plan. So until
// the node has one, Start answers on its port itself.
func Start(ctx context.Context, o Options) (*Node, error) {
	n, err := open(o)
	if err != nil {
		return nil, err
	}
	n.running.Go(func() { n.follower.Run(ctx, n) })
	n.running.Go(func() { n.keepReadingFile(ctx) })
	n.running.Go(func() { n.keepTime(ctx) })
	n.running.Go(func() { n.time.keepSaving(ctx) })
	if n.before != nil {
		n.running.Go(func() { n.awaitImport(ctx) })
	}
	if n.member != nil {
		n.running.Go(func() { n.member.run(ctx) })
		n.running.Go(func() { n.member.readClocks(ctx) })
		n.running.Go(func() { n.member.noteEarlyEnds(ctx) })
		n.running.Go(func() { n.member.noteWhatAired(ctx) })
		n.running.Go(func() { timeline.Every(ctx, mendEndedEvery, func() { n.member.mendEnded(ctx) }) })
		n.running.Go(func() { timeline.Every(ctx, load.ReportEvery, func() { n.member.leaveSlow(ctx) }) })
		n.running.Go(func() { n.member.keepRelieving(ctx) })
		n.running.Go(func() { n.member.noteSourceTimes(ctx) })
		n.running.Go(func() { n.member.followLives(ctx) })
		n.running.Go(func() { timeline.Every(ctx, choresEvery, func() { n.member.chores(ctx) }) })
		n.running.Go(func() { timeline.Every(ctx, choresEvery, func() { n.member.mendOnce(ctx) }) })
		n.running.Go(func() { timeline.Every(ctx, choresEvery, func() { n.member.loads.Tick(n.member.Now()) }) })
		n.running.Go(func() { timeline.Every(ctx, rebalance.DecideEvery, func() { n.member.balanceOnce(ctx) }) })
	}
	if o.Role == "packager" {
		n.running.Go(func() { follower.Witness(ctx, n.followerOptions(n.witnessed)) })
	}
	err = n.awaitPlan(ctx)
	if err != nil {
		if ctx.Err() != nil {
			n.Wait()
		}
		return nil, err
	}
	for deadline := time.Now().Add(catchUpWithin); o.Role == "packager" && !n.follower.Status().Current && time.Now().Before(deadline); {
		time.Sleep(catchUpWithin / 50)
	}
	if o.Role == "encoder" { // it expires its spool, and takes up its feeds, as soon as it starts
		n.compareTime(ctx)
	}
	n.recallWithdrawals(ctx)
	n.noteStanding()
	n.running.Go(func() { timeline.Every(ctx, choresEvery, n.noteStanding) })
	n.running.Go(func() { timeline.Every(ctx, withdrawalsEvery, func() { n.askForWithdrawals(ctx) }) })
	return n, nil
}

func open(o Options) (n *Node, err error) {
	n = &Node{Options: o, planned: make(chan struct{})}
	n.share.OwnAddresses = o.OwnAddresses
	host, err := n.readFile()
	if err != nil {
		return nil, err
	}
	n.self, err = host.Node(o.Role, o.Name)
	if err != nil {
		return nil, err
	}
	creds, err := pki.Load(host.Credentials, o.Name)
	if err != nil {
		return nil, err
	}
	n.peers = newPeers(host, creds)
	if o.Open != nil {
		n.before, err = o.Open(host, creds)
		if err != nil {
			return nil, err
		}
	}
	timeFolder := n.self.Data
	if o.Role == "encoder" && o.EncodersFolder != nil {
		timeFolder = o.EncodersFolder(host, o.Name)
	}
	n.time = newTimekeeper(timeline.Host, o.Publish, timeFolder)
	if n.Now == nil {
		n.Now = func() time.Time { return n.time.now().Wall }
	}
	if o.Role == "store" {
		n.member, err = newMember(n)
		if err != nil {
			return nil, err
		}
	}
	n.handler = n.routes()
	n.follower = follower.Open(n.followerOptions(n.membersToAsk), n.deliver)
	if n.before != nil {
		if n.before.KnowsOwnFile() {
			n.ownFile.inherited = n.ownFile.digest
		}
		n.inherit()
	}
	return n, nil
}

func (n *Node) followerOptions(members func() []string) follower.Options {
	return follower.Options{Dir: n.self.Data, Cluster: n.creds.ClusterID(), Log: n.Log, Client: n.client, Members: members, Unhurried: n.Role == "packager"}
}

// waitingService returns what the node serves until it has a plan, and where. The handler is nil if it serves nothing.
func (n *Node) waitingService() (listen string, handler http.Handler) {
	var mux *http.ServeMux
	switch n.Role {
	case "store":
		listen, mux = n.host.Load().Store(n.Name).Listen, refusingMux(WaitsForPlan)
		mux.Handle(Prefix, n.handler)
		mux.Handle(api.Path, n.handler)
	case "packager":
		listen, mux = n.host.Load().Packager(n.Name).Listen, refusingMux("this packager is waiting for the plan")
		mux.Handle(pastPath, n.handler)
		mux.Handle(archivedPositionPath, n.handler)
		mux.Handle(fingerprintsPath, n.handler)
		notes := pki.Allow(n.unlessRevoked(http.HandlerFunc(n.serveArchive)), pki.Admin)
		for _, path := range []string{"keys/" + ImagesDir, "objects/" + ImagesDir + "/", "keys/" + ownership.TakedownsDir, "objects/" + ownership.RemovedKey} {
			mux.Handle("/archive/v1/"+path, notes)
		}
	default:
		return "", nil
	}
	return listen, mux
}

func (n *Node) awaitPlan(ctx context.Context) error {
	listen, handler := n.waitingService()
	if handler != nil && !n.started() {
		stop, err := serveMeanwhile(ctx, listen, mtls.Server{Credentials: n.creds, Handler: handler, Log: n.Log})
		if err != nil {
			return err
		}
		defer stop()
	}
	for {
		select {
		case <-n.planned:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(complainEvery):
			if n.plan.Load() != nil {
				n.Log.Warn("waiting until the plan has this node; `lockstep apply` adds it")
			} else {
				n.Log.Warn("waiting for the plan, from a control member or another node; "+WithoutPlan, "cause", n.follower.Status().Trouble)
			}
		}
	}
}

func (n *Node) started() bool {
	select {
	case <-n.planned:
		return true
	default:
		return false
	}
}

// deliver takes changes of the share, one set at a time.
func (n *Node) deliver(changes follower.Changes) {
	n.changing.Lock()
	defer n.changing.Unlock()
	trouble := n.share.Apply(changes)
	if _, waits := n.share.Topology.IsUnstarted(n.Name); waits {
		n.Log.Info("this store has been added, and takes its channels once a control member has recorded that it runs")
		return
	}
	next := &plan{trouble: trouble, catalog: n.share.Catalog(), channels: maps.Clone(n.share.Channels)}
	next.catalogRevision, next.topology = n.share.CatalogRevision, n.share.Topology
	if next.trouble != nil {
		n.Log.Error("this release cannot read all of the plan, and follows the rest", "cause", next.trouble)
	}
	before := n.plan.Load()
	if before != nil && !slices.ContainsFunc(changes.Items, changesCluster) {
		next.cluster, next.role = before.cluster, before.role
		n.plan.Store(next)
		return
	}
	next.cluster = n.share.Cluster(n.host.Load())
	if next.cluster != nil {
		n.follow(next, n.share.Takedowns())
	}
}

// follow puts a plan in force. Its takedowns come first, so that no listener serves a new channel without them.
// The node starts on the first plan that has it.
func (n *Node) follow(next *plan, takedowns config.Takedowns) {
	next.role = next.cluster.NodeNamed(n.Name).Role
	next.cluster.ShareOf(n.Name) // worked out here, so that no listener does it under its lock
	n.plan.Store(next)
	switch {
	case n.started():
		n.live.TakeDown(takedowns...)
		n.live.Set(next.cluster)
	case next.role == n.Role:
		n.live = config.Fixed(next.cluster)
		n.live.Service = n.handler
		n.live.TakeDown(takedowns...)
		close(n.planned)
	}
}

func changesCluster(item follower.Item) bool {
	return item.Key != state.CatalogKey && !state.IsOnlyForRecovery(item)
}

func (n *Node) noteStanding() {
	p := n.plan.Load()
	trouble := p.trouble
	if p.role != "" { // the file of a node that has been removed rightly lacks it
		trouble = cmp.Or(trouble, n.ownFile.complaint())
	}
	s := n.follower.Status()
	n.live.SetStanding(config.Standing{Number: n.known().Edition, Confirmed: s.Current}, trouble)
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
