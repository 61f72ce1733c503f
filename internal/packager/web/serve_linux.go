package web

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"lockstep/internal/base/usage"
)

// Serve serves until ctx ends, with one event loop for each processor. It closes listener.
func (s *Server) Serve(ctx context.Context, listener *net.TCPListener) error {
	file, err := listener.File() // a listener's own RawConn cannot wait for a connection
	if err := errors.Join(err, listener.Close()); err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	unsent := newBacklog(s.Limits.Unsent)
	var secure *admission
	if s.TLS != nil {
		secure = newAdmission(s)
	}
	workers, err := newWorkers(usage.Cores, func() (*loop, error) { return newLoop(s, unsent, secure) })
	if err != nil {
		return err
	}
	defer workers.close()
	loops := workers.loops

	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return workers.run(running) })
	group.Go(func() error { workers.keepSweeping(running); return nil })
	context.AfterFunc(running, func() { _ = file.SetDeadline(time.Now()) })
	group.Go(func() error {
		turn := 0
		return raw.Read(func(listening uintptr) bool {
			for running.Err() == nil {
				switch fd, _, err := unix.Accept4(int(listening), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC); {
				case errors.Is(err, unix.EAGAIN):
					return false
				case errors.Is(err, unix.ECONNABORTED), errors.Is(err, unix.EINTR):
				case err != nil: // out of files or memory, which passes
					time.Sleep(10 * time.Millisecond)
				case s.admit():
					_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
					turn++
					loops[turn%len(loops)].post(letter{accepted: fd})
				case secure != nil: // saying why would take a handshake
					_ = unix.Close(fd)
				default:
					refuse(fd)
				}
			}
			return true
		})
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

var tooManyConnections = Text(http.StatusServiceUnavailable, "this packager has reached its limit of connections")

// refuse says why a connection is being closed, if the viewer is listening.
func refuse(fd int) {
	var reply Reply
	reply.Prepare(&Conditions{}, &tooManyConnections)
	_, _ = send(fd, append(reply.AppendHead(nil, AppendDate(nil), "close"), reply.Body...), 0)
	_ = unix.Close(fd)
}
