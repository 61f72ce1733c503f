package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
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
	cfg, err := config.Load(h.Config)
	if err != nil {
		return err
	}
	steps, err := h.timetable(cfg)
	if err != nil {
		return err
	}
	here := func(host string) bool { return host == h.Host }
	if h.Host == "" {
		if h.Host, err = os.Hostname(); err != nil {
			return err
		}
		if here, err = thisMachine(ctx, h.Host); err != nil {
			return err
		}
	}
	if h.Logs == "" {
		h.Logs = filepath.Join(filepath.Dir(h.Config), "logs")
	}
	cluster, err := children(cfg, h.Config, h.Logs)
	if err != nil {
		return err
	}
	own := cluster.Processes.Where(func(n config.Node) bool { return here(n.Host()) })
	if len(own) == 0 {
		return fmt.Errorf("no address in %s is on %q; name this machine with --host", h.Config, h.Host)
	}
	if h.Format {
		if err := own.Format(); err != nil {
			return err
		}
	}
	defer own.Stop()
	signal.Ignore(syscall.SIGHUP) // the nodes inherit this, until they are ready for it
	if err := own.Start(); err != nil {
		return err
	}
	passOnReloads(own, log)
	for _, p := range own {
		log.Info("started", "node", p.Name, "pid", p.Pid(), "log", p.Log)
	}
	var faults sync.WaitGroup
	defer faults.Wait()
	faults.Go(func() { drill.BreakOwn(ctx, cfg, own, steps, time.Time(h.Start), log) })
	return own.Follow(ctx, log, func() error { return nil })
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

// passOnReloads has SIGHUP mean to this process what it means to a node.
func passOnReloads(nodes local.Processes, log *slog.Logger) {
	reload := make(chan os.Signal, 1)
	signal.Notify(reload, syscall.SIGHUP)
	go func() {
		for hangUp := range reload {
			for _, p := range nodes {
				p.Signal(hangUp)
			}
			log.Info("asked the nodes to read the cluster file again")
		}
	}()
}
