package local

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// Folder is where `lockstep up` keeps one cluster. One process at a time has it open.
//
//	cluster.yaml  the generated cluster file, or a link to the user's
//	cluster.json  there while the cluster runs, once it has published
//	last-plan     a digest of the file's plan at the last start; empty if the file changed during that run
//	logs/         a file for each node
type Folder struct {
	Dir  string
	lock *os.File
}

// FileIn returns the cluster file of the Folder at dir. It follows a link, since relative paths in
// the user's file start from where that lies.
func FileIn(dir string) string {
	path := filepath.Join(dir, "cluster.yaml")
	if target, err := os.Readlink(path); err == nil && filepath.IsAbs(target) {
		return target
	}
	return path
}

// OpenFolder makes the folder if need be, and takes it over from any earlier run.
func OpenFolder(dir string) (*Folder, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("a cluster is already running in %s: %w", dir, err), lock.Close())
	}
	f := &Folder{dir, lock}
	if err := f.removeDescription(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return f, nil
}

// DescriptionFile returns the path of cluster.json.
func (f *Folder) DescriptionFile() string { return filepath.Join(f.Dir, "cluster.json") }

// LastPlanFile returns the path of last-plan.
func (f *Folder) LastPlanFile() string { return filepath.Join(f.Dir, "last-plan") }

func (f *Folder) removeDescription() error {
	if err := os.Remove(f.DescriptionFile()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Close removes cluster.json, whose process ids now mean nothing, and lets the next run in.
func (f *Folder) Close() error { return errors.Join(f.removeDescription(), f.lock.Close()) }

// Linked reports whether the folder's cluster file is the user's own, kept elsewhere.
func (f *Folder) Linked() bool { return filepath.Dir(FileIn(f.Dir)) != f.Dir }

// Use makes the user's file, at an absolute path, this folder's cluster file.
func (f *Folder) Use(file string) error {
	own := filepath.Join(f.Dir, "cluster.yaml")
	info, err := os.Lstat(own)
	if err != nil || info.Mode()&fs.ModeSymlink != 0 {
		if file == own {
			return err
		}
		return renameio.Symlink(file, own)
	}
	if theirs, err := os.Stat(file); err != nil || os.SameFile(info, theirs) {
		return err
	}
	return fmt.Errorf("%s holds another cluster; give a different --dir", f.Dir)
}

// PortOf returns the Plan.Port from which a cluster was generated.
func PortOf(c *config.Cluster) int {
	_, text, _ := net.SplitHostPort(c.Regions[0].Packagers[0].Viewers)
	port, _ := strconv.Atoi(text) // Parse has checked it
	return port - 1
}

// MovePorts rewrites a generated cluster's file as if Plan.Port had been port.
func (f *Folder) MovePorts(c *config.Cluster, port int) (*config.Cluster, error) {
	shiftPorts(c, port-PortOf(c))
	return Save(FileIn(f.Dir), c)
}

// Rebase rewrites a generated cluster's file if the folder has been renamed or copied since. Its paths
// would otherwise lead to the old place, and the cluster would start again there or run on the original.
func (f *Folder) Rebase(c *config.Cluster) (*config.Cluster, error) {
	was := filepath.Dir(c.Credentials)
	_, err := os.Stat(pki.TrustFile(filepath.Join(f.Dir, filepath.Base(c.Credentials))))
	if ownsCredentials := err == nil; f.Linked() || was == f.Dir || !ownsCredentials {
		return c, nil
	}
	paths := []*string{&c.Credentials}
	for _, site := range c.Sites {
		for i := range site.Stores {
			paths = append(paths, &site.Stores[i].Data)
		}
	}
	for i := range c.Regions {
		region := &c.Regions[i]
		paths = append(paths, &region.Archive.Dir)
		for j := range region.Packagers {
			p := &region.Packagers[j]
			paths = append(paths, &p.Data, &p.ViewerCert, &p.ViewerKey)
		}
	}
	for _, path := range paths {
		if inside, err := filepath.Rel(was, *path); err == nil && filepath.IsLocal(inside) {
			*path = filepath.Join(f.Dir, inside)
		}
	}
	return Save(FileIn(f.Dir), c)
}
