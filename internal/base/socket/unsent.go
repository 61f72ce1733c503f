package socket

import "golang.org/x/sys/unix"

// LimitUnsent has writes wait while the kernel holds that many bytes which it has not begun to send.
// It leaves the bytes in flight alone, so a long round trip does not cap the connection.
func (c *Conn) LimitUnsent(bytes int) {
	_ = c.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) // without it, only the order suffers
	})
}
