// Package packagernode runs a packager as a process. It gives the core its links, clock and disk,
// and connects it to the origin, the segment reader and the archive.
package packagernode

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive"
	"lockstep/internal/base/monitor"
	"lockstep/internal/base/socket"
	"lockstep/internal/control/lookup"
	"lockstep/internal/media/timeline"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/packager"
	"lockstep/internal/packager/origin"
	"lockstep/internal/packager/secrets"
	"lockstep/internal/packager/segments"
	"lockstep/internal/packager/spool"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
	"lockstep/internal/protect/wrapping"
	"lockstep/internal/transport/link"
	"lockstep/internal/transport/pki"
)

// sweepEvery is how late a held request may time out, or have its question asked again. A sweep looks
// at every channel, so with many it comes less often.
func sweepEvery(channels int) time.Duration {
	return packager.TickEvery * time.Duration(1+channels/2000)
}

// Options is what experiments vary, and the access log. The zero value is the product's default.
type Options struct {
	// Control is the packager's part in the control log, whose Live is given to Run. It is nil if the plan is fixed.
	Control *controlnode.Node
	// AccessLog is the file that gets a line for each reply to a viewer. It is off because it takes
	// processor time and disk. Turn it on when no cache in front keeps one; see journal/naming-channels.md.
	AccessLog string
	// Probes, if set, follow /healthz.
	Probes *monitor.Probes
	// UseCores, if set, is told how many cores the packager's load needs, at each change.
	UseCores func(wanted int)
	// NoLeases asks the stores for every request, and so trusts no clock. It is off because it adds a round
	// trip to each answer. Turn it on only to measure that; see journal/leases.md.
	NoLeases bool
	// Keeper replaces the spool. Memory saves a little processor time, and nothing at all saves the
	// disk's writes, but they cost gigabytes or twice the wide-area bytes. See journal/homes.md.
	Keeper segments.Keeper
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

	mesh     *link.Mesh // to stores and owners
	proxies  *link.Mesh // apart, since two packagers may dial each other at once
	follower *follower
	holders  *holders
	halts    *haltFile
	spool    *spool.Spool
	reader   *segments.Cache
	archive  *archive.Archive
	lookups  *lookup.Cache // nil if the plan is fixed
	origin   *origin.Origin
	viewers  *web.Server
	shown    atomic.Pointer[tls.Config] // to viewers; nil without a viewer_cert
	secrets  secrets.Files
	metrics  *metrics
	standing standing

	restoreNow chan struct{}

	// These are guarded by the core's lock.
	shared []*config.Channel // the last share's
	links  links
	edges  map[string]timeline.Slot
}

// Run runs the named packager with these options until ctx ends.
func (o Options) Run(ctx context.Context, cfg *config.Live, name string, log *slog.Logger) error {
	self, ok := packagerNamed(cfg.Current(), name)
	if !ok {
		return fmt.Errorf("the cluster file has no packager named %q", name)
	}
	// Binding comes first: it stops a second process of this name before that touches the disk.
	private, err := socket.Listen(self.Listen, privateConnections)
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
	n := &node{config: cfg, self: self, options: o, log: log, started: time.Now(), edges: map[string]timeline.Slot{}}
	if n.creds, err = pki.Load(cfg.Current().Credentials, name); err != nil {
		return err
	}
	n.creds.FollowRevocations(cfg)
	witnesses, err := openWitnessFile(self.Data, n.creds.ClusterID(), log)
	if err != nil {
		return err
	}
	n.halts = openHaltFile(self.Data, n.creds.ClusterID(), log)
	if err := n.assemble(ctx, witnesses.saved, isLoopback(public.Addr())); err != nil {
		return err
	}
	defer n.mesh.Close()
	defer n.proxies.Close()
	cfg.OnChange(func(*config.Cluster) { n.reconfigure() })
	n.reconfigure()
	o.Probes.Follow(func() bool { return n.origin.Health().Status == http.StatusOK })
	log.Info("packager started", "viewers", self.ViewerURL(), "address", self.Address, "channels", len(cfg.Current().Channels))

	group, ctx := errgroup.WithContext(ctx)
	background := func(run func(context.Context)) { group.Go(func() error { run(ctx); return nil }) }
	background(n.follower.run)
	background(n.follower.listen)
	background(n.keepRestoring)
	background(n.keepFirstInits)
	background(n.keepHalts)
	background(n.keepSecrets)
	if n.lookups != nil {
		background(n.lookups.Run)
		background(func(ctx context.Context) { o.Control.KeepReporting(ctx, n.describe) })
	}
	background(n.archive.Run)
	background(func(ctx context.Context) {
		n.spool.Run(ctx, func(err error) {
			n.follower.complaints.Add("cannot spool segments, so they are fetched twice", "error", err)
		})
	})
	background(func(ctx context.Context) {
		for beat := sweepEvery(len(cfg.Current().ShareOf(name).Channels)); ctx.Err() == nil; n.origin.Sweep() {
			time.Sleep(timeline.OnBeat(1, beat))
		}
	})
	background(func(ctx context.Context) { witnesses.keep(ctx, n.follower.witnesses) })
	if access := n.viewers.Access; access != nil {
		background(func(ctx context.Context) {
			access.Run(ctx, func(err error) { log.Warn("cannot write the access log", "error", err) })
		})
	}
	group.Go(func() error { return n.servePrivate(ctx, private) })
	group.Go(func() error { return n.serveViewers(ctx, public.(*net.TCPListener)) })
	return group.Wait()
}

