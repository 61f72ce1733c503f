package input

import "golang.org/x/sys/unix"

// onlyOwnMemberships keeps out what other sockets of the host have joined, such as the same group on another interface.
func onlyOwnMemberships(fd, family int) error {
	if family == unix.AF_INET {
		return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MULTICAST_ALL, 0)
	}
	return unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MULTICAST_ALL, 0)
}
