//go:build !linux

package socket

// HungUp reports whether the other end is known to have closed the connection. Only Linux says so before its bytes are read.
func (c *Conn) HungUp() bool { return false }
