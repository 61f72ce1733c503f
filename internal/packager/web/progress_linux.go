package web

import (
	"slices"

	"golang.org/x/sys/unix"
)

// progressLooks is how often, within Limits.Stall, the kernel is asked about a viewer who takes no write.
const progressLooks = 8

// noteProgress counts a viewer as reading while it acknowledges bytes that were waiting in the socket.
// Writes do not show that: the kernel holds megabytes, and takes more only once a third of them have gone.
func (c *conn) noteProgress() {
	l := c.loop
	quietFrom := l.now - l.server.Limits.Stall/progressLooks
	var streams []*stream
	if c.multiplex != nil {
		streams = c.multiplex.streams
	}
	blocked := c.unsent != nil && c.since < quietFrom
	if !blocked && !slices.ContainsFunc(streams, func(s *stream) bool { return s.answered && s.since < quietFrom }) {
		return
	}
	info, err := unix.GetsockoptTCPInfo(c.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Bytes_acked == c.acknowledged {
		return
	}
	// With nothing left in the socket, a stream waits for its own window and not for the viewer's link.
	if c.acknowledged = info.Bytes_acked; info.Notsent_bytes > 0 {
		c.since = l.now
		for _, s := range streams {
			s.since = l.now
		}
	}
}
