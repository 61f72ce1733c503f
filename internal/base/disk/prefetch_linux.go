package disk

import "golang.org/x/sys/unix"

// leastAdvised is how much the kernel reads for one piece of advice on a cloud disk. It stops at the device's largest transfer.
const leastAdvised = 256 << 10

// Prefetch implements Prefetcher.
func (f osFile) Prefetch(offset, length int64) {
	raw, err := f.SyscallConn()
	if err != nil {
		return // it has been closed
	}
	_ = raw.Control(func(fd uintptr) {
		for from, end := offset, offset+length; from < end; from += leastAdvised {
			_ = unix.Fadvise(int(fd), from, end-from, unix.FADV_WILLNEED) // it passes over what is on its way
		}
	})
}
