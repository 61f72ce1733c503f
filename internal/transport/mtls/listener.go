package mtls

import (
	"net"

	"lockstep/internal/base/socket"
)

// liveCallers is a listener that passes over callers that have given up. A node that was paused finds hundreds, and each
// would cost it half a handshake.
type liveCallers struct{ net.Listener }

func (l liveCallers) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if tcp, isTCP := c.(*socket.Conn); err != nil || !isTCP || !tcp.HungUp() {
			return c, err
		}
		_ = c.Close()
	}
}
