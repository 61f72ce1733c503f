package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"lockstep/internal/cluster/config"
)

type hostCmd struct {
	Config string `required:"" type:"existingfile" placeholder:"FILE" env:"LOCKSTEP_CONFIG" help:"The cluster file."`
	Host   string `placeholder:"HOST" help:"This machine, as the file's addresses name it (default: its host name)."`
	Logs   string `type:"path" placeholder:"DIR" help:"Folder for each node's log (default: logs/ beside the file)."`
	Format bool   `help:"Format this host's stores first. Only for a new cluster's first start; never after a lost disk."`
}

func (h *hostCmd) Run(ctx context.Context, log *slog.Logger) error {
	cfg, err := config.Load(h.Config)
	if err != nil {
		return err
	}
	if h.Host == "" {
		if h.Host, err = os.Hostname(); err != nil {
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
	own := cluster.Processes.Where(func(n config.Node) bool { return n.Host() == h.Host })
	if len(own) == 0 {
		return fmt.Errorf("no address in %s is on %q; name this machine with --host", h.Config, h.Host)
	}
	if h.Format {
		if err := own.Format(); err != nil {
			return err
		}
	}
	defer own.Stop()
	if err := own.Start(); err != nil {
		return err
	}
	for _, p := range own {
		log.Info("started", "node", p.Name, "pid", p.Pid(), "log", p.Log)
	}
	return own.Follow(ctx, log, func() error { return nil })
}
