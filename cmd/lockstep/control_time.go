package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"lockstep/internal/node/controlnode"
)

type controlConfirmTimeCmd struct {
	clusterFlags
}

func (controlConfirmTimeCmd) Help() string {
	return "Nodes do not follow a step that all their clocks make together. Run this on a machine whose clock you know to be right. " +
		"Whatever was booked for the time that is skipped becomes gaps, and recordings expire by the new time. Neither can be undone."
}

func (c *controlConfirmTimeCmd) Run(ctx context.Context) error {
	plan, creds, err := c.operator()
	if err != nil {
		return err
	}
	results := controlnode.NewObserver(plan, creds).ConfirmTime(ctx)
	var failures []error
	for _, member := range slices.Sorted(maps.Keys(results)) {
		if results[member] != nil {
			failures = append(failures, fmt.Errorf("%s: %w", member, results[member]))
			continue
		}
		fmt.Printf("%s goes by its host's clock, and so will every node whose clock agrees.\n", member)
	}
	return errors.Join(failures...)
}
