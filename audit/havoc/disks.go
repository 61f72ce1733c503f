package havoc

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// These episodes need Features.Disks.
var diskEpisodes = []string{"power-site", "power-all", "disk-full", "disks-full", "disk-dead", "disk-slow", "disk-syncs", "disk-reads"}

// disk is the folder on which an ext4 image is mounted. The image lies beside it.
type disk string

func (d disk) image() string  { return string(d) + ".img" }
func (d disk) mount() error   { return run("mount", "-o", "loop", d.image(), string(d)) }
func (d disk) unmount() error { return run("umount", string(d)) }
func (d disk) sync() error    { return run("sync", "--file-system", string(d)) }
func (d disk) remove() error  { return errors.Join(d.unmount(), os.Remove(d.image())) }

// addDisks gives a disk to each store and packager, and to each archive that has only one packager.
func (c *Cluster) addDisks(file object) (err error) {
	for _, place := range slices.Concat(objects(file, "sites"), objects(file, "regions")) {
		packagers := objects(place, "packagers")
		for _, node := range slices.Concat(objects(place, "stores"), packagers) {
			name := node["name"].(string)
			dir := filepath.Join(c.Dir, "disks", name)
			node["data"], err = filepath.Join(dir, "data"), errors.Join(err, c.addDisk(name, disk(dir)))
			delete(node, "max_disk")
			if len(packagers) == 1 {
				err = errors.Join(err, c.addDisk(name, disk(filepath.Join(c.Dir, "archive", place["name"].(string)))))
			}
		}
	}
	return err
}

func (c *Cluster) addDisk(node string, d disk) error {
	if err := os.MkdirAll(string(d), 0o750); err != nil {
		return err
	}
	if err := run("mkfs.ext4", "-q", "-m", "0", d.image(), "2G"); err != nil {
		return err
	}
	if err := d.mount(); err != nil {
		return err
	}
	c.disks[node] = append(c.disks[node], d)
	return os.Remove(filepath.Join(string(d), "lost+found")) // or `lockstep up` would take the cluster for an old one
}

// unplug loses every write that has not been synced, and makes all reads and writes fail until the next mount.
func (d disk) unplug() error {
	const shutdown, withoutFlush, loopDevices = 0x8004587d, 2, 7 // EXT4_IOC_SHUTDOWN; EXT4_GOING_FLAGS_NOLOGFLUSH
	dir, err := os.Open(string(d))
	if err != nil {
		return err
	}
	defer dir.Close()
	// If the image were not mounted, this would stop the machine's own file system.
	var own, parent unix.Stat_t
	err = errors.Join(unix.Fstat(int(dir.Fd()), &own), unix.Stat(d.image(), &parent))
	if err != nil || own.Dev == parent.Dev || unix.Major(own.Dev) != loopDevices {
		return errors.Join(fmt.Errorf("%s is not a mounted image", d), err)
	}
	return unix.IoctlSetPointerInt(int(dir.Fd()), shutdown, withoutFlush)
}

// renew copies the image to a new file. Another mount namespace may still hold the old one, and mounting that again
// would then give the same dead file system.
func (d disk) renew() error {
	next := d.image() + ".next"
	return errors.Join(run("cp", "--sparse=always", d.image(), next), os.Rename(next, d.image()))
}

