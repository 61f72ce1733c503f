package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"lockstep/internal/node/controlnode"
	"lockstep/internal/node/storenode"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/transport/pki"
)

type formatCmd struct {
	Config string `required:"" type:"path" placeholder:"FILE" env:"LOCKSTEP_CONFIG" help:"The cluster file."`
	Name   string `required:"" help:"The store's name in the cluster file."`
}

func (formatCmd) Help() string {
	return "Format a store once, when its name is first used. Never format the replacement for a lost disk: " +
		"a store that starts on an empty folder knows that it forgot its votes, and a formatted one does not. " +
		"A new cluster takes its first plan from the file."
}

func (c *formatCmd) Run() error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	store, err := cluster.Node("store", c.Name)
	if err != nil {
		return err
	}
	if err := format(c.Config, store); err != nil {
		return err
	}
	fmt.Printf("Formatted %s for %s.\n", store.Data, store.Name)
	return nil
}

func format(file string, store config.Node) error {
	formatMember, err := controlnode.PrepareFormat(file, store.Name) // first, since a folder is formatted only once
	if err != nil {
		return err
	}
	if err := storenode.Format(store.Data); err != nil {
		return err
	}
	return formatMember()
}

// formatIfNew returns once a store can start. An empty folder is formatted only if it has no votes to forget.
func formatIfNew(ctx context.Context, file string, host *config.Cluster, store config.Node, creds *pki.Credentials, log *slog.Logger) error {
	if err := storenode.CheckEmpty(store.Data); errors.Is(err, storenode.ErrUsed) {
		return nil
	} else if err != nil {
		return err
	}
	switch memory, err := controlnode.AwaitFirstStart(ctx, host, store.Name, creds, log); memory {
	case voterset.Lost:
		return err
	case controlnode.NewCluster:
		return format(file, store)
	default:
		return storenode.FormatFrom(store.Data, memory)
	}
}
