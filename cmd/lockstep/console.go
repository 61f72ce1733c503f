package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"time"

	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/console"
	"lockstep/internal/transport/pki"
)

const rereadConsoleCertEvery = 10 * time.Second

type consoleCmd struct {
	clusterFlags

	Port    uint16 `xor:"where" help:"The loopback port to listen on (default: a free one)."`
	Listen  string `xor:"where" and:"room" placeholder:"HOST:PORT" help:"Serve a control room here, over TLS. Each user signs in with their own credential, and --user must name a reader."`
	TLSCert string `name:"tls-cert" and:"room" type:"existingfile" placeholder:"FILE" help:"With --listen: a certificate that the room's browsers trust. The console answers only to the names in it."`
	TLSKey  string `name:"tls-key" and:"room" type:"existingfile" placeholder:"FILE" help:"With --listen: that certificate's key."`
}

func (c *consoleCmd) Run(ctx context.Context, log *slog.Logger) error {
	known, creds, err := c.offline()
	if err != nil {
		return err
	}
	options, address := console.Options{Credentials: creds}, net.JoinHostPort("127.0.0.1", strconv.Itoa(int(c.Port)))
	if c.Listen != "" {
		warn := func(err error) { log.Warn("keeping the console's previous certificate", "error", err) }
		address = c.Listen
		options.TLS, err = pki.PublicTLS(ctx, c.TLSCert, c.TLSKey, rereadConsoleCertEvery, warn)
		if err != nil {
			return fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
	}
	options.Config = controlnode.NewObserver(known, creds).Follow(ctx)
	page, err := console.New(options)
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	fmt.Println("Console:", page.URL(listener))
	return page.Serve(ctx, listener)
}
