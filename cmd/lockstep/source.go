package main

import (
	"context"
	"log/slog"

	"lockstep/internal/node/sourcenode"
)

type sourceCmd struct{ nodeFlags }

func (c *sourceCmd) Run(ctx context.Context, log *slog.Logger) error {
	return c.run(ctx, log, "source", sourcenode.Run)
}
