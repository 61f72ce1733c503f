//go:build !linux || race

package socket

import "syscall"

// The race detector learns from these that a write comes before the read of its bytes.
var read, write = syscall.Read, syscall.Write
