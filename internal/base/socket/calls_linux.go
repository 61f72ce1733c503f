//go:build !race

package socket

import (
	"syscall"
	"unsafe"
)

// A socket's calls never block, so the Go runtime is not told of them. Telling it wakes its monitor
// thread, which then hands the processor to another thread whenever a large write takes 20 µs.

func read(fd int, p []byte) (int, error)  { return call(syscall.SYS_READ, fd, p) }
func write(fd int, p []byte) (int, error) { return call(syscall.SYS_WRITE, fd, p) }

func call(number uintptr, fd int, p []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(number, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return -1, errno
	}
	return int(n), nil
}
