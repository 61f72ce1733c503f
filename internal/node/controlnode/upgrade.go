package controlnode

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"lockstep/internal/control/api"
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const (
	// PredecessorPrefix begins the paths at which nodes with no control log ask each other for the cluster file.
	PredecessorPrefix = "/edition/"
	// importEvery is how often a node that awaits the import looks for news.
	importEvery = time.Second
	// bootstrapWithin is how long a member gets to take the first entry, which has the whole plan.
	bootstrapWithin = time.Minute
)

// Predecessor is what is in force in a cluster that is being upgraded from a release with no control log.
type Predecessor interface {
	// Handler answers under PredecessorPrefix.
	http.Handler
	// Plan returns what the node has. The cluster is nil if it has nothing.
	Plan() (*config.Cluster, config.Takedowns)
	// KnowsOwnFile reports whether the host's file was, at the start, as the release before last saw it. It is then no edit.
	KnowsOwnFile() bool
	// Refresh asks the stores for what the node has missed.
	Refresh(context.Context)
	// Survey finds what is in force in the whole cluster.
	Survey(context.Context) (draft.Inheritance, error)
	// Discard deletes what the node kept, once it has a share.
	Discard() error
}

// AwaitsImport reports whether the node runs on a Predecessor's plan. It then has no channels' records, and an empty catalog.
func (n *Node) AwaitsImport() bool {
	p := n.plan.Load()
	return p != nil && p.inherited
}

// inherit follows the Predecessor's plan, unless the node has a share.
func (n *Node) inherit() {
	n.changing.Lock()
	defer n.changing.Unlock()
	cluster, takedowns := n.before.Plan()
	switch p := n.plan.Load(); {
	case cluster == nil || p != nil && !p.inherited:
	case p == nil || p.cluster != cluster:
		cluster.Inherited, cluster.Gate = true, config.GateAt(outcome.OldestPeer)
		n.follow(&plan{cluster: cluster, catalog: new(catalog.State), inherited: true}, takedowns)
	case n.started():
		n.live.TakeDown(takedowns...)
	}
}

// servePredecessor falls silent with the import, so that no node starts on the file any more.
func (n *Node) servePredecessor(w http.ResponseWriter, r *http.Request) {
	if !n.AwaitsImport() {
		http.Error(w, "this cluster's plan is in its control log; use a newer lockstep", http.StatusGone)
		return
	}
	n.before.ServeHTTP(w, r)
}

// awaitImport returns once the node has a share on its disk. The first site's member makes the import.
func (n *Node) awaitImport(ctx context.Context) {
	var reported string
	for ; ctx.Err() == nil; timeline.Sleep(ctx, importEvery) {
		p := n.plan.Load()
		if p != nil && !p.inherited {
			share := n.follower.Status()
			if share.Current && share.Trouble == "" && n.before.Discard() == nil {
				return
			}
			continue
		}
		n.before.Refresh(ctx)
		n.inherit()
		if !n.AwaitsImport() || n.Name != MembersOf(n.known())[0] {
			continue
		}
		err := n.importIfAllAnswer(ctx)
		n.importWaits.Store(&err)
		if err != nil && err.Error() != reported {
			reported = err.Error()
			n.Log.Warn("the control log has yet to begin, so the plan cannot be changed", "cause", err)
		}
	}
}

// importIfAllAnswer waits for every store and packager, since a silent one may know of a later file or takedown.
func (n *Node) importIfAllAnswer(ctx context.Context) error {
	shares := n.gatherShares(ctx)
	planned := n.known()
	silent := slices.DeleteFunc(shares.silent, func(name string) bool { return planned.NodeNamed(name).Name == "" })
	switch {
	case shares.newest.Revision > 0:
		return nil
	case n.member.wasRestored():
		return errors.New("this store is restored, and an archive may have a later plan; run `lockstep recover`, and if that rebuilds no log, `lockstep control import`")
	case len(silent) > 0:
		return fmt.Errorf("out of reach: %.300s; if those are gone for good, run `lockstep control import`", strings.Join(silent, ", "))
	}
	in, err := n.before.Survey(ctx)
	if err != nil {
		return err
	}
	return n.Import(ctx, in, api.Cluster)
}

// Import orders every member to begin the log with what is in force. Of the orders of several runs, the first to commit stands.
// It succeeds if a majority takes the order, since the log brings in the rest.
func (n *peers) Import(ctx context.Context, in draft.Inheritance, who string) error {
	seed, err := draft.Import(in, who, time.Now())
	if err != nil {
		return err
	}
	nodes, err := seed.Topology.Parsed()
	if err != nil {
		return err
	}
	order := Bootstrap{Members: MembersOf(nodes.Nodes()), Seed: seed.Encode()}
	ctx, cancel := context.WithTimeout(ctx, bootstrapWithin)
	defer cancel()
	failures := make([]error, len(order.Members))
	var ordering sync.WaitGroup
	for i, member := range order.Members {
		ordering.Go(func() {
			err := raftlog.CallJSON(ctx, n.client, member, BootstrapPath, order, &struct{}{})
			if err != nil {
				failures[i] = fmt.Errorf("%s has not begun the control log: %w", member, err)
			}
		})
	}
	ordering.Wait()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	if 2*len(failures) < len(order.Members) {
		return nil
	}
	return errors.Join(failures...)
}
