package blob

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"lockstep/test/needs"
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

// movedTo returns a store whose folder a, with the object a/1/x, has been moved into another folder and linked.
func movedTo(t *testing.T, cold string) *Folder {
	t.Helper()
	root := t.TempDir()
	must(t, Write(t.Context(), NewFolder(cold).Put, "1/x", []byte("x")))
	must(t, os.Symlink(cold, filepath.Join(root, "a")))
	return NewFolder(root)
}

// A hard link or a rename cannot cross file systems, and a folder is moved to get it onto another.
func TestAFileBehindALinkIsWrittenBehindIt(t *testing.T) {
	cold := t.TempDir()
	f := movedTo(t, cold)
	left := filepath.Join(cold, partialDir, "left by a crash")
	must(t, os.WriteFile(left, nil, 0o600))
	must(t, os.Chtimes(left, time.Time{}, time.Now().Add(-2*abandonedAfter)))
	must(t, os.WriteFile(filepath.Join(f.root, partialDir), nil, 0o600)) // so nothing can be written there
	must(t, Write(t.Context(), f.Replace, "a/1/x", []byte("erased")))
	must(t, Write(t.Context(), f.Put, "a/2/y", []byte("y")))
	must(t, os.WriteFile(filepath.Join(cold, partialDir, "under way"), nil, 0o600))
	if keys, err := f.List(t.Context(), "a", "", 9); err != nil || !slices.Equal(keys, []string{"a/1/x", "a/2/y"}) || isThere(left) {
		t.Errorf("listed %v, %v; the old partial file is there: %v", keys, err, isThere(left))
	}
}

func TestWhatIsBehindALinkThatLeadsNowhereIsNotMissing(t *testing.T) {
	cold := filepath.Join(t.TempDir(), "cold")
	f := movedTo(t, cold)
	must(t, os.Rename(cold, cold+".away"))
	_, get := f.Get(t.Context(), "a/1/x", 0, 1)
	_, atLink := f.List(t.Context(), "a", "", 9)
	_, below := f.List(t.Context(), "a/1", "", 9)
	for what, err := range map[string]error{
		"a read": get, "a listing": atLink, "a listing further down": below,
		"a delete": f.Delete(t.Context(), "a/1/x"), "a write": Write(t.Context(), f.Put, "a/1/y", nil),
	} {
		if err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s gave %v", what, err)
		}
	}
	if _, err := f.Get(t.Context(), "b/1/x", 0, 1); !errors.Is(err, ErrNotFound) {
		t.Errorf("beside the link, a read gave %v", err)
	}
}

func TestAFileThatFailsIsUnreadableAndNotMissing(t *testing.T) {
	root := t.TempDir()
	_, err := os.Stat("/proc/self/mem")
	needs.Require(t, "a file whose first byte gives EIO", err)
	must(t, os.Symlink("/proc/self/mem", filepath.Join(root, "x")))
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
	needs.Require(t, "root", os.Chown(root, service, service))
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

func TestWritesFollowAFolderThatIsMovedWhileTheStoreIsOpen(t *testing.T) {
	root, cold := t.TempDir(), t.TempDir()
	f := NewFolder(root)
	for _, key := range []string{"a/1/x", "a/1/y"} {
		must(t, Write(t.Context(), f.Put, key, nil))
	}
	must(t, os.CopyFS(cold, os.DirFS(filepath.Join(root, "a"))))
	must(t, errors.Join(os.RemoveAll(filepath.Join(root, "a")), os.Symlink(cold, filepath.Join(root, "a"))))
	must(t, Write(t.Context(), f.Put, "a/1/z", nil))
	if !isThere(filepath.Join(cold, partialDir)) {
		t.Error("the file was not made behind the link")
	}
}
