package relay

import (
	"context"
	"net"
	"time"

	"lockstep/internal/media/timeline"

	"golang.org/x/sys/unix"
)

// Listen returns a loopback address that leads to target, over out and back, until ctx ends.
func Listen(ctx context.Context, target string, out, back *Path) (string, error) {
	all, err := carriers()
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for ctx.Err() == nil {
			if caller, err := listener.Accept(); err == nil {
				go join(ctx, all.next(), caller, target, out, back)
			} else {
				timeline.Sleep(ctx, 10*time.Millisecond) // out of descriptors, for now
			}
		}
	}()
	return listener.Addr().String(), nil
}

// join has a carrier join a caller to the target, until either hangs up. The target hears nothing of a caller who gives up during a cut.
func join(ctx context.Context, c *carrier, caller net.Conn, target string, out, back *Path) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	calling, gaveUp := context.WithCancel(ctx)
	defer gaveUp()
	near, far := &end{path: out, atEnd: gaveUp, hangUp: hangUp}, &end{path: back, atEnd: func() {}, hangUp: hangUp}
	near.peer, far.peer = far, near
	defer c.remove(near, far)
	if c.add(near, caller) != nil {
		return
	}
	if !out.awaitOpen(calling.Done()) || !back.awaitOpen(calling.Done()) || !timeline.Sleep(ctx, out.delay+back.delay) {
		return
	}
	callee, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err == nil && c.add(far, callee) == nil {
		<-ctx.Done()
	}
}

// takeOver closes a connection, and returns a descriptor of its socket that the runtime does not watch.
func takeOver(conn net.Conn) (fd int, err error) {
	defer conn.Close()
	raw, _ := conn.(*net.TCPConn).SyscallConn() // fails only for a nil connection
	if closed := raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) }); closed != nil {
		return 0, closed
	}
	return fd, err
}
