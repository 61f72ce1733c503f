package input

import (
	"errors"
	"net"
	"net/netip"
	"os"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"
)

// listenGroup joins a multicast group, for one source if that is valid. Go's own call binds to every address, and so also gets any other
// group that the host has joined on the same port. Head ends often give all channels one port.
func listenGroup(group *net.UDPAddr, source netip.Addr, on *net.Interface) (*net.UDPConn, error) {
	family, address := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Port: group.Port, Addr: [16]byte(group.IP.To16())})
	if ip := group.IP.To4(); ip != nil {
		family, address = unix.AF_INET, &unix.SockaddrInet4{Port: group.Port, Addr: [4]byte(ip)}
	}
	fd, err := unix.Socket(family, unix.SOCK_DGRAM, 0)
	if err != nil {
		return nil, err
	}
	unix.CloseOnExec(fd)
	file := os.NewFile(uintptr(fd), group.String())
	defer file.Close()
	if err := errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), onlyOwnMemberships(fd, family), unix.Bind(fd, address)); err != nil {
		return nil, err
	}
	socket, err := net.FilePacketConn(file)
	if err != nil {
		return nil, err
	}
	var member interface {
		JoinGroup(on *net.Interface, group net.Addr) error
		JoinSourceSpecificGroup(on *net.Interface, group, source net.Addr) error
	} = ipv6.NewPacketConn(socket)
	if family == unix.AF_INET {
		member = ipv4.NewPacketConn(socket)
	}
	if source.IsValid() {
		err = member.JoinSourceSpecificGroup(on, group, &net.UDPAddr{IP: source.AsSlice()})
	} else {
		err = member.JoinGroup(on, group)
	}
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket.(*net.UDPConn), nil
}
