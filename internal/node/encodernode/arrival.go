package encodernode

import (
	"encoding/binary"
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/internal/media/timeline"
)

// maxStamp holds the control messages that come with each datagram. Its time of arrival is the first.
const maxStamp = 128

// stampArrivals has the kernel note when each datagram arrives.
func stampArrivals(socket *net.UDPConn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var refused error
	err = raw.Control(func(fd uintptr) { refused = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) })
	return errors.Join(err, refused)
}

// waited returns how long ago the datagram with that control message arrived.
func waited(stamp []byte, now time.Time) time.Duration {
	var arrived unix.Timeval
	if _, err := binary.Decode(stamp[min(unix.CmsgLen(0), len(stamp)):], binary.NativeEndian, &arrived); err != nil {
		return 0
	}
	wait := now.Sub(time.Unix(arrived.Unix()))
	if wait > timeline.MaxSlewed { // the host's clock may have stepped since, and the node's time has not
		step := timeline.Host().Wall.Sub(timeline.Now().Wall)
		wait -= min(max(step, 0), wait)
	}
	return max(wait, 0)
}
