package controlnode

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/control/api"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/follower"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

const (
	askedAtOnce = 64
	// shareTimeout is for one node's share, of up to some megabytes.
	shareTimeout = 3 * time.Second
	// stragglerTimeout leaves a distant node time to connect and answer.
	stragglerTimeout = 750 * time.Millisecond
)

// gathered is what stores and packagers have of the plan, in the latest generation that any of them knows.
type gathered struct {
	// items is the newest share of each group. An older one could bring back a channel that has been deleted.
	items     []follower.Item
	itemsFrom map[string]uint64         // the revisions of those shares, by node
	positions map[string]chain.Position // by node
	groups    map[string]chain.Position // of items
	newest    chain.Position
	silent    []string
	borrowed  map[string]follower.Copy // by node, of any generation; the fields above take no account of these
}

// gatherShares asks each store and packager that either the plan or the host's file names.
func (n *peers) gatherShares(ctx context.Context) gathered { return n.gather(ctx, nil) }

// gatherQuickly is gatherShares, but waits little longer once it has a share of every group.
func (n *peers) gatherQuickly(ctx context.Context) gathered {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return n.gather(ctx, func() { time.AfterFunc(stragglerTimeout, cancel) })
}

// groupsByNode returns the label of each store's and packager's group.
func (n *peers) groupsByNode() map[string]string {
	groups := map[string]string{}
	for _, s := range slices.Concat(n.host.Load().Stores(), n.known().Stores()) {
		groups[s.Name] = config.GroupLabel(s.Group)
	}
	for _, p := range slices.Concat(n.host.Load().Packagers(), n.known().Packagers()) {
		groups[p.Name] = config.GroupLabel(p.Group)
	}
	return groups
}

// gather calls covered, which may be nil, for each answer from the one with which it has a share of every group.
func (n *peers) gather(ctx context.Context, covered func()) gathered {
	groups := n.groupsByNode()
	g := gathered{positions: map[string]chain.Position{}, itemsFrom: map[string]uint64{}, groups: map[string]chain.Position{}}
	g.borrowed = map[string]follower.Copy{}
	newest, newestAt := map[string]follower.Copy{}, map[string]string{} // by group
	groupCount := len(slices.Compact(slices.Sorted(maps.Values(groups))))
	var outside follower.Copy // the newest of a node that is not in the plan
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	for node, group := range groups {
		asking.Go(func() error {
			share, err := n.shareOf(ctx, node, "")
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				g.silent = append(g.silent, node)
			}
			g.positions[node] = share.Position
			if len(share.Lent) > 0 {
				g.borrowed[node] = share
			}
			inPlan := isOfPlannedNode(share)
			if inPlan && share.Position.After(newest[group].Position) {
				newest[group], newestAt[group] = share, node
			}
			if !inPlan && share.Position.After(outside.Position) {
				outside = share
			}
			if inPlan && share.Position.After(g.newest) {
				g.newest = share.Position
			}
			if covered != nil && len(newest) == groupCount {
				covered()
			}
			return nil
		})
	}
	_ = asking.Wait() // none returns an error
	slices.Sort(g.silent)
	maps.DeleteFunc(g.positions, func(_ string, p chain.Position) bool { return p.Revision == 0 || p.Generation != g.newest.Generation })
	for group, share := range newest {
		if share.Position.Generation == g.newest.Generation {
			g.items, g.groups[group] = append(g.items, share.Items...), share.Position
			g.itemsFrom[newestAt[group]] = share.Position.Revision
		}
	}
	if len(g.items) > 0 && outside.Position.Generation == g.newest.Generation {
		g.items = append(g.items, slices.DeleteFunc(outside.Items, hidesSecrets)...)
	}
	return g
}

// isOfPlannedNode tells the share of a store or packager from that of one that has left the plan, or has yet to join it.
// That has only the topology and the revocations, so it says nothing of any group's channels.
func isOfPlannedNode(share follower.Copy) bool {
	return slices.ContainsFunc(share.Items, func(item follower.Item) bool { return item.Key == state.CatalogKey })
}

func (n *peers) shareOf(ctx context.Context, node, query string) (follower.Copy, error) {
	ctx, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	var share follower.Copy
	body, err := raftlog.Call(ctx, n.client, http.MethodGet, node, sharePath+query, nil)
	if err == nil {
		err = json.Unmarshal(body, &share)
	}
	return share, err
}

// Borrow implements follower.Lender, for a node with no disk or an empty one.
func (n *Node) Borrow(ctx context.Context) follower.Copy {
	if n.AwaitsImport() {
		return follower.Copy{} // other nodes may be of a release that has no shares
	}
	lent := n.gatherQuickly(ctx)
	own := n.ownItems(lent.items)
	if len(own) > 0 {
		n.Log.Warn("no control member has a quorum; starting on what other nodes have of the plan")
	}
	return follower.Copy{Items: own, Lent: lent.groups}
}

// ownItems makes this node's share out of others'. It leaves the catalog out, so that nothing is deleted on such a share's word.
func (n *Node) ownItems(lent []follower.Item) []follower.Item {
	plan := state.New()
	change, err := draft.Adopt(plan, lent, 0, false, api.Cluster, time.Now())
	if err != nil || change == nil {
		return nil // as when the log has no plan yet
	}
	plan.Apply(raftlog.Entry{Revision: 1, Generation: 1, Time: time.Now(), Data: change.Encode()})
	newest := map[string]follower.Item{}
	for _, item := range lent {
		if item.Revision >= newest[item.Key].Revision {
			newest[item.Key] = item
		}
	}
	var own []follower.Item
	for _, item := range plan.Changes(n.Name, 0).Items {
		kind, _ := document.SplitKey(item.Key)
		original, wasLent := newest[item.Key]
		if wasLent && !strings.HasPrefix(string(kind), state.CatalogKey) {
			own = append(own, original)
		}
	}
	return own
}
