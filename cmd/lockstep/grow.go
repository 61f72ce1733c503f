package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/operator/balance"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

type growCmd struct {
	apiFlags

	From time.Time `placeholder:"TIME" help:"When the first site's new stores take their channels, in RFC 3339 (default: in ten minutes). The others follow 30 s apart."`
	Yes  bool      `help:"Add the stores. Without this it only says which they would be."`
}

func (growCmd) Help() string {
	return "It goes by the cores that the running stores report. It adds the new ones to the plan and to the cluster file, and issues their certificates. " + exitCodesHelp
}

func (c *growCmd) Run(ctx context.Context) error {
	if c.JSON {
		return client.Mistake(errors.New("grow has no --json"))
	}
	cores, err := c.reportedCores(ctx)
	if err != nil {
		return err
	}
	text, err := config.ReadFile(c.path())
	if err != nil {
		return err
	}
	if c.From.IsZero() {
		c.From = time.Now().Add(10 * time.Minute).Truncate(time.Second)
	}
	dir := filepath.Dir(c.path())
	text, added, err := balance.Grow(text, dir, cores, c.From)
	if err != nil {
		return client.Mistake(fmt.Errorf("%s: %w", c.path(), err))
	}
	if len(added) == 0 {
		fmt.Println("No host has cores for another store.")
		return nil
	}
	for _, s := range added {
		fmt.Printf("%s at %s takes channels from %s\n", s.Name, s.Address, s.From.Format(time.RFC3339))
	}
	if err := c.apply(ctx, text, dir); err != nil {
		return err
	}
	if !c.Yes {
		fmt.Println("Run this again with --yes to add them.")
		return nil
	}
	fmt.Printf("Before then, give each of those hosts %s and its new stores' certificates, and send its `lockstep host` a SIGHUP.\n", c.path())
	return nil
}

// reportedCores returns each store's part of its host's cores. It lacks a store that has not reported.
func (c *growCmd) reportedCores(ctx context.Context) (map[string]float64, error) {
	control, err := c.client()
	if err != nil {
		return nil, err
	}
	var load api.Load
	_, err = control.Do(ctx, client.Request{Method: http.MethodGet, Path: "load"}, &load)
	cores := map[string]float64{}
	for _, n := range load.Nodes {
		if n.Cores > 0 {
			cores[n.Name] = n.Cores
		}
	}
	return cores, err
}

// apply issues the certificates first, so that the plan gets no store which could not start.
func (c *growCmd) apply(ctx context.Context, text []byte, dir string) error {
	next, err := config.Parse(text, dir)
	if err == nil && c.Yes {
		err = pki.Issue(next.Credentials, next)
	}
	if err != nil {
		return err
	}
	file := c.path() + ".grown"
	if err := os.WriteFile(file, text, 0o600); err != nil {
		return err
	}
	defer os.Remove(file)
	return (&applyCmd{apiFlags: c.apiFlags, File: file, DryRun: !c.Yes}).Run(ctx)
}
