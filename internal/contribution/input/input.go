// Package input receives a transport stream over UDP or SRT.
package input

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/url"
	"time"

	"lockstep/internal/cluster/config"
)

const (
	// receiveBuffer holds what arrives while the processors are busy.
	receiveBuffer = 8 << 20
	retryEvery    = 250 * time.Millisecond
	sayEvery      = 10 * time.Second
)

// Keep is Read, again after each failure, until ctx ends.
func Keep(ctx context.Context, address string, log *slog.Logger, take func([]byte)) {
	var saidAt time.Time
	for ctx.Err() == nil {
		if err := Read(ctx, address, take); ctx.Err() == nil && time.Since(saidAt) > sayEvery {
			saidAt = time.Now()
			log.Warn("cannot receive the feed, and will go on trying", "cause", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(retryEvery):
		}
	}
}

// Read gives take all that arrives at an address, until ctx ends or it fails. take must not keep the slice.
func Read(ctx context.Context, address string, take func([]byte)) error {
	u, err := config.ParseFeedURL(address)
	if err != nil {
		return err
	}
	read := readUDP
	if u.Scheme == "srt" {
		read = readSRT
	}
	return fmt.Errorf("%s://%s: %w", u.Scheme, u.Host, read(ctx, u, take)) // the query may hold a passphrase
}

func readUDP(ctx context.Context, u *url.URL, take func([]byte)) error {
	socket, err := listenUDP(u)
	if err != nil {
		return err
	}
	if err := socket.SetReadBuffer(receiveBuffer); err != nil {
		return errors.Join(err, socket.Close())
	}
	return drain(ctx, socket, take)
}

func listenUDP(u *url.URL) (*net.UDPConn, error) {
	address, err := net.ResolveUDPAddr("udp", u.Host)
	if err != nil {
		return nil, err
	}
	if !address.IP.IsMulticast() {
		return net.ListenUDP("udp", address)
	}
	var on *net.Interface
	if name := u.Query().Get("interface"); name != "" {
		if on, err = net.InterfaceByName(name); err != nil {
			return nil, err
		}
	}
	return listenGroup(address, on)
}

// drain reads a connection until it fails or ctx ends, and closes it.
func drain(ctx context.Context, from io.ReadCloser, take func([]byte)) error {
	defer from.Close()
	defer context.AfterFunc(ctx, func() { _ = from.Close() })()
	buffer := make([]byte, 1<<16)
	for {
		size, err := from.Read(buffer)
		if err != nil {
			return err
		}
		take(buffer[:size])
	}
}
