package main

import (
	"context"
	"log/slog"

	"lockstep/internal/packager/packagernode"
)

type packagerCmd struct{ nodeFlags }

func (c *packagerCmd) Run(ctx context.Context, log *slog.Logger) error {
	return c.run(ctx, log, "packager", packagernode.Run)
}
