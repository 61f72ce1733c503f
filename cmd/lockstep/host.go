package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"lockstep/internal/base/usage"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/drill"
	"lockstep/internal/verify/drill/scenario"
)

type hostCmd struct {
	Config string `required:"" type:"existingfile" placeholder:"FILE" env:"LOCKSTEP_CONFIG" help:"The cluster file."`
	Host   string `placeholder:"HOST" help:"This machine, as the file's addresses name it (default: its host name, and any name or address of its network interfaces)."`
	Logs   string `type:"path" placeholder:"DIR" help:"Folder for each node's log (default: logs/ beside the file)."`
	Format bool   `help:"Format this host's stores first. Only for a new cluster's first start; never after a lost disk."`

	Drill string   `and:"drill" group:"Drills" type:"existingfile" placeholder:"SCENARIO" help:"Do this scenario's faults of nodes to this host's own. They may delete their data."`
	Start moment   `and:"drill" group:"Drills" placeholder:"TIME" help:"The drill's --start."`
	Seed  uint64   `and:"drill" group:"Drills" help:"The drill's --seed."`
	Set   []string `sep:"none" group:"Drills" placeholder:"KEY=VALUE" help:"The drill's --set."`

	isHere func(host string) bool
}

// timetable returns no steps without --drill.
func (h *hostCmd) timetable(cfg *config.Cluster) ([]scenario.Step, error) {
	switch {
	case h.Drill == "":
		return nil, nil
	case h.Seed == 0:
		return nil, errors.New("--drill needs a --seed above 0")
	case time.Time(h.Start).Before(time.Now()):
		return nil, errors.New("the drill's --start has passed")
	}
	s, err := loadScenario(h.Drill, h.Seed, h.Set)
	if err != nil {
		return nil, err
	}
	return s.Timetable(cfg)
}

func (h *hostCmd) Run(ctx context.Context, log *slog.Logger) error {
	var err error
	h.isHere = func(host string) bool { return host == h.Host }
	if h.Host == "" {
		if h.Host, err = os.Hostname(); err != nil {
			return err
		}
		if h.isHere, err = thisMachine(ctx, h.Host); err != nil {
			return err
		}
	}
	if h.Logs == "" {
		h.Logs = filepath.Join(filepath.Dir(h.Config), "logs")
	}
	cfg, own, err := h.nodes()
	if err != nil {
		return err
	}
	steps, err := h.timetable(cfg)
	if err != nil {
		return err
	}
	if len(own) == 0 {
		return fmt.Errorf("no address in %s is on %q; name this machine with --host", h.Config, h.Host)
	}
	if h.Format {
		if err := own.Format(); err != nil {
			return err
		}
	}
	if err := os.Setenv("LOCKSTEP_HOST_CORES", strconv.Itoa(usage.Cores)); err != nil {
		return err
	}
	return h.run(ctx, log, own, func(ctx context.Context) { drill.BreakOwn(ctx, cfg, own, steps, time.Time(h.Start), log) })
}

// run keeps the nodes until ctx ends. SIGHUP means to this process what it means to a node, and also starts the nodes that the file has gained.
func (h *hostCmd) run(ctx context.Context, log *slog.Logger, own local.Processes, faults func(context.Context)) error {
	ctx, stop := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer func() {
		stop()
		workers.Wait()
		own.Stop()
	}()
	reload := make(chan os.Signal, 1)
	start := func(nodes local.Processes) error {
		signal.Ignore(syscall.SIGHUP) // the nodes inherit this, until they are ready for it
		err := nodes.Start()
		signal.Notify(reload, syscall.SIGHUP)
		if err != nil {
			return err
		}
		for _, p := range nodes {
			log.Info("started", "node", p.Name, "pid", p.Pid(), "log", p.Log)
		}
		workers.Go(func() { _ = nodes.Follow(ctx, log, func() error { return nil }) }) // only that function could fail it
		return nil
	}
	if err := start(own); err != nil {
		return err
	}
	workers.Go(func() { faults(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-reload:
		}
		for _, p := range own {
			p.Signal(syscall.SIGHUP)
		}
		log.Info("asked the nodes to read the cluster file again")
		added, err := h.addedTo(own)
		if err == nil && len(added) > 0 {
			own, err = append(slices.Clip(own), added...), start(added)
		}
		if err != nil {
			log.Error("cannot start the nodes that the cluster file has gained", "error", err)
		}
	}
}

// addedTo returns this host's nodes that are not among those running. It formats a store that has yet to take its first
// channels and has no folder, since that is its name's first use. It starts none unless all have their certificates.
func (h *hostCmd) addedTo(running local.Processes) (local.Processes, error) {
	cfg, own, err := h.nodes()
	if err != nil {
		return nil, err
	}
	added := own.Where(func(n config.Node) bool { return running.Named(n.Name) == nil })
	for _, p := range added {
		if _, err := pki.Load(cfg.Credentials, p.Name); err != nil {
			return nil, err
		}
	}
	isNew := func(n config.Node) bool {
		_, err := os.Lstat(n.Data)
		return errors.Is(err, fs.ErrNotExist) && cfg.Store(n.Name).From.After(time.Now())
	}
	err = added.Of("store").Where(isNew).Format()
	for _, p := range added.Of("store") {
		p.Argv = append(p.Argv, "--format-if-new") // which knows one of a new group
	}
	return added, err
}

// nodes reads the cluster file, and returns the nodes that it puts on this host.
func (h *hostCmd) nodes() (*config.Cluster, local.Processes, error) {
	cfg, err := config.Load(h.Config)
	if err != nil {
		return nil, nil, err
	}
	cluster, err := children(cfg, h.Config, h.Logs)
	return cfg, cluster.Processes.Where(func(n config.Node) bool { return h.isHere(n.Host()) }), err
}

// thisMachine returns a test of whether a host is this machine's name, or resolves to one of its addresses.
func thisMachine(ctx context.Context, name string) (func(host string) bool, error) {
	own, err := net.InterfaceAddrs()
	isOwn := func(ip net.IP) bool {
		return ip.IsLoopback() || slices.ContainsFunc(own, func(a net.Addr) bool {
			network, ok := a.(*net.IPNet)
			return ok && network.IP.Equal(ip)
		})
	}
	return func(host string) bool {
		if host == name {
			return true
		}
		ips, _ := net.DefaultResolver.LookupIP(ctx, "ip", host) // a name that does not resolve is another machine's
		return slices.ContainsFunc(ips, isOwn)
	}, err
}
