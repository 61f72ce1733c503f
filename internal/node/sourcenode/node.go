// Package sourcenode runs the source as a process: frames out over UDP, and a control endpoint.
package sourcenode

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"lockstep/internal/encoder/relay"
	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	// sendEvery trades a little delay for fuller datagrams.
	sendEvery      = 2 * time.Millisecond
	maxConnections = 256
	requestTimeout = 30 * time.Second
)

// Shards lets several machines share a source that is too large for one. The zero value is a source that runs alone.
type Shards struct {
	Own source.Shard
	// Others are the control addresses of the other shards, at the shard that observers ask for the record.
	Others []string
}

type node struct {
	shards Shards
	client *http.Client // for the other shards
	live   *config.Live
	relays *relay.Relays

	mu   sync.Mutex
	core *source.Source
	out  *sender
}

// Run runs the source until ctx ends.
func (shards Shards) Run(ctx context.Context, live *config.Live, name string, log *slog.Logger) error {
	cluster := live.Current()
	if _, err := cluster.Node("source", name); err != nil {
		return err
	}
	creds, err := pki.Load(cluster.Credentials, name)
	if err != nil {
		return err
	}
	creds.FollowRevocations(live)
	out, err := newSender(creds, log)
	if err != nil {
		return err
	}
	defer out.close()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", cmp.Or(cluster.Source.Listen, cluster.Source.Address))
	if err != nil {
		return fmt.Errorf("control endpoint: %w", err)
	}

	out.resolve(cluster, true)
	n := &node{shards: shards, client: creds.Client(name), live: live, out: out, relays: &relay.Relays{Log: log}}
	n.core = source.New(cluster, shards.Own, out.send, time.Now())
	n.relays.Reconfigure(ctx, cluster)
	n.core.SendCue = out.sendCue
	reconfigure := func(*config.Cluster) {
		out.resolve(live.Current(), false)
		n.relays.Reconfigure(ctx, live.Current())
		n.do(func(now time.Time) { n.core.Reconfigure(live.Current(), now) })
	}
	if live.OnChange(reconfigure); live.Current() != cluster {
		reconfigure(nil)
	}

	log.Info("source is running", "control", listener.Addr())
	ctx, stop := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	workers.Go(func() { timeline.Every(ctx, sendEvery, func() { n.do(n.core.Advance) }) })
	workers.Go(func() { timeline.Every(ctx, resolveEvery, func() { out.resolve(live.Current(), true) }) })
	for i := range out.lanes {
		go n.hearReceipts(out.lanes[i].socket)
	}
	server := mtls.Server{Credentials: creds, Handler: n.routes(log), Log: log, Timeout: requestTimeout}
	return server.Serve(ctx, netutil.LimitListener(listener, maxConnections))
}

func (n *node) do(f func(now time.Time)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f(time.Now())
	n.out.flush()
}
