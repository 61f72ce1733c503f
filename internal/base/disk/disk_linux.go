package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// SyncData makes a file's bytes durable, without waiting for its timestamps.
func SyncData(f *os.File) error {
	return pathError("fdatasync", f, func(fd int) error { return unix.Fdatasync(fd) })
}

// Allocate reserves a file's first size bytes. A file system that cannot do so allocates as it writes.
func Allocate(f *os.File, size int64) error {
	err := pathError("fallocate", f, func(fd int) error { return unix.Fallocate(fd, 0, 0, size) })
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// BypassCache asks that writes, which must then be block-aligned, go straight to the device.
// It is advice: a file system that declines is slower, and as durable.
func BypassCache(f *os.File) { setDirect(f, true) }

// setDirect is BypassCache or its reverse, and reports whether writes now bypass the cache.
func setDirect(f *os.File, direct bool) bool {
	flags := 0
	if direct {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, flags)
	return direct == (err == nil)
}

// noReadAhead advises that the bytes after those read belong to someone else.
func noReadAhead(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }

func uncache(f *os.File, offset, length int64) {
	if raw, err := f.SyscallConn(); err == nil {
		from := offset &^ (Block - 1) // only whole pages are dropped
		_ = raw.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), from, RoundUp(offset+length)-from, unix.FADV_DONTNEED) })
	}
}

// blockUnit is what a file system counts its blocks in. Bsize is only its preferred size of transfer.
func blockUnit(fs *unix.Statfs_t) uint64 { return uint64(fs.Frsize) }

// A direct write pins every page that it covers, which is cheaper with huge ones.
func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

func pathError(op string, f *os.File, call func(fd int) error) error {
	for {
		switch err := call(int(f.Fd())); {
		case err == nil:
			return nil
		case !errors.Is(err, unix.EINTR):
			return &os.PathError{Op: op, Path: f.Name(), Err: err}
		}
	}
}

// Populate advises that mapped memory will soon be written, so that it is faulted in now.
func Populate(memory []byte) { _ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) }
