// Package input receives a transport stream over UDP, RTP or SRT.
package input

import (
	"context"
	"log/slog"
	"sync"

	"lockstep/internal/plan/config"
)

// Inputs is the feeds that one process receives. Those of one address, and those of one SRT port, share a socket.
// So a channel can follow another on its input with no break. The zero value is ready for use.
type Inputs struct {
	mu      sync.Mutex
	sockets map[config.FeedAddress]*socket
}

// Subscription is one receiver's interest in a feed.
type Subscription struct {
	inputs *Inputs
	socket *socket
	feed   *feed
	take   func([]byte)
}

// Subscribe gives take all that arrives at an address, and tries again after each failure, until Close.
// take must not keep the slice. Where datagrams are known to be missing, it may get an mpegts.Hole in their place.
func (in *Inputs) Subscribe(address config.FeedAddress, log *slog.Logger, take func([]byte)) *Subscription {
	in.mu.Lock()
	defer in.mu.Unlock()
	s, running := in.sockets[address.Socket()]
	if !running {
		s = newSocket(context.Background(), address.Socket())
	}
	sub := &Subscription{inputs: in, socket: s, take: take}
	s.add(address, sub)
	if !running {
		if in.sockets == nil {
			in.sockets = map[config.FeedAddress]*socket{}
		}
		in.sockets[s.address] = s
		go s.keep(log)
	}
	return sub
}

// Close does not wait, so take may be called once more. The socket closes with its last subscription.
func (sub *Subscription) Close() {
	in := sub.inputs
	in.mu.Lock()
	defer in.mu.Unlock()
	if others := sub.socket.remove(sub); !others && sub.socket.ctx.Err() == nil {
		delete(in.sockets, sub.socket.address)
		sub.socket.stop()
	}
}

// Err returns why nothing has arrived lately, if this end knows: the port is in use, the sender does not answer,
// or a caller was refused.
func (sub *Subscription) Err() error {
	if err := sub.feed.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// Keep is a subscription of its own, until ctx ends.
func Keep(ctx context.Context, address string, log *slog.Logger, take func([]byte)) {
	s, err := socketOfItsOwn(ctx, address, take)
	if err != nil {
		log.Error("cannot receive the feed", "cause", err)
		return
	}
	s.keep(log)
}

// Read is Keep, until the first failure.
func Read(ctx context.Context, address string, take func([]byte)) error {
	s, err := socketOfItsOwn(ctx, address, take)
	if err != nil {
		return err
	}
	defer s.stop()
	return s.read()
}

func socketOfItsOwn(ctx context.Context, text string, take func([]byte)) (*socket, error) {
	address, err := config.ParseFeedAddress(text)
	if err != nil {
		return nil, err
	}
	s := newSocket(ctx, address.Socket())
	s.add(address, &Subscription{take: take})
	return s, nil
}
