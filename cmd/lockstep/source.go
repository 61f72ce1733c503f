package main

import (
	"context"
	"log/slog"

	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/node/sourcenode"
	"lockstep/internal/verify/judge/watch"
)

type sourceCmd struct {
	nodeFlags
	Shard       watch.Shard `placeholder:"I/N" help:"Feed every Nth encoder of each site, starting with the Ith (from 1), so that N machines can share the work."`
	OtherShards []string    `placeholder:"HOST:PORT" help:"For the shard at the cluster file's address: where the others listen, so that it can give the record of all."`
}

func (c *sourceCmd) Run(ctx context.Context, log *slog.Logger) error {
	return c.run(ctx, log, "source", func(ctx context.Context, n *controlnode.Node) error {
		return sourcenode.Shards{Own: source.Shard(c.Shard), Others: c.OtherShards}.Run(ctx, n.Live(), n.Name, n.Log)
	})
}
