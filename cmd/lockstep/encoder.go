package main

import (
	"context"
	"log/slog"

	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/node/encodernode"
)

type encoderCmd struct{ nodeFlags }

func (c *encoderCmd) Run(ctx context.Context, log *slog.Logger) error {
	return c.run(ctx, log, "encoder", func(ctx context.Context, n *controlnode.Node) error {
		return encodernode.Run(ctx, n.Live(), n, synthetic.Options{Name: n.Name, Log: n.Log})
	})
}
