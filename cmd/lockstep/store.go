package main

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"runtime"

	"lockstep/internal/base/garbage"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/node/storenode"
)

type storeCmd struct {
	nodeFlags

	Restored    bool `help:"The data folder comes from a backup or snapshot, and may be old. Give it for the first start only."`
	FormatIfNew bool `help:"Format an empty data folder if the other nodes say that the cluster is new, or that this store has no channel. It is safe to give at every start."`
	// `host` sets this, since a limit on its cores is one on all its stores together.
	HostCores int `hidden:"" env:"LOCKSTEP_HOST_CORES"`
}

func (c *storeCmd) Run(ctx context.Context, log *slog.Logger) error {
	options := storenode.Options{Restored: c.Restored, Locked: true, HostCores: c.HostCores, Probes: &c.probes, InLull: garbage.Postpone()}
	if cores := runtime.GOMAXPROCS(0); os.Getenv("GOMAXPROCS") == "" {
		options.HostCores = cmp.Or(c.HostCores, runtime.NumCPU())
		options.UseCores = func(wanted int) { runtime.GOMAXPROCS(min(wanted, cores)) }
	}
	c.restored, c.formatIfNew = c.Restored, c.FormatIfNew
	return c.run(ctx, log, "store", func(ctx context.Context, n *controlnode.Node) error {
		options.Control = n
		return options.Run(ctx, n.Live(), n.Name, n.Log)
	})
}
