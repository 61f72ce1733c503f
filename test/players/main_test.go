//go:build system

package players

import (
	"log"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// TestMain keeps the tests' files in memory if there is room. Every store of every test would otherwise sync one disk,
// so that one slow sync, or a neighbour's writes, would hold up all three sites at once. The other system tests use the disk.
func TestMain(m *testing.M) {
	const memory, room = "/dev/shm", 8 << 30
	var fs unix.Statfs_t
	if unix.Statfs(memory, &fs) == nil && fs.Bavail >= room/uint64(fs.Bsize) {
		if err := os.Setenv("TMPDIR", memory); err != nil {
			log.Fatal(err)
		}
	}
	m.Run()
}
