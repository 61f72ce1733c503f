package input

import (
	"encoding/binary"
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// countDrops has the kernel say, with each datagram, how many it had dropped at the socket when that one came.
func countDrops(socket *net.UDPConn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var refused error
	err = raw.Control(func(fd uintptr) { refused = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1) })
	if errors.Is(refused, unix.ENOPROTOOPT) {
		return err // a sandbox's kernel may not count, and the feed is still wanted
	}
	return errors.Join(err, refused)
}

// dropsIn reads that count from a datagram's control messages. It is left out while it is 0.
func dropsIn(control []byte) uint32 {
	messages, _ := unix.ParseSocketControlMessage(control)
	for _, m := range messages {
		if m.Header.Level == unix.SOL_SOCKET && m.Header.Type == unix.SO_RXQ_OVFL && len(m.Data) >= 4 {
			return binary.NativeEndian.Uint32(m.Data)
		}
	}
	return 0
}
