package socket

import (
	"time"

	"golang.org/x/sys/unix"
)

// askKernel also returns how many packets have been sent again.
func (c *Conn) askKernel() (s Sending, resent uint32, isKnown bool) {
	_ = c.raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if isKnown = err == nil; isKnown {
			s.Window = Window{max(int(info.Snd_cwnd), 1), int(info.Snd_mss), time.Duration(max(info.Min_rtt, 1)) * time.Microsecond}
			s.Unsent, resent = int64(info.Notsent_bytes), info.Total_retrans
		}
	})
	return s, resent, isKnown
}

// heedsLoss reports whether the congestion control takes loss for a full link. BBR goes by what arrives. Its window is small only
// while it repairs a loss, and more connections made it slower.
func (c *Conn) heedsLoss() bool {
	var name string
	_ = c.raw.Control(func(fd uintptr) {
		name, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) // the socket has just answered
	})
	return name != "bbr"
}
