package socket

import "golang.org/x/sys/unix"

// HungUp reports whether the other end is known to have closed the connection, even if some of its bytes are unread.
func (c *Conn) HungUp() (closed bool) {
	_ = c.raw.Control(func(fd uintptr) {
		asked := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		ready, _ := unix.Poll(asked, 0)
		closed = ready > 0
	})
	return closed
}
