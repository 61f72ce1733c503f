package main

import (
	"context"
	"log/slog"

	"lockstep/internal/store/storenode"
)

type storeCmd struct {
	nodeFlags

	Restored bool `help:"The data folder comes from a backup or snapshot, and may be old. Give it for the first start only."`
}

func (c *storeCmd) Run(ctx context.Context, log *slog.Logger) error {
	return c.run(ctx, log, "store", storenode.Options{Restored: c.Restored}.Run)
}
