// Package status asks every store and packager about itself, and sums the answers up for an
// operator: the state of each site, region and channel, and what became of recent slots.
package status

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"

	"lockstep/internal/node/packagernode"
	"lockstep/internal/node/storenode"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
)

const patience = 2 * time.Second // for one node's answer

// Client asks a cluster's nodes.
type Client struct {
	Cluster *config.Cluster
	HTTP    func(node string) *http.Client // with an operator's credential
	// Recent, if set, spares History asking three stores about all their channels.
	Recent *Report
}

// answer is what a node said, or why it said nothing.
type answer[T any] struct {
	said T
	err  error
}

// answers is one round of questions, by node name.
type answers struct {
	stores    map[string]*answer[storenode.Status]
	packagers map[string]*answer[packagernode.Status]
}

// Report asks all nodes at once. A node that does not answer is a finding, not an error.
func (c Client) Report(ctx context.Context) Report {
	got := answers{map[string]*answer[storenode.Status]{}, map[string]*answer[packagernode.Status]{}}
	var all sync.WaitGroup
	for _, node := range c.Cluster.Nodes() {
		switch node.Role {
		case "store":
			got.stores[node.Name] = ask[storenode.Status](ctx, c, &all, node, "/status")
		case "packager":
			got.packagers[node.Name] = ask[packagernode.Status](ctx, c, &all, node, "/status")
		}
	}
	at := time.Now()
	all.Wait()
	return sumUp(c.Cluster, got, at)
}

// ask returns an answer that is filled in once all is done.
func ask[T any](ctx context.Context, c Client, all *sync.WaitGroup, node config.Node, path string) *answer[T] {
	a := new(answer[T])
	all.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		a.err = plain(mtls.Call(ctx, c.HTTP(node.Name), http.MethodGet, "https://"+node.Address+path, nil, &a.said))
	})
	return a
}

// plain drops the method and URL from an error, which only repeat the node's name.
func plain(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("no answer in %v", patience)
	}
	if wrapped, ok := errors.AsType[*url.Error](err); ok {
		return wrapped.Err
	}
	return err
}
