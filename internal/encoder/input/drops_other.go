//go:build !linux

package input

import "net"

// Only Linux says how many datagrams it has dropped at a socket.

func countDrops(*net.UDPConn) error { return nil }
func dropsIn([]byte) uint32         { return 0 }
