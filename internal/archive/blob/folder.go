package blob

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"lockstep/internal/base/disk"
)

const (
	// partialDir holds files that are still being written. A file gets its real name by a hard
	// link, which, unlike a rename, fails if the name is taken. The root has one, and so may a linked folder.
	// The root's has 32 subfolders, or writers would spin on one folder's lock in the kernel.
	partialDir = ".partial"

	// abandonedAfter is how long a partial file may lie untouched. A writer that is only stalled
	// loses nothing by the sweep: its link fails, and it tries again.
	abandonedAfter = 10 * time.Minute
)

// Folder is a Store in a local or shared folder. Several processes may use it at once.
type Folder struct {
	root   string
	rooted *lru.Cache[string, struct{}] // folders whose own names are known to be synced
	mounts *lru.Cache[string, mounted]  // folders that have been written to
	owner  *owner                       // of what it makes; nil for this process's user
}

// NewFolder returns the store in root, which the first write creates.
func NewFolder(root string) *Folder {
	rooted, _ := lru.New[string, struct{}](1 << 15) // fails only for a size below 1
	mounts, _ := lru.New[string, mounted](1 << 15)
	return &Folder{root: filepath.Clean(root), rooted: rooted, mounts: mounts}
}

func (f *Folder) path(key string) (string, error) {
	return filepath.Join(f.root, filepath.FromSlash(key)), checkKey(key)
}

func (f *Folder) open(key string) (*os.File, error) {
	name, err := f.path(key)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(name)
	if err == nil {
		return file, nil
	} else if err = f.unlessMissing(key, err); err != nil {
		return nil, unreadable(err)
	}
	return nil, fmt.Errorf("%s: %w", key, ErrNotFound)
}

// Get implements Reader.
func (f *Folder) Get(_ context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	file, err := f.open(key)
	if err != nil {
		return nil, err
	}
	return section{io.NewSectionReader(file, offset, length), file}, nil
}

func (f *Folder) readWhole(_ context.Context, key string, offset, length int64) ([]byte, error) {
	file, err := f.open(key)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, unreadable(err)
	}
	b := make([]byte, max(0, min(length, info.Size()-offset)))
	_, err = file.ReadAt(b, offset)
	return b, unreadable(err)
}

// List implements Reader. It opens only the folders on the way to the keys that it returns, and follows
// links as Get does.
func (f *Folder) List(_ context.Context, dir, after string, limit int) ([]string, error) {
	if err := checkKey(dir); err != nil {
		return nil, err
	}
	return f.walk(nil, dir, after, min(limit, MaxList))
}

func (f *Folder) walk(keys []string, dir, after string, limit int) ([]string, error) {
	entries, err := readDir(filepath.Join(f.root, filepath.FromSlash(dir)))
	if err := f.unlessMissing(dir, err); err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == partialDir })
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = dir + "/" + entry.Name()
		isDir := entry.IsDir()
		if entry.Type() == fs.ModeSymlink {
			target, err := os.Stat(filepath.Join(f.root, filepath.FromSlash(names[i])))
			isDir = err != nil || target.IsDir() // one that leads nowhere fails, if the walk gets to it
		}
		if isDir {
			names[i] += "/"
		}
	}
	slices.Sort(names)
	for _, name := range names {
		sub, isDir := strings.CutSuffix(name, "/")
		switch {
		case len(keys) >= limit:
			return keys, nil
		case !isDir && name > after:
			keys = append(keys, name)
		case isDir && (name > after || strings.HasPrefix(after, name)):
			if keys, err = f.walk(keys, sub, after, limit); err != nil {
				return nil, err
			}
		}
	}
	return keys, nil
}

// readDir is os.ReadDir without its sorting.
func readDir(name string) ([]fs.DirEntry, error) {
	dir, err := disk.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = dir.Close() }()
	return dir.ReadDir(-1)
}

