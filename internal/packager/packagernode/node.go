// Package packagernode runs a packager as a process. It gives the core its links, clock and disk,
// and connects it to the origin, the segment shelf and the archive.
package packagernode

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive"
	"lockstep/internal/config"
	"lockstep/internal/link"
	"lockstep/internal/packager"
	"lockstep/internal/packager/origin"
	"lockstep/internal/packager/segments"
	"lockstep/internal/packager/web"
	"lockstep/internal/pki"
	"lockstep/internal/timeline"
)

// sweepEvery is how late a held request may time out, or have its question asked again. A sweep looks
// at every channel, so with many it comes less often.
func sweepEvery(channels int) time.Duration {
	return max(10*time.Millisecond, time.Duration(channels)*10*time.Microsecond)
}

// Options is what experiments vary. The zero value is the product.
type Options struct {
	NoLeases bool // ask the stores for every request
	// Serve replaces the server for viewers. It must close the listener.
	Serve func(context.Context, *web.Server, *net.TCPListener) error
}

type node struct {
	config  *config.Live
	self    config.Packager // as it was at the start
	options Options
	creds   *pki.Credentials
	log     *slog.Logger
	started time.Time

	mesh     *link.Mesh
	follower *follower
	stores   *stores
	shelf    *segments.Shelf
	archive  *archive.Archive
	origin   *origin.Origin
	viewers  *web.Server
	metrics  *metrics
}

// Run runs the named packager until ctx ends.
func Run(ctx context.Context, cfg *config.Live, name string, log *slog.Logger) error {
	return Options{}.Run(ctx, cfg, name, log)
}

// Run runs the named packager with these options until ctx ends.
func (o Options) Run(ctx context.Context, cfg *config.Live, name string, log *slog.Logger) error {
	self, ok := packagerNamed(cfg.Current(), name)
	if !ok {
		return fmt.Errorf("the cluster file has no packager named %q", name)
	}
	// Binding comes first: it stops a second process of this name before that touches the disk.
	private, err := net.Listen("tcp", self.Listen)
	if err != nil {
		return fmt.Errorf("listening for operators and other regions: %w", err)
	}
	defer func() { _ = private.Close() }()
	public, err := net.Listen("tcp", self.Viewers)
	if err != nil {
		return fmt.Errorf("listening for viewers: %w", err)
	}
	defer func() { _ = public.Close() }()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n := &node{config: cfg, self: self, options: o, log: log, started: time.Now()}
	witnesses, err := openWitnessFile(self.Data, log)
	if err != nil {
		return err
	}
	if err := n.assemble(ctx, witnesses.saved, isLoopback(public.Addr())); err != nil {
		return err
	}
	defer n.mesh.Close()
	cfg.OnChange(func(*config.Cluster) { n.reconfigure() })
	n.reconfigure()
	log.Info("packager started", "viewers", self.ViewerURL(), "address", self.Address, "channels", len(cfg.Current().Channels))

	group, ctx := errgroup.WithContext(ctx)
	background := func(run func(context.Context)) { group.Go(func() error { run(ctx); return nil }) }
	background(n.follower.run)
	background(n.archive.Run)
	background(func(ctx context.Context) {
		timeline.Every(ctx, sweepEvery(len(cfg.Current().Channels)), n.origin.Sweep)
	})
	background(func(ctx context.Context) { witnesses.keep(ctx, n.follower.witnesses) })
	group.Go(func() error { return n.servePrivate(ctx, private) })
	group.Go(func() error { return n.serveViewers(ctx, public.(*net.TCPListener)) })
	return group.Wait()
}

// assemble builds the parts. None of them does anything until reconfigure has dialled the stores.
func (n *node) assemble(ctx context.Context, witnesses []byte, publicMetrics bool) error {
	cluster := n.config.Current()
	var credsErr, limitsErr error
	n.creds, credsErr = pki.Load(cluster.Credentials, n.self.Name)
	n.viewers = &web.Server{}
	n.viewers.Limits, limitsErr = web.DefaultLimits()
	n.viewers.Limits.Unsent += int(n.self.Cache) // the cache's own segments cost nothing more to send
	if err := errors.Join(credsErr, limitsErr); err != nil {
		return err
	}
	n.follower = newFollower(n.log)
	n.mesh = link.New(n.creds, n.self.Name, n.follower.receive, n.log)
	n.stores = &stores{creds: n.creds}
	n.shelf = segments.NewShelf(ctx, forShelf{n}, n.self.Cache)
	var err error
	if n.archive, err = archive.New(n.config, n.self.Name, forArchive{n}, n.creds, n.log); err != nil {
		return err
	}
	n.metrics = newMetrics(n)
	options := origin.Options{Cluster: cluster, Core: forOrigin{n}, Shelf: n.shelf, Now: timeline.Now}
	if publicMetrics {
		options.Metrics = n.metrics.page
	}
	n.origin = origin.New(ctx, options)
	n.viewers.Handler = n.origin
	n.follower.open(packager.Options{
		Cluster: cluster, Name: n.self.Name, Env: forCore{n}, Witnesses: witnesses, NoLeases: n.options.NoLeases, Log: n.log,
	})
	return nil
}

// reconfigure adopts the newest configuration. The core's lock orders it with Publish and itself.
func (n *node) reconfigure() {
	n.follower.do(func(core *packager.Packager, now timeline.Instant) {
		cluster := n.config.Current()
		n.stores.reconfigure(cluster)
		n.origin.Reconfigure(cluster) // first, so that it takes a new channel's first View
		core.Reconfigure(cluster, now)
		core.Flush(now)
		peers := map[string]string{}
		for _, s := range cluster.Stores() {
			peers[s.Name] = s.Address
		}
		n.mesh.Dial(peers)

		self, ok := packagerNamed(cluster, n.self.Name)
		if !ok {
			n.log.Warn("this packager has left the cluster file; stop it once viewers have moved")
			return
		}
		n.shelf.Resize(self.Cache)
		if self.Cache, self.Address = n.self.Cache, n.self.Address; self != n.self {
			n.log.Warn("a change to this packager's own addresses, folder or certificate files needs a restart")
		}
	})
}

func packagerNamed(cluster *config.Cluster, name string) (config.Packager, bool) {
	all := cluster.Packagers()
	if i := slices.IndexFunc(all, func(p config.Packager) bool { return p.Name == name }); i >= 0 {
		return all[i], true
	}
	return config.Packager{}, false
}
