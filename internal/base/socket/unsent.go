package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

// LimitUnsent has writes wait while the kernel holds that many bytes which it has not begun to send.
// It leaves the bytes in flight alone, so a long round trip does not cap the connection. 0 restores the host's limit.
func (c *Conn) LimitUnsent(bytes int) {
	_ = c.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) // without it, only the order suffers
	})
}

// Abort closes the connection and drops what the kernel has yet to send, so that the peer hears of the end at once.
func (c *Conn) Abort() {
	_ = c.Conn.(*net.TCPConn).SetLinger(0) // without it, the peer only hears later
	_ = c.Close()
}