// Put implements Store.
func (f *Folder) Put(ctx context.Context, key string, size int64, body io.Reader) error {
	return f.write(ctx, key, size, body, os.Link)
}

// Replace implements Store.
func (f *Folder) Replace(ctx context.Context, key string, size int64, body io.Reader) error {
	return f.write(ctx, key, size, body, os.Rename)
}

func (f *Folder) write(ctx context.Context, key string, size int64, body io.Reader, publish func(from, to string) error) error {
	name, err := f.path(key)
	if err != nil {
		return err
	}
	mount, err := f.mountToWrite(key, filepath.Dir(name))
	if err != nil {
		return err
	}
	random := rand.Text()
	partial := filepath.Join(mount, partialDir, random[:1], random)
	if mount != f.root { // Sweep does not look behind links, so there each write sweeps the one folder that all use
		partial = filepath.Join(mount, partialDir, random)
		_, _ = sweep(filepath.Dir(partial))
	}
	var file *os.File
	if err := f.inFolder(partial, func() (err error) {
		file, err = disk.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
		return err
	}); err != nil {
		return err
	}
	defer func() { _ = syscall.Unlink(partial) }() // or else Sweep does
	if err := writeSynced(file, size, body, f.owner); err != nil {
		return err
	}
	err = f.inFolder(name, func() error { return publish(partial, name) })
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s: %w", key, ErrExists)
	} else if err != nil {
		f.mounts.Remove(filepath.Dir(name)) // the same folder may now be reached through another mount
		return err
	}
	return f.Settle(ctx, key)
}

// inFolder calls create. If the folder that name lies in was missing, it makes that and calls create again.
func (f *Folder) inFolder(name string, create func() error) error {
	if err := create(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	dir := filepath.Dir(name)
	f.rooted.Remove(dir)
	if err := f.owner.makeDirs(dir); err != nil {
		return err
	}
	return create()
}

// Settle implements Store. A file is synced before it is named, so only names are left to sync:
// its own, and those of the folders above it. The root's lies outside the archive, in a folder that
// may be closed or read-only; then somebody else made the root.
func (f *Folder) Settle(_ context.Context, key string) error {
	name, err := f.path(key)
	if err != nil {
		return err
	}
	dir := filepath.Dir(name)
	if err := disk.SyncDir(dir); err != nil || f.rooted.Contains(dir) {
		return err
	}
	for above := dir; above != filepath.Dir(f.root); {
		above = filepath.Dir(above)
		err := disk.SyncDir(above)
		closed := errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL)
		if err != nil && (!closed || above != filepath.Dir(f.root)) {
			return err
		}
	}
	f.rooted.Add(dir, struct{}{})
	return nil
}

// Delete implements Store. It also removes the folders that it empties, but never a link to one.
func (f *Folder) Delete(_ context.Context, key string) error {
	name, err := f.path(key)
	if err != nil {
		return err
	}
	if err := f.unlessMissing(key, os.Remove(name)); err != nil {
		return err
	}
	for dir := path.Dir(key); dir != "."; dir = path.Dir(dir) {
		if syscall.Rmdir(filepath.Join(f.root, filepath.FromSlash(dir))) != nil {
			break
		}
	}
	return nil
}

// Sweep implements Store.
func (f *Folder) Sweep(context.Context) error {
	subfolders, err := sweep(filepath.Join(f.root, partialDir))
	for _, dir := range subfolders {
		_, failed := sweep(dir)
		err = errors.Join(err, failed)
	}
	return err
}

// sweep removes the abandoned files of one folder, and returns the folders within it.
func sweep(dir string) (subfolders []string, err error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		name := filepath.Join(dir, entry.Name())
		if entry.IsDir() {
			subfolders = append(subfolders, name)
		} else if info, gone := entry.Info(); gone == nil && time.Since(info.ModTime()) > abandonedAfter {
			err = errors.Join(err, os.RemoveAll(name))
		}
	}
	return subfolders, err
}
