// Package storenode is the process around a store's core: its server, links, disks and clock.
//
// Media goes from an upload or a fetch into the media log, and the core hears of a copy only once
// it is durable. The core's own records go to the votes log, which has its own file and goroutine.
package storenode

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/flight"
	"lockstep/internal/base/monitor"
	"lockstep/internal/base/socket"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/link"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
	"lockstep/internal/transport/stripe"
	"lockstep/internal/transport/trunk"
)

// Options change how a store starts. The zero Options are an ordinary start.
type Options struct {
	// Control is the store's part in the control log, whose Live is given to Run. It is nil if the plan is fixed.
	Control *controlnode.Node
	// Locked says that the caller holds the lock on the data folder.
	Locked   bool
	Restored bool // the operator says that the disk may be old
	// UseCores, if set, is told how many cores the store's channels can use, at the start and at each change.
	UseCores func(wanted int)
	// HostCores, if set, is how many the store shares with the others on its host.
	HostCores int
	// InLull, if set, is called now and then between the ends of segments.
	InLull func()
	// Probes, if set, follow /healthz.
	Probes *monitor.Probes

	// These replace the real disks when set.
	state, media disk.Folder
	// made, if set, is given the node before it runs.
	made func(*node)
}

type node struct {
	name    string
	config  *config.Live
	control *controlnode.Node // may be nil
	others  *otherChannels    // nil if control is
	lineup  atomic.Pointer[lineup]
	creds   *pki.Credentials
	secrets pki.Secrets
	log     *slog.Logger

	archived archivedIntakes

	hostCores int
	useCores  func(wanted int)
	inLull    func()

	listener       *socket.Listener
	mesh           *link.Mesh
	media          *medialog.Log
	voter          *voter
	reads          *reads
	reserves       reserves
	ticks          ticks
	partialUploads partialUploads
	outbox         outbox
	trunks         *trunk.Pool
	links          stripe.Sender
	rehearsals     [outcome.Sites]flight.Rounds[[]Rehearsed] // by the site that they do without

	fetches    sync.WaitGroup
	lookingUp  sync.Mutex   // so that a crowd of reads takes one place in the queue for the core's lock
	fetched    atomic.Int64 // bytes
	arrived    sync.Map     // see arrivedFrom
	complaints *monitor.Complaints
	refusals   refusals
	encoders   encoders
	health     health
	metrics    *metrics
}

// Run is the named store until ctx ends. A call on a disk that hangs cannot be interrupted, so Run then
// leaves it behind with an error, and the process must end. All that was acknowledged is synced.
func (o Options) Run(ctx context.Context, cfg *config.Live, name string, log *slog.Logger) error {
	return untilStopped(ctx, func() error { return o.run(ctx, cfg, name, log) })
}

func untilStopped(ctx context.Context, run func() error) error {
	ended := make(chan error, 1)
	go func() { ended <- run() }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(policy.HungDisk):
		return fmt.Errorf("the store's work had not ended %v after it was told to stop; its disk may hang", policy.HungDisk)
	}
}

