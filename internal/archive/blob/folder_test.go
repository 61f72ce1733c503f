package blob

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestALinkedFolderIsListedAndOutlivesADelete(t *testing.T) {
	root, cold := t.TempDir(), filepath.Join(t.TempDir(), "cold")
	f := NewFolder(root)
	for _, key := range []string{"a/1/x", "a/1/y"} {
		must(t, Write(t.Context(), f.Put, key, []byte(key)))
	}
	must(t, os.Rename(filepath.Join(root, "a/1"), cold))
	must(t, os.Symlink(cold, filepath.Join(root, "a/1")))
	must(t, f.Delete(t.Context(), "a/1/x"))
	if _, err := Read(t.Context(), f, "a/1/y", 0, 9); err != nil {
		t.Errorf("deleting its neighbour lost it: %v", err)
	}
	if keys, err := f.List(t.Context(), "a", "", 9); err != nil || !slices.Equal(keys, []string{"a/1/y"}) {
		t.Errorf("listed %v, %v", keys, err)
	}
}

func TestAFileThatFailsIsUnreadableAndNotMissing(t *testing.T) {
	root := t.TempDir()
	if os.Symlink("/proc/self/mem", filepath.Join(root, "x")) != nil || !isThere("/proc/self/mem") {
		t.Skip("it needs a file whose first byte gives EIO")
	}
	body, err := NewFolder(root).Get(t.Context(), "x", 0, 1)
	must(t, err)
	defer body.Close()
	if _, err := body.Read(make([]byte, 1)); !errors.Is(err, ErrUnreadable) || errors.Is(err, ErrNotFound) {
		t.Errorf("got %v", err)
	}
}

func isThere(name string) bool {
	_, err := os.Stat(name)
	return err == nil
}

func TestWhatRootWritesBelongsToTheArchivesOwner(t *testing.T) {
	const service = 65534
	root := t.TempDir()
	if os.Chown(root, service, service) != nil {
		t.Skip("it needs root")
	}
	f, err := NewFolderLike(root, "notes")
	must(t, err)
	must(t, Write(t.Context(), f.Replace, "a/1/x", []byte("x")))
	must(t, filepath.Walk(root, func(name string, info fs.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != service {
			t.Errorf("%s is root's", name)
		}
		return err
	}))
}
