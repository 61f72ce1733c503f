package input

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"

	"lockstep/internal/plan/config"
)

const (
	maxCallers = 8 // of one feed
	// callEvery is how soon a call that has had no answer is joined by another, since gosrt sends its first packet only once.
	callEvery = 500 * time.Millisecond
)

var loopback = &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}

func srtOptions(a config.FeedAddress) srt.Config {
	options := srt.DefaultConfig()
	options.StreamId, options.Passphrase = a.StreamID, a.Passphrase
	options.PBKeylen, options.Latency = cmp.Or(a.KeyLength, options.PBKeylen), cmp.Or(a.Latency, options.Latency)
	return options
}

// call returns when the connection to the sender ends.
func (s *socket) call() error {
	conn, err := s.dial(s.callOnce)
	if err != nil {
		return err
	}
	s.setFailure(nil)
	return DrainSRT(s.ctx, conn, s.deliver)
}

// callOnce looks the sender's name up each time, since it may move.
func (s *socket) callOnce(ctx context.Context) (srt.Conn, error) {
	sender, err := net.ResolveUDPAddr("udp", s.address.HostPort())
	if err != nil {
		return nil, err
	}
	through, err := startProxy(loopback, sender, srtOptions(s.address), true)
	if err != nil {
		return nil, err
	}
	conn, err := srt.DialWithContext(ctx, "srt", through.front.LocalAddr().String(), srtOptions(s.address))
	if err != nil {
		through.close()
		return nil, err
	}
	return proxiedCall{conn, through}, nil
}

type proxiedCall struct {
	srt.Conn
	through *proxy
}

func (c proxiedCall) Close() error {
	defer c.through.close()
	return c.Conn.Close()
}

// dial returns the first of overlapping calls that is answered. Each has the whole timeout, which a satellite's round trips need.
// One that fails ends no other, since the sender may just have accepted that one, and may take no second.
func (s *socket) dial(call func(context.Context) (srt.Conn, error)) (srt.Conn, error) {
	type outcome struct {
		conn srt.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	first := make(chan outcome)
	start := func() {
		conn, err := call(ctx)
		select {
		case first <- outcome{conn, err}:
		case <-ctx.Done():
			if err == nil {
				_ = conn.Close()
			}
		}
	}
	again := time.NewTicker(callEvery)
	defer again.Stop()
	go start()
	for {
		select {
		case o := <-first:
			if o.err == nil || s.failed == nil {
				return o.conn, o.err
			}
			s.failed(fmt.Errorf("%s: %w", s.address, o.err))
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-again.C:
			go start()
		}
	}
}

// listen gives each caller to the feed that it names.
func (s *socket) listen() error {
	listener, err := ListenSRT(s.ctx, s.address.HostPort(), srtOptions(s.address), func(cause error) {
		if s.failed != nil {
			s.failed(fmt.Errorf("%s: a caller was refused: %w", s.address, cause))
		}
	})
	if err != nil {
		return err
	}
	var callers sync.WaitGroup
	defer callers.Wait()
	defer listener.Close()
	s.setFailure(nil)
	for caller := 1; ; caller++ {
		request, from, err := listener.Accept()
		if err != nil {
			return err
		}
		if f, conn := s.admit(request, from); conn != nil {
			callers.Go(func() { f.receive(caller, conn) })
		}
	}
}

// admit accepts a caller for the feed whose stream id and passphrase it has, or else refuses it. Several feeds can fit
// as one channel follows another; the one that is the most exact about the id is meant.
func (s *socket) admit(request srt.ConnRequest, from string) (*feed, srt.Conn) {
	named := slices.DeleteFunc(slices.Clone(s.feeds.all()), func(f *feed) bool { return !f.address.Admits(request.StreamId()) })
	slices.SortStableFunc(named, func(a, b *feed) int { return len(b.address.StreamID) - len(a.address.StreamID) })
	if len(named) == 0 {
		s.setFailure(fmt.Errorf("%s: a caller from %s was refused, since no channel has its stream id", s.address, from))
		request.Reject(packet.REJX_NOTFOUND)
		return nil, nil
	}
	i := slices.IndexFunc(named, func(f *feed) bool { return hasPassphrase(request, f.address.Passphrase) })
	if i < 0 {
		named[0].failure.Store(new(fmt.Errorf("%s: a caller from %s was refused, since its passphrase is not the address's", s.address, from)))
		if request.IsEncrypted() == (named[0].address.Passphrase != "") {
			request.Reject(packet.REJ_BADSECRET)
		} else {
			request.Reject(packet.REJ_UNSECURE)
		}
		return nil, nil
	}
	f := named[i]
	if !f.callers.TryAcquire(1) {
		f.failure.Store(new(fmt.Errorf("%s: a caller from %s was refused, since %d others are connected", s.address, from, maxCallers)))
		request.Reject(packet.REJ_BACKLOG)
		return nil, nil
	}
	conn, err := request.Accept()
	if err != nil {
		f.callers.Release(1)
		return nil, nil
	}
	return f, conn
}

func hasPassphrase(request srt.ConnRequest, passphrase string) bool {
	if passphrase == "" {
		return !request.IsEncrypted()
	}
	return request.IsEncrypted() && request.SetPassphrase(passphrase) == nil
}

// receive reads one caller. A sender that dies leaves its connection open for seconds, so others
// are let in meanwhile, and the arbiter decides whose bytes count.
func (f *feed) receive(caller int, conn srt.Conn) {
	defer f.callers.Release(1)
	defer f.arbiter.leave(caller)
	ctx, turnAway := context.WithCancel(f.ctx)
	defer turnAway()
	_ = DrainSRT(ctx, conn, func(p []byte) { // a caller's end is no failure
		if !f.arbiter.offer(caller, p, time.Now()) {
			turnAway()
		}
	})
}
