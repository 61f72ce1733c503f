package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"lockstep/internal/control/edition"
	"lockstep/internal/plan/config"
)

// nodeFlags are the flags of the commands that run one node.
type nodeFlags struct {
	Config string `required:"" type:"path" placeholder:"FILE" help:"The cluster file. Changes to it apply without a restart."`
	Name   string `required:"" help:"This node's name in the cluster file."`

	restored bool
}

type runNode func(ctx context.Context, cfg *config.Live, name string, log *slog.Logger) error

func (f *nodeFlags) run(ctx context.Context, log *slog.Logger, role string, run runNode) error {
	log = log.With("node", f.Name)
	reload := make(chan os.Signal, 1)
	signal.Notify(reload, syscall.SIGHUP)
	live, err := edition.Keep(ctx, edition.Node{Path: f.Config, Role: role, Name: f.Name, Restored: f.restored}, reload, log)
	if err != nil {
		return err
	}
	if err := run(ctx, live, f.Name, log); err != nil && (ctx.Err() == nil || !errors.Is(err, context.Canceled)) {
		return err
	}
	return nil
}
