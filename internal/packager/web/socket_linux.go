package web

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls never block, so they skip the scheduler's bookkeeping for calls that may. They return
// a bare Errno, which costs no allocation.

func recv(fd int, b []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), 0, 0, 0)
	return int(n), errno
}

func send(fd int, b []byte, flags uintptr) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), flags|unix.MSG_NOSIGNAL, 0, 0)
	return int(n), errno
}

// signal makes an edge on an eventfd. Its counter is never read; it would take centuries to fill.
func signal(fd int) {
	one := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(fd), uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
}

// poll returns the events that are ready now.
func poll(epoll int, events []unix.EpollEvent) []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return events[:n]
}

// sendFile sends part of a file. ok is false if the file's owner has closed it.
func sendFile(fd int, file *os.File, offset, size int) (n int, errno syscall.Errno, ok bool) {
	raw, err := file.SyscallConn()
	if err != nil {
		return 0, 0, false
	}
	err = raw.Control(func(from uintptr) {
		at := int64(offset)
		var sent uintptr
		sent, _, errno = unix.RawSyscall6(unix.SYS_SENDFILE, uintptr(fd), from, uintptr(unsafe.Pointer(&at)), uintptr(size), 0, 0)
		n = int(sent)
	})
	return n, errno, err == nil
}

// sendRoom returns about how many more bytes the socket would take now. It errs on the low side, as
// the kernel counts its own bookkeeping against the buffer too.
func sendRoom(fd int) int {
	var memory [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(memory))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
	return (int(memory[unix.SK_MEMINFO_SNDBUF]) - int(memory[unix.SK_MEMINFO_WMEM_QUEUED])) / 8 * 7
}
