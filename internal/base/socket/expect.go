package socket

import "syscall"

const (
	// A reader that expects more than leastWait bytes sleeps until they have come, or mostWait of them.
	leastWait, mostWait = 32 << 10, 1 << 20
	// heldAbove is more than TLS and HTTP keep of what they have read from a Conn.
	heldAbove = 96 << 10
)

// Expect says that the layers above are about to read a body of n bytes, which the peer will send
// without a pause. The reader is then woken once for many packets. Only the reader may call it.
func (c *Conn) Expect(n int64) { c.expected = n - heldAbove - int64(len(c.unread)) }

// wakeFor has the kernel let a reader sleep until a good part of what it expects has come.
func (c *Conn) wakeFor(fd uintptr) {
	bytes := int(min(c.expected, mostWait))
	if bytes < leastWait {
		bytes = 0
	}
	if bytes != c.lowWater {
		c.lowWater = bytes
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, max(bytes, 1)) // it only saves time
	}
}
