package socket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// HungUp reports whether the other end is known to have closed the connection, even if some of its bytes are unread.
// It never blocks, so like a read it does not tell the Go runtime of its call.
func (c *Conn) HungUp() (closed bool) {
	_ = c.raw.Control(func(fd uintptr) {
		asked, atOnce := unix.PollFd{Fd: int32(fd), Events: unix.POLLRDHUP}, unix.Timespec{}
		_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&asked)), 1, uintptr(unsafe.Pointer(&atOnce)), 0, 0, 0)
		closed = asked.Revents != 0
	})
	return closed
}
