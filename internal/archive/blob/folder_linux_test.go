package blob

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
)

func TestTheFolderAboveTheArchiveNeedNotBeListable(t *testing.T) {
	runtime.LockOSThread() // never unlocked, so the thread ends with the test
	if os.Geteuid() == 0 {
		must(t, syscall.Setfsuid(65534))
	}
	share, err := os.MkdirTemp("/tmp", "share")
	must(t, err)
	defer os.RemoveAll(share)
	root := filepath.Join(share, "recordings")
	must(t, os.Mkdir(root, 0o750))
	must(t, os.Chmod(share, 0o111))
	defer func() { must(t, os.Chmod(share, 0o700)) }()
	must(t, Write(t.Context(), NewFolder(root).Put, "a/x", []byte("x")))
}
