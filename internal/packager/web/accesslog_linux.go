package web

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// client returns the viewer's address, or the zero one if the viewer has gone.
func (c *conn) client() netip.AddrPort {
	switch peer, _ := unix.Getpeername(c.fd); peer := peer.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(peer.Addr), uint16(peer.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(peer.Addr), uint16(peer.Port))
	}
	return netip.AddrPort{}
}