func (s *stage) eachDisk(p *process, steps ...func(disk) error) error {
	for _, step := range steps {
		for _, d := range s.disks[p.Name] {
			if err := step(d); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *stage) powerLoss(length time.Duration) fault {
	return func(p *process) error {
		return s.down(record.PowerLoss, p, length, func() error { return s.eachDisk(p, disk.unplug, disk.unmount, disk.renew, disk.mount) })
	}
}

// deadDisk unplugs a running node's disk, and later restarts its machine.
func (s *stage) deadDisk(length time.Duration) fault {
	return func(p *process) error {
		from := time.Now()
		err := s.eachDisk(p, disk.unplug)
		wait(s.ctx, length)
		s.note(record.Unreadable, p, from)
		return errors.Join(err, s.powerLoss(0)(p))
	}
}

// fullDisk has another program take every block that is free, or becomes so.
func (s *stage) fullDisk(length time.Duration) fault {
	return func(p *process) error {
		defer s.note(record.BadDisk, p, time.Now())
		hog, err := os.Create(filepath.Join(string(s.disks[p.Name][0]), "hog"))
		if err != nil {
			return err
		}
		var size int64
		for end := time.Now().Add(length); time.Now().Before(end) && wait(s.ctx, 50*time.Millisecond); {
			for step := int64(1 << 30); step >= 4096; step /= 2 {
				if unix.Fallocate(int(hog.Fd()), 0, size, step) == nil {
					size += step
				}
			}
		}
		return errors.Join(hog.Close(), os.Remove(hog.Name()), s.revive(p))
	}
}

// revive starts a store that has stopped because its disk failed, as its supervisor would.
func (s *stage) revive(p *process) error {
	if running(p.PID) {
		return nil
	}
	return s.kill(0)(p)
}

var (
	slowSyncs    = inject(record.BadDisk, "fsync,fdatasync", "delay_exit=1500ms")
	failingSyncs = inject(record.BadDisk, "fsync,fdatasync", "error=EIO:when=3+3")
	failingReads = inject(record.Unreadable, "pread64", "error=EIO")
)

// inject has strace change what some system calls do.
func inject(kind, calls, effect string) func(*stage, time.Duration) fault {
	return func(s *stage, length time.Duration) fault {
		return func(p *process) error {
			defer s.note(kind, p, time.Now())
			var said strings.Builder
			strace := exec.Command("strace", "-f", "-o", os.DevNull, "-e", "trace="+calls, "-e", "inject="+calls+":"+effect, "-p", strconv.Itoa(p.PID))
			strace.Stderr = &said
			if err := strace.Start(); err != nil {
				return err
			}
			wait(s.ctx, length)
			_ = strace.Process.Signal(os.Interrupt) // it ends by itself if the store does
			_ = strace.Wait()
			if !strings.Contains(said.String(), "attached") {
				return fmt.Errorf("strace did not attach: %s", &said)
			}
			wait(s.ctx, time.Second) // for a store that is on its way out
			return s.revive(p)
		}
	}
}

// oneBadDisk needs the other two sites to cover for each other meanwhile, and then needs the store itself.
func oneBadDisk(spoil func(*stage, time.Duration) fault) func(s *stage, a, b, c string) {
	return func(s *stage, a, b, c string) {
		length := s.between(8, 14)
		s.after(0, spoil(s, length), s.at(a, layout.Store)...)
		s.dropOn(s.targets(), "", s.between(1, 6), blip, b)
		s.dropOn(s.targets(), "", length+s.between(7, 8), blip, b, c)
	}
}

// twoFullDisks may pause publishing. The encoders keep what is refused, so nothing may be lost.
func twoFullDisks(s *stage, a, b, _ string) {
	s.after(0, s.fullDisk(s.between(20, 30)), slices.Concat(s.at(a, layout.Store), s.at(b, layout.Store))...)
}

// powerSite cuts a store's power just after a slot's end, when it has confirmed the only copy, or is about to.
func powerSite(s *stage, a, b, c string) {
	for round := range int64(3) {
		s.dropOn(s.someChannels(s.random, len(s.Cluster.Channels)), "", s.inSlot(4*round, 0.3, 0.9), blip/2, b, c)
		s.after(s.inSlot(4*round, 1.02, 1.2), s.powerLoss(0), s.at(a, layout.Store)...)
	}
}

// powerAll cuts the power of every store and packager just as a slot is listed.
func powerAll(s *stage, _, _, _ string) {
	moment := s.inSlot(1, 0.08, 0.25)
	for _, p := range s.processes {
		if len(s.disks[p.Name]) > 0 {
			s.after(moment, s.powerLoss(s.between(1, 4)), p)
		}
	}
}
