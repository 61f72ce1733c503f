package main

import (
	"context"
	"log/slog"
	"os"
	"runtime"

	"lockstep/internal/node/storenode"
)

type storeCmd struct {
	nodeFlags

	Restored bool `help:"The data folder comes from a backup or snapshot, and may be old. Give it for the first start only."`
}

func (c *storeCmd) Run(ctx context.Context, log *slog.Logger) error {
	relaxTimers()
	c.restored = c.Restored
	options := storenode.Options{Restored: c.Restored}
	if cores := runtime.GOMAXPROCS(0); os.Getenv("GOMAXPROCS") == "" {
		options.UseCores = func(wanted int) { runtime.GOMAXPROCS(min(wanted, cores)) }
	}
	return c.run(ctx, log, "store", options.Run)
}
