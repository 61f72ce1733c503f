package disk

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// HasWriter reports whether some process is known to have the file open for writing. The kernel refuses a
// read lease for just that reason. It tells only the file's owner and root, and only of this machine.
func HasWriter(path string) bool {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	var stat unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &stat) != nil || slices.Contains(remote, uint32(stat.Type)) {
		return false
	}
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // a child that is being forked would keep it
	return errors.Is(err, unix.EAGAIN)
}

// remote are the file systems that also refuse a lease whenever their server has granted none.
var remote = []uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}
