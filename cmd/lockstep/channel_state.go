package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/plan/config"
)

type channelStateCmd struct{ channelName }

func (c *channelStateCmd) Run(ctx context.Context, of *channelCmd) error {
	if err := config.CheckName(c.Name); err != nil {
		return client.Mistake(err)
	}
	control, err := of.client()
	var s api.ChannelState
	if err == nil {
		_, err = control.Do(ctx, client.Request{Method: http.MethodGet, Path: client.ChannelPath(c.Name) + "/state"}, &s)
	}
	if err != nil {
		return err
	}
	return of.print(s, func() error {
		fmt.Printf("state: %s\ninput: %s\nhealth: %s\n", s.State, cmp.Or(s.Input, "none"), s.Health)
		for _, problem := range s.Problems {
			fmt.Printf("  %q\n", problem) // it may have a sender's words
		}
		return nil
	})
}
