package disk

import (
	"testing"

	"golang.org/x/sys/unix"
)

// A network file system may prefer transfers of a megabyte, and count its blocks in 4 KiB.
func TestRoomIsCountedInTheFileSystemsOwnUnit(t *testing.T) {
	if unit := blockUnit(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096}); unit != 4096 {
		t.Fatalf("a block counts as %d bytes", unit)
	}
}
