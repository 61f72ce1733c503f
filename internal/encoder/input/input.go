// Package input receives a transport stream over UDP or SRT.
package input

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"time"

	"lockstep/internal/plan/config"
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
// Where datagrams are known to be missing, it may get an mpegts.Hole in their place.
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
	if err := errors.Join(socket.SetReadBuffer(receiveBuffer), countDrops(socket)); err != nil {
		return errors.Join(err, socket.Close())
	}
	return drain(ctx, newUDPDatagrams(socket), take)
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
