//go:build !linux

package socket

func (*Conn) askKernel() (s Sending, resent uint32, isKnown bool) { return s, 0, false }

func (*Conn) heedsLoss() bool { return true }
