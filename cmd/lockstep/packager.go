package main

import (
	"context"
	"log/slog"
	"runtime/debug"

	"lockstep/internal/node/controlnode"
	"lockstep/internal/node/packagernode"
)

// packagerGarbage is how far, in per cent, a packager's heap may grow past what it keeps. Most of it is
// media, which a collection need not scan. The bound on memory in docs/viewers.md counts on this.
const packagerGarbage = 50

type packagerCmd struct {
	nodeFlags

	AccessLog string `type:"path" placeholder:"FILE" env:"LOCKSTEP_ACCESS_LOG" help:"Append a line of JSON to this file for each reply to a viewer. Rename the file to rotate it."`
}

func (c *packagerCmd) Run(ctx context.Context, log *slog.Logger) error {
	debug.SetGCPercent(packagerGarbage)
	return c.run(ctx, log, "packager", func(ctx context.Context, n *controlnode.Node) error {
		return packagernode.Options{Control: n, AccessLog: c.AccessLog, Probes: &c.probes}.Run(ctx, n.Live(), n.Name, n.Log)
	})
}
