package blob

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// A subfolder may be moved, with a link left in its place. What lies behind the link may be on
// another file system, and that one may be away.

// mountOf returns the last link to a folder on the way to key, or the root if there is none. It fails if a link
// leads nowhere, since nothing is known of what is behind it. That error never counts as a missing file.
func (f *Folder) mountOf(key string) (string, error) {
	mount, name := f.root, f.root
	for part := range strings.SplitSeq(key, "/") {
		name = filepath.Join(name, part)
		info, err := os.Lstat(name)
		if err != nil {
			break // whoever uses the path meets that error
		}
		if info.Mode().Type() != fs.ModeSymlink {
			continue
		}
		if info, err = os.Stat(name); err != nil {
			return "", fmt.Errorf("the link %s cannot be followed (%s); bring its target back, or remove it", name, err.Error())
		} else if info.IsDir() {
			mount = name
		}
	}
	return mount, nil
}

// mounted is the mount that a folder was found to lie on.
type mounted struct {
	folder fs.FileInfo
	mount  string
}

// mountToWrite is mountOf for a key in the folder dir. It follows the path step by step only if that leads to
// another folder than it last did, as it does once anything on the way has been moved to another file system.
func (f *Folder) mountToWrite(key, dir string) (string, error) {
	folder, missing := os.Stat(dir)
	if last, known := f.mounts.Get(dir); known && missing == nil && os.SameFile(last.folder, folder) {
		return last.mount, nil
	}
	mount, err := f.mountOf(key)
	if err == nil && missing == nil {
		f.mounts.Add(dir, mounted{folder, mount})
	}
	return mount, err
}

// unlessMissing returns nil for the error of a key that is known not to exist, and any other as it is.
func (f *Folder) unlessMissing(key string, err error) error {
	if os.IsNotExist(err) {
		_, err = f.mountOf(key)
	}
	return err
}
