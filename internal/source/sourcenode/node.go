// Package sourcenode runs the source as a process: frames out over UDP, and a control endpoint.
package sourcenode

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/config"
	"lockstep/internal/pki"
	"lockstep/internal/source"
)

const (
	// sendEvery trades a little delay for fuller datagrams.
	sendEvery      = 2 * time.Millisecond
	maxConnections = 256
	maxHeadBytes   = 8 << 10
	headTimeout    = 5 * time.Second // also bounds the TLS handshake
	requestTimeout = 30 * time.Second
)

type node struct {
	mu   sync.Mutex
	core *source.Source
}

// Run runs the source until ctx ends.
func Run(ctx context.Context, live *config.Live, name string, log *slog.Logger) error {
	cluster := live.Current()
	if _, err := cluster.Node("source", name); err != nil {
		return err
	}
	creds, err := pki.Load(cluster.Credentials, name)
	if err != nil {
		return err
	}
	out, err := newSender(creds, log)
	if err != nil {
		return err
	}
	defer out.socket.Close()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", cmp.Or(cluster.Source.Listen, cluster.Source.Address))
	if err != nil {
		return fmt.Errorf("control endpoint: %w", err)
	}

	out.resolve(cluster)
	n := &node{core: source.New(cluster, out.send, time.Now())}
	reconfigure := func(*config.Cluster) {
		out.resolve(live.Current())
		n.do(func(now time.Time) { n.core.Reconfigure(live.Current(), now) })
	}
	if live.OnChange(reconfigure); live.Current() != cluster {
		reconfigure(nil)
	}
	server := &http.Server{
		Handler: n.routes(log), ReadTimeout: requestTimeout, WriteTimeout: requestTimeout,
		MaxHeaderBytes: maxHeadBytes, ReadHeaderTimeout: headTimeout,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}

	log.Info("source is running", "control", listener.Addr())
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { server.Close() })
	group.Go(func() error { return every(ctx, sendEvery, func() { n.do(n.core.Advance) }) })
	group.Go(func() error { return every(ctx, resolveEvery, func() { out.resolve(live.Current()) }) })
	group.Go(func() error {
		return server.Serve(tls.NewListener(netutil.LimitListener(listener, maxConnections), creds.ServerTLS()))
	})
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (n *node) do(f func(now time.Time)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f(time.Now())
}

func every(ctx context.Context, period time.Duration, f func()) error {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			f()
		case <-ctx.Done():
			return nil
		}
	}
}
