package blob

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// owner is the user and group that a Folder gives its files and folders to. A nil one leaves them as made.
type owner struct{ user, group int }

// NewFolderLike returns the store in root for a visitor, such as an operator's tool. What it writes belongs
// to the owner of the key or folder like, so that the archive's usual writers can read and delete it. Only
// root can do that for another user.
func NewFolderLike(root, like string) (*Folder, error) {
	f := NewFolder(root)
	info, err := os.Stat(filepath.Join(f.root, filepath.FromSlash(like)))
	if errors.Is(err, fs.ErrNotExist) {
		info, err = os.Stat(f.root)
	}
	if err != nil {
		return nil, err
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok && int(stat.Uid) != os.Geteuid() {
		f.owner = &owner{int(stat.Uid), int(stat.Gid)}
	}
	return f, nil
}

func (o *owner) give(name string) error {
	if o == nil {
		return nil
	}
	if err := os.Lchown(name, o.user, o.group); err != nil {
		return errors.Join(fmt.Errorf("the archive belongs to user %d, so run this as that user: %w", o.user, err), os.Remove(name))
	}
	return nil
}

// makeDirs is os.MkdirAll.
func (o *owner) makeDirs(dir string) error {
	err := os.Mkdir(dir, 0o750)
	if parent := filepath.Dir(dir); errors.Is(err, fs.ErrNotExist) && parent != dir {
		if err = o.makeDirs(parent); err == nil {
			err = os.Mkdir(dir, 0o750)
		}
	}
	switch {
	case errors.Is(err, fs.ErrExist):
		return nil
	case err != nil:
		return err
	}
	return o.give(dir)
}