// assemble builds the parts. None of them does anything until reconfigure has dialled the stores.
func (n *node) assemble(ctx context.Context, witnesses []byte, publicMetrics bool) error {
	cluster := n.config.Current()
	var limitsErr, accessErr error
	n.viewers = &web.Server{}
	n.viewers.Limits, limitsErr = web.DefaultLimits()
	n.viewers.Limits.Unsent += int(n.self.Cache / 4) // most of what is being sent is in the cache too
	if n.options.AccessLog != "" {
		n.viewers.Access, accessErr = web.NewAccessLog(n.options.AccessLog)
	}
	if err := errors.Join(limitsErr, accessErr); err != nil {
		return err
	}
	n.follower = newFollower(n.log)
	if n.options.UseCores != nil {
		n.follower.ticked = fitCores(n.options.UseCores)
	}
	n.mesh = link.New(n.creds, n.self.Name, n.follower.receive, n.log)
	n.proxies = link.New(n.creds, n.self.Name, n.follower.receive, n.log)
	n.links = links{out: n.mesh, in: n.proxies}
	n.follower.unlocked = n.links.flush
	n.holders = &holders{creds: n.creds, config: n.config, known: map[string]segments.Holder{}}
	n.spool = spool.New(n.self.Data)
	n.reader = segments.NewCache(ctx, forReader{n}, cmp.Or[segments.Keeper](n.options.Keeper, n.spool), n.self.Cache)
	var control archive.Log
	if n.options.Control != nil {
		control = n.options.Control
	}
	var err error
	if n.archive, err = archive.New(n.config, control, n.self.Name, forArchive{n}, n.creds, n.log); err != nil {
		return err
	}
	n.archive.MustYield = forArchive{n}.mustYield
	n.archive.HoldersBehind = forArchive{n}.holdersBehind
	n.metrics = newMetrics(n)
	options := origin.Options{Cluster: cluster, Core: forOrigin{n}, Reader: n.reader, Confirmed: n.config.Confirmed, Now: timeline.Now}
	options.Takedowns, options.Held, options.Deleted = n.config.Takedowns, n.archive.Held, n.archive.Deleted
	options.Wrapping = wrapping.In(cluster.Credentials)
	options.ArchiveEra, options.Secrets = n.archive.Era, &n.secrets
	options.Retired = n.standing.Retired
	n.restoreNow = make(chan struct{}, 1)
	if n.options.Control != nil {
		n.lookups = n.newLookups()
		options.Seek, n.archive.CatalogOf = n.lookups.Seek, n.lookups.Catalog
	}
	if publicMetrics {
		options.Metrics = n.metrics.page
	}
	n.origin = origin.New(ctx, options)
	n.viewers.Handler = n.origin
	n.follower.open(packager.Options{
		Cluster: cluster, Name: n.self.Name, Env: forCore{n}, Witnesses: witnesses, NoLeases: n.options.NoLeases, Log: n.log,
		WasHalted: n.halts.atStart(),
	})
	return nil
}

// reconfigure adopts the newest configuration. The core's lock orders it with Publish and itself.
func (n *node) reconfigure() {
	n.secrets.ReadNew(n.secretsFiles())
	n.follower.do(func(core *packager.Packager, now timeline.Instant) {
		cluster := n.withLookups(core, n.config.Current())
		n.origin.Reconfigure(cluster) // first, so that it takes a new channel's first View
		core.Reconfigure(cluster, now)
		core.Flush(now)
		n.spool.KeepFor(spoolTime(cluster, n.self.Name))

		self, ok := packagerNamed(cluster, n.self.Name)
		if !ok {
			n.log.Warn("this packager has left the cluster file; stop it once viewers have moved")
			return
		}
		n.reader.Resize(self.Cache)
		self.Cache, self.Address, self.Drain = n.self.Cache, n.self.Address, n.self.Drain
		if self != n.self {
			n.log.Warn("a change to this packager's own addresses, folder or certificate files needs a restart")
		}
	})
}

// spoolTime is how long after its decision the archive takes a segment: the rest of its span, the
// recorder's wait of up to three quarters of one, and time to write.
func spoolTime(cluster *config.Cluster, packager string) (longest time.Duration) {
	for _, ch := range cluster.ShareOf(packager).Channels {
		longest = max(longest, ch.Segment.Times(ch.Slots(max(2*cluster.ArchiveSpan+2, cluster.Window))))
	}
	return longest
}

func packagerNamed(cluster *config.Cluster, name string) (config.Packager, bool) {
	all := cluster.Packagers()
	if i := slices.IndexFunc(all, func(p config.Packager) bool { return p.Name == name }); i >= 0 {
		return all[i], true
	}
	return config.Packager{}, false
}
