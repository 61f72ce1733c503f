package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/plan/config"
)

type channelPushCmd struct {
	channelName
	Rotate bool `help:"First give it a new key, which ends any push that has the old one."`
}

func (c *channelPushCmd) Run(ctx context.Context, of *channelCmd) error {
	if err := config.CheckName(c.Name); err != nil {
		return client.Mistake(err)
	}
	control, err := of.client()
	path := client.ChannelPath(c.Name) + "/push"
	if err == nil && c.Rotate {
		_, err = control.Do(ctx, client.Request{Method: http.MethodPost, Path: path + "/rotate"}, new(any))
	}
	var push api.Push
	if err == nil {
		_, err = control.Do(ctx, client.Request{Method: http.MethodGet, Path: path}, &push)
	}
	if err != nil {
		return err
	}
	return of.print(push, func() error {
		if printPush(&push); push.Backup != nil {
			fmt.Println("\n# The backup:")
			printPush(push.Backup)
		}
		return nil
	})
}

func printPush(p *api.Push) {
	for _, url := range slices.Concat(p.RTMP, p.RTMPS, p.SRT) {
		fmt.Println(url)
	}
	if p.Sender == nil {
		fmt.Println("# Nothing has been pushed.")
	} else {
		fmt.Println("#", p.Sender)
	}
}
