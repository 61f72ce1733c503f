package main

import (
	"context"
	"log/slog"

	"lockstep/internal/node/controlnode"
	"lockstep/internal/node/sourcenode"
)

type sourceCmd struct{ nodeFlags }

func (c *sourceCmd) Run(ctx context.Context, log *slog.Logger) error {
	return c.run(ctx, log, "source", func(ctx context.Context, n *controlnode.Node) error {
		return sourcenode.Run(ctx, n.Live(), n.Name, n.Log)
	})
}