func (o Options) run(ctx context.Context, cfg *config.Live, name string, log *slog.Logger) error {
	n := &node{name: name, config: cfg, control: o.Control, log: log, reads: newReads(), complaints: monitor.NewComplaints(log)}
	if o.made != nil {
		o.made(n)
	}
	changed := make(chan struct{}, 1)
	cfg.OnChange(func(*config.Cluster) { wake(changed) })
	if err := n.identify(cfg.Current()); err != nil {
		return err
	}
	self := n.lineup.Load().self
	n.hostCores, n.useCores, n.inLull = o.HostCores, o.UseCores, o.InLull
	n.fitCores()

	if !o.Locked {
		lock, err := disk.Lock(self.Data)
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	var err error
	if n.listener, err = listen(self.Listen); err != nil {
		return err
	}
	defer n.listener.Close()

	n.media, err = medialog.Open(medialog.Options{
		Data: self.Data, MaxDisk: self.MaxDisk, Log: log, Folder: o.media, Neighbours: n.neighboursFolders,
		Rate: n.lineup.Load().rate(), Slot: n.lineup.Load().longestSlot(),
	})
	if err != nil {
		return fmt.Errorf("opening the media log: %w", err)
	}
	defer n.media.Close()
	n.trunks = trunk.NewPool(n.creds)
	defer n.trunks.Close()
	n.mesh = link.New(n.creds, name, n.receive, log)
	defer n.mesh.Close()
	n.metrics = newMetrics(n)

	if o.state == nil {
		o.state = disk.Dir(stateDir(self.Data))
	}
	if err := disk.MakeDir(stateDir(self.Data)); err != nil {
		return err
	}
	n.partialUploads.open(self.Data)
	n.outbox.open(self.Data)
	n.voter = newVoter(n, o.state, o.Restored)
	if err := n.voter.open(); err != nil {
		return err
	}
	o.Probes.Follow(func() bool { return len(n.problems()) == 0 })
	return n.run(ctx, changed)
}

// identify finds this store in the cluster file and loads its certificate.
func (n *node) identify(cluster *config.Cluster) error {
	self, err := cluster.Node("store", n.name)
	if err != nil {
		return err
	}
	n.lineup.Store(newLineup(cluster, n.name, &lineup{live: n.config}))
	if n.creds, err = pki.Load(cluster.Credentials, n.name); err != nil {
		return err
	}
	n.creds.FollowRevocations(n.config)
	n.secrets.Path = pki.SecretFile(cluster.Credentials, self.Place)
	if id := n.creds.Identity(); id.Role != pki.Store || id.Place != self.Place {
		return fmt.Errorf("the certificate of %s is for a %s at %q; expected a store at %s", n.name, id.Role, id.Place, self.Place)
	}
	return nil
}

func (n *node) run(ctx context.Context, changed <-chan struct{}) error {
	ctx, stop := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer n.fetches.Wait()
	defer workers.Wait()
	defer stop()
	workers.Go(func() { n.voter.keepTime(ctx) })
	workers.Go(func() { n.voter.keepWriting(ctx) })
	workers.Go(func() { n.keepFeeding(ctx) })
	workers.Go(func() { n.voter.keepDisk(ctx) })
	workers.Go(func() { n.keepTrunks(ctx) })
	workers.Go(func() { n.keepForsaking(ctx) })
	workers.Go(func() { n.keepUsingLulls(ctx) })
	workers.Go(func() { n.keepPartialUploads(ctx) })
	workers.Go(func() { n.keepHandingOver(ctx) })
	workers.Go(func() { n.keepFetchingKeys(ctx) })
	if n.control != nil {
		n.others = newOtherChannels(n.control)
		workers.Go(func() { n.others.Run(ctx) })
		workers.Go(func() { n.keepReporting(ctx) })
		workers.Go(func() { n.control.KeepReportingBlackouts(ctx, n.blackoutReports) })
	}

	server := mtls.Server{Credentials: n.creds, Handler: n.routes(), Log: n.log, Anonymous: http.HandlerFunc(n.serveAnonymous), Refused: n.refusedConnection}
	failed := make(chan error, 1)
	workers.Go(func() { failed <- server.Serve(ctx, n.listener) })
	n.mesh.Dial(n.lineup.Load().dialed())
	n.log.Info("store started", "address", n.listener.Addr().String())

	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-failed:
			return err
		case <-changed:
			n.reconfigure(n.config.Current())
		}
	}
}

func (n *node) reconfigure(cluster *config.Cluster) {
	next := newLineup(cluster, n.name, n.lineup.Load())
	n.voter.reconfigure(next)
	n.media.SetMaxDisk(next.self.MaxDisk)
	n.media.SetLoad(next.rate(), next.longestSlot())
	n.mesh.Dial(next.dialed())
	n.fitCores()
}

func stateDir(data string) string { return filepath.Join(data, "state") }

func wake(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
