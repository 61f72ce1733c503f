package web

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// blockedViewer returns a connection whose socket is full, and the viewer's end. No loop runs, so nothing more is written.
func blockedViewer(t *testing.T) (*conn, net.Conn) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer listener.Close()
	viewer, err := net.Dial("tcp", listener.Addr().String())
	check(err)
	t.Cleanup(func() { _ = viewer.Close() })
	check(viewer.(*net.TCPConn).SetReadBuffer(16 << 10))
	accepted, err := listener.Accept()
	check(err)
	defer accepted.Close()
	raw, err := accepted.(*net.TCPConn).SyscallConn()
	check(err)
	c := &conn{phase: writing, unsent: &unsent{}}
	check(raw.Control(func(fd uintptr) { c.fd, err = unix.Dup(int(fd)) }))
	check(err)
	c.loop = &loop{server: &Server{Limits: Limits{Stall: 15 * time.Second}}, backlog: newBacklog(1 << 30), conns: []*conn{c}}
	c.loop.backlog.add(&c.unsent.transfer)
	for err == nil {
		_, err = unix.Write(c.fd, make([]byte, 64<<10))
	}
	return c, viewer
}

func TestAViewerWhoReadsSlowlyIsNotTakenForStalled(t *testing.T) {
	for _, multiplexed := range []bool{false, true} {
		c, viewer := blockedViewer(t)
		l := c.loop
		if multiplexed {
			c.phase, c.multiplex = multiplexing, &multiplex{settled: true, streams: []*stream{{id: 1, answered: true}}}
		}
		acknowledged := func() uint64 {
			info, _ := unix.GetsockoptTCPInfo(c.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			return info.Bytes_acked
		}
		for range 3 {
			before := acknowledged()
			for acknowledged() == before {
				if _, err := io.CopyN(io.Discard, viewer, 4<<10); err != nil {
					t.Fatal(err)
				}
			}
			l.now += 10 * time.Second
			if l.sweep(); c.phase == closed || multiplexed && len(c.multiplex.streams) == 0 {
				t.Fatalf("HTTP/2 %v: a viewer who was reading was cut off at %v", multiplexed, l.now)
			}
		}
		for stopped := l.now; c.phase != closed; l.sweep() {
			if l.now += time.Second; l.now > stopped+5*time.Minute {
				t.Fatalf("HTTP/2 %v: a viewer who has stopped is never cut off", multiplexed)
			}
		}
	}
}
