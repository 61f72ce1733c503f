package socket

import "time"

// Window is what TCP lets a connection send in one round trip.
type Window struct {
	Packets, PacketSize int
	RoundTrip           time.Duration // the least that it has had, which leaves out queues
}

// Sending is the kernel's account of what a connection sends.
type Sending struct {
	Window
	Unsent int64 // bytes that have been written, and wait for the window
	// IsHeldByLoss says that some bytes wait, that packets have been lost since it last said so, and that loss shrinks the window.
	IsHeldByLoss bool
}

// Written returns how many bytes the kernel has taken so far.
func (c *Conn) Written() int64 { return c.written.Load() }

// WrittenSinceLook returns how many of those came after the last Look.
func (c *Conn) WrittenSinceLook() int64 { return c.written.Load() - c.lookedAt.Load() }

// Look may be called beside a write. It has no answer for a closed connection, or on any system but Linux.
func (c *Conn) Look() (s Sending, isKnown bool) {
	c.lookedAt.Store(c.written.Load())
	s, resent, isKnown := c.askKernel()
	s.IsHeldByLoss = s.Unsent > 0 && c.resent.Swap(resent) != resent && c.heedsLoss()
	return s, isKnown
}
