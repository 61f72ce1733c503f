package importer

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/control/follower"
	"lockstep/internal/control/state"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/outcome"
	"lockstep/internal/transport/mtls"
)

// shareIsOlder reports whether the share in a folder is of a cluster that has yet to shut out the releases before outcome.OldestPeer.
func shareIsOlder(dir, clusterID string) bool {
	var share state.Share
	quiet := slog.New(slog.DiscardHandler) // the node's own follower reports whatever cannot be read
	follower.Open(follower.Options{Dir: dir, Cluster: clusterID, Log: quiet}, func(changes follower.Changes) { _ = share.Apply(changes) })
	return share.Topology != nil && share.Topology.Version < outcome.OldestPeer
}

// refuseOlderPeers is for a node whose folder a release before outcome.OldestPeer can still use. It fails while a store of such
// a release runs, so that the node can go back to it. Those releases lack the path that it asks for.
func (s Survey) refuseOlderPeers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, refreshWithin)
	defer cancel()
	var asking errgroup.Group
	for _, store := range s.Known.Stores() {
		asking.Go(func() error {
			err := mtls.Call(ctx, s.Client(store.Name), http.MethodGet, "https://"+store.Address+controlnode.WithdrawalsPath, nil, new(struct{}))
			if mtls.StatusOf(err) != http.StatusNotFound {
				return nil
			}
			return fmt.Errorf("%s is still running, and %w; stop every node, and then start this release; nothing was changed", store.Name, outcome.ErrOlderPeer)
		})
	}
	return asking.Wait()
}
