package socket

import (
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// A peer, like any firewall on the way, takes an answer only from the address that it sent to. A socket that
// listens on all of a host's addresses must therefore name that one, or the kernel picks by its routes.

// NoteDestinations has the kernel say to which address each datagram was sent, if the socket listens on all.
func NoteDestinations(socket *net.UDPConn) {
	if socket.LocalAddr().(*net.UDPAddr).IP.IsUnspecified() {
		// A socket refuses the option of a family that it does not have.
		_ = ipv4.NewPacketConn(socket).SetControlMessage(ipv4.FlagDst, true)
		_ = ipv6.NewPacketConn(socket).SetControlMessage(ipv6.FlagDst, true)
	}
}

// Reply answers a datagram that came with those control messages, from the address to which it was sent.
func Reply(socket *net.UDPConn, datagram, control []byte, to netip.AddrPort) error {
	var (
		v4   ipv4.ControlMessage
		v6   ipv6.ControlMessage
		from []byte
	)
	if v4.Parse(control) == nil && v4.Dst != nil {
		from = (&ipv4.ControlMessage{Src: v4.Dst}).Marshal()
	} else if v6.Parse(control) == nil && v6.Dst != nil {
		from = (&ipv6.ControlMessage{Src: v6.Dst}).Marshal()
	}
	_, _, err := socket.WriteMsgUDPAddrPort(datagram, from, to)
	return err
}
