package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"golang.org/x/net/netutil"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/hugepages"
	"lockstep/internal/base/monitor"
	"lockstep/internal/media/timeline"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/node/encodernode"
	"lockstep/internal/node/storenode"
	"lockstep/internal/operator/importer"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// nodeFlags are the flags of the commands that run one node.
type nodeFlags struct {
	Config string `required:"" type:"path" placeholder:"FILE" env:"LOCKSTEP_CONFIG" help:"The cluster file. It gives this host's settings and the way to the other nodes; 'lockstep apply' changes the plan."`
	Name   string `required:"" help:"This node's name in the cluster file."`
	Probes string `placeholder:"HOST:PORT" env:"LOCKSTEP_PROBES" help:"Answer /livez and /readyz here, over plain HTTP."`

	// `up` sets this. Its nodes share one file, which --port may take back to addresses that the plan has since replaced.
	OwnAddresses bool `hidden:"" env:"LOCKSTEP_OWN_ADDRESSES"`

	restored, formatIfNew bool // see storeCmd
	probes                monitor.Probes
}

// controlStopsWithin bounds the wait for Control at a node's end, since a disk may hang. All that it acknowledged is synced.
const controlStopsWithin = time.Second

// Limits of the probes' port, which anyone may reach.
const (
	probeWithin   = 5 * time.Second
	maxProbeBytes = 4 << 10
	maxProbes     = 64
)

// run joins the control log, and runs the node once there is a plan.
func (f *nodeFlags) run(ctx context.Context, log *slog.Logger, role string, run func(context.Context, *controlnode.Node) error) error {
	hugepages.Keep()
	log = log.With("node", f.Name)
	reload := make(chan os.Signal, 1)
	signal.Notify(reload, syscall.SIGHUP)
	if err := f.serveProbes(ctx); err != nil {
		return err
	}
	var lock *os.File
	defer func() { _ = lock.Close() }() // there may be none
	open := func(host *config.Cluster, creds *pki.Credentials) (controlnode.Predecessor, error) {
		self, err := host.Node(role, f.Name)
		if err == nil && f.formatIfNew {
			err = formatIfNew(ctx, f.Config, host, self, creds, log)
		}
		if err == nil {
			lock, err = lockFolder(self)
		}
		if err != nil {
			return nil, err
		}
		kept, err := importer.Open(ctx, importer.Survey{Known: host, File: f.Config, Client: creds.Client}, self, creds.ClusterID(), log)
		if err == nil && role == "store" {
			err = storenode.ClaimFolder(self.Data, creds.ClusterID())
		}
		if err == nil && f.restored {
			err = controlnode.MarkRestored(self.Data)
		}
		return kept, err
	}

	running, stop := context.WithCancel(ctx)
	defer stop()
	control, err := controlnode.Start(running, controlnode.Options{
		File: f.Config, Role: role, Name: f.Name, Log: log, Reload: reload, Open: open, OwnAddresses: f.OwnAddresses,
		Publish: timeline.GoBy, EncodersFolder: encodernode.FolderOf,
	})
	if err == nil {
		debug.FreeOSMemory()                       // reading a cluster file takes about fifty times its size
		if role == "encoder" || role == "source" { // with a plan, they are as ready as they can be
			f.probes.Follow(func() bool { return true })
		}
		err = run(running, control)
		stop()
		awaitControl(control)
	}
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// serveProbes answers them until ctx ends, if they are wanted.
func (f *nodeFlags) serveProbes(ctx context.Context) error {
	if f.Probes == "" {
		return nil
	}
	listener, err := net.Listen("tcp", f.Probes)
	if err != nil {
		return fmt.Errorf("--probes: %w", err)
	}
	server := &http.Server{Handler: f.probes.Handler(), ReadTimeout: probeWithin, MaxHeaderBytes: maxProbeBytes}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(netutil.LimitListener(listener, maxProbes)) }() // if it fails, so do the probes
	return nil
}

// lockFolder keeps a second process of the same name from writing to a node's share. The lock may be nil:
// some nodes have no folder, and a packager serves even if it cannot use its own.
func lockFolder(self config.Node) (lock *os.File, err error) {
	if self.Data != "" {
		lock, err = disk.Lock(self.Data)
	}
	if self.Role != "store" && !errors.Is(err, syscall.EWOULDBLOCK) {
		err = nil
	}
	return lock, err
}

func awaitControl(control *controlnode.Node) {
	stopped := make(chan struct{})
	go func() {
		control.Wait()
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(controlStopsWithin):
	}
}
