package main

import (
	"context"
	"log/slog"

	"lockstep/internal/node/encodernode"
)

type encoderCmd struct{ nodeFlags }

func (c *encoderCmd) Run(ctx context.Context, log *slog.Logger) error {
	return c.run(ctx, log, "encoder", encodernode.Run)
}
