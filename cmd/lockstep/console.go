package main

import (
	"context"
	"fmt"
	"net"
	"strconv"

	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/console"
)

type consoleCmd struct {
	clusterFlags

	Port uint16 `help:"The loopback port to listen on (default: a free one). From another machine, forward it with ssh -L."`
}

func (c *consoleCmd) Run(ctx context.Context) error {
	known, creds, err := c.offline()
	if err != nil {
		return err
	}
	live := controlnode.NewObserver(known, creds).Follow(ctx)
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(int(c.Port))))
	if err != nil {
		return err
	}
	page := console.New(console.Options{Config: live, Credentials: creds})
	fmt.Println("Console:", page.URL(listener))
	return page.Serve(ctx, listener)
}
