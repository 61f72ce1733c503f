//go:build !linux

package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// SyncData makes a file's bytes durable.
func SyncData(f *os.File) error { return f.Sync() }

// Allocate does nothing: outside Linux, files are allocated as they are written.
func Allocate(*os.File, int64) error { return nil }

func blockUnit(fs *unix.Statfs_t) uint64 { return uint64(fs.Bsize) }

// BypassCache is advice that only Linux takes.
func BypassCache(*os.File) {}

func setDirect(*os.File, bool) bool { return false }

func noReadAhead(*os.File)           {}
func uncache(_ *os.File, _, _ int64) {}
func preferHugePages([]byte)         {}

// Populate is advice that only Linux takes.
func Populate([]byte) {}
