package controlnode

// An empty folder may be a new store's, or the replacement for a lost disk. Only the first may be formatted, and only the other
// nodes can tell which it is. A store votes only by a plan, which it shares with other stores, with packagers and with the archives.
// So if none of those has a plan, no store has voted. Nor has a store any vote to forget if the plan gives it no channel, as in a
// group that has just been added. That holds only for channels that are created later, since one that a recovery of the log has lost
// can come back. Nor has one that the log has added, and has not yet recorded as started.
// In any other case it starts as one that has lost its votes, which is always safe.

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	pastPath, unusedPath = Prefix + "past", Prefix + "unused"
	// askUnusedWithin bounds each member's part in that, since a store that has lost its disk is waiting to start.
	askUnusedWithin = 2 * time.Second
	// awaitsFirstStart is what such a store answers to all else.
	awaitsFirstStart = "this store's folder is empty, and it waits for every store and packager to say whether the cluster is new"
)

// past is what a node knows of whether its cluster has ever run.
type past struct {
	HasRun    bool `json:"has_run"`
	Undecided bool `json:"undecided"` // it is a store that is itself asking
}

func (n *Node) servePast(w http.ResponseWriter, r *http.Request) {
	hasRun := n.plan.Load() != nil || n.member != nil && n.member.state.Topology() != nil
	if hasRun || n.Role != "packager" {
		mtls.Reply(w, past{HasRun: hasRun})
		return
	}
	at, err := n.archivedPosition(r.Context())
	reply(w, past{HasRun: at != chain.Position{}}, err)
}

// noteStarting takes a node's request for its share as the sign that it runs. An empty store asks only once it has chosen whether to format.
func (m *member) noteStarting(node string) {
	if _, is := m.state.Topology().IsUnstarted(node); is {
		m.starting.Store(node, true)
	}
}

// recordStarts makes one change for all the stores that have started, since each change of the nodes goes to every node.
func (m *member) recordStarts(ctx context.Context) error {
	var stores []string
	for store := range m.starting.Range {
		if _, is := m.state.Topology().IsUnstarted(store.(string)); is {
			stores = append(stores, store.(string))
		} else {
			m.starting.Delete(store)
		}
	}
	if stores == nil {
		return nil
	}
	return m.api.NoteStarted(ctx, stores)
}

// serveUnused tells a store the memory that it may claim. Unless it has never started, that is Lost if an active channel is of its group,
// or has ever had it for a first voter.
func (m *member) serveUnused(w http.ResponseWriter, r *http.Request) {
	if err := m.Barrier(r.Context()); err != nil || m.state.Topology() == nil {
		reply(w, voterset.Lost, err)
		return
	}
	store, topology := pki.Peer(r).Name, m.state.Topology()
	if memory, is := topology.IsUnstarted(store); is {
		mtls.Reply(w, memory)
		return
	}
	memory := voterset.After(topology.EditionAt(m.state.Revision()))
	tags := topology.TagsOf(store)
	namesIt := func(ch *state.Channel) bool { return slices.Contains(ch.FirstVoters[:], store) }
	usesIt := func(ch *state.Channel) bool {
		inItsShare := slices.ContainsFunc(ch.Tags, func(tag string) bool { return slices.Contains(tags, tag) })
		return inItsShare || namesIt(ch) || slices.ContainsFunc(ch.Earlier, namesIt)
	}
	if active, _ := m.state.Tagged(state.ActiveTag); slices.ContainsFunc(active, usesIt) {
		memory = voterset.Lost
	}
	mtls.Reply(w, memory)
}

// askUnused asks the members in turn. With no answer, the store may be in use.
func (n *peers) askUnused(ctx context.Context) (memory voterset.Memory) {
	for _, member := range MembersOf(n.host.Load()) {
		asking, cancel := context.WithTimeout(ctx, askUnusedWithin)
		err := mtls.Call(asking, n.client, http.MethodGet, "http://"+member+unusedPath, nil, &memory)
		if cancel(); err == nil {
			return memory
		}
	}
	return voterset.Lost
}

// NewCluster is the memory of a store whose cluster has never had a plan.
const NewCluster voterset.Memory = 0

// AwaitFirstStart returns the memory with which a store's empty folder may be formatted, or Lost if it must not be. One node's word
// shows that the cluster has run. That it is new needs the word of all, so meanwhile the store answers the others on its port.
func AwaitFirstStart(ctx context.Context, host *config.Cluster, store string, creds *pki.Credentials, log *slog.Logger) (voterset.Memory, error) {
	mux := refusingMux(awaitsFirstStart)
	mux.Handle("GET "+pastPath, pki.Allow(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { mtls.Reply(w, past{Undecided: true}) }), pki.Store))
	stop, err := serveMeanwhile(ctx, host.Store(store).Listen, mtls.Server{Credentials: creds, Handler: mux, Log: log})
	if err != nil {
		return voterset.Lost, err
	}
	defer stop()
	others := newPeers(host, creds)
	defer others.client.CloseIdleConnections()
	for complainAt := time.Now().Add(complainEvery); ; {
		witness, awaited := judgePasts(host, store, others.askPasts(ctx))
		switch {
		case witness != "":
			memory := others.askUnused(ctx)
			log.Info("the cluster has run before, so this store's empty folder is formatted only if it has never started, or has no channel", "says", witness, "formatted", memory != voterset.Lost)
			return memory, nil
		case len(awaited) == 0:
			log.Info("the cluster is new, so this store's folder is formatted")
			return NewCluster, nil
		case time.Now().After(complainAt):
			complainAt = time.Now().Add(complainEvery)
			log.Warn(awaitsFirstStart, "awaited", awaited)
		}
		select {
		case <-ctx.Done():
			return voterset.Lost, ctx.Err()
		case <-time.After(choresEvery):
		}
	}
}

// judgePasts names a node that knows the cluster to have run, or else those for which a store must wait. Members also wait for
// the other stores to be formatted, since they make the first plan, and three stores of a group that came after it could not admit each other.
func judgePasts(host *config.Cluster, store string, said map[string]past) (witness string, awaited []string) {
	members := MembersOf(host)
	for _, node := range host.Nodes() {
		word, answered := said[node.Name]
		goesFirst := word.Undecided && slices.Contains(members, store) && !slices.Contains(members, node.Name)
		switch {
		case word.HasRun:
			return node.Name, nil
		case node.Data != "" && (!answered || goesFirst):
			awaited = append(awaited, node.Name)
		}
	}
	return "", awaited
}

// askPasts returns the word of each store and packager that answers.
func (n *peers) askPasts(ctx context.Context) map[string]past {
	ctx, cancel := context.WithTimeout(ctx, complainEvery)
	defer cancel()
	said := map[string]past{}
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	for node := range n.groupsByNode() {
		asking.Go(func() error {
			var word past
			err := mtls.Call(ctx, n.client, http.MethodGet, "http://"+node+pastPath, nil, &word)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				said[node] = word
			}
			if word.HasRun {
				cancel() // a dead node need not be waited for
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return said
}

// refusingMux answers 503 to whatever is not added to it, since an encoder takes a 404 for a refusal.
func refusingMux(why string) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { http.Error(w, why, http.StatusServiceUnavailable) })
	return mux
}

// serveMeanwhile answers on a node's port until the node itself is ready to.
func serveMeanwhile(ctx context.Context, listen string, server mtls.Server) (stop func(), err error) {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(ctx, listener) }) // if it fails, the node says that it waits
	return func() { cancel(); serving.Wait() }, nil
}
