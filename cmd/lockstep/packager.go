package main

import (
	"context"
	"log/slog"
	"os"
	"runtime"

	"lockstep/internal/base/garbage"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/node/packagernode"
)

// packagerGarbage is how much garbage a packager's heap may have, if that is no more than it keeps. A larger heap is mostly
// media, which a collection need not scan, and may grow by half. The bound on memory in docs/viewers.md counts on this.
const packagerGarbage = 384 << 20

type packagerCmd struct {
	nodeFlags

	AccessLog string `type:"path" placeholder:"FILE" env:"LOCKSTEP_ACCESS_LOG" help:"Append a line of JSON to this file for each reply to a viewer. Rename the file to rotate it."`
}

func (c *packagerCmd) Run(ctx context.Context, log *slog.Logger) error {
	garbage.Allow(packagerGarbage)
	options := packagernode.Options{AccessLog: c.AccessLog, Probes: &c.probes}
	if os.Getenv("GOMAXPROCS") == "" {
		options.UseCores = func(wanted int) { runtime.GOMAXPROCS(wanted) }
	}
	return c.run(ctx, log, "packager", func(ctx context.Context, n *controlnode.Node) error {
		options.Control = n
		return options.Run(ctx, n.Live(), n.Name, n.Log)
	})
}
