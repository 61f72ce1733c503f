//go:build !linux

package disk

import "os"

// SyncData makes a file's bytes durable.
func SyncData(f *os.File) error { return f.Sync() }

// Allocate does nothing: outside Linux, files are allocated as they are written.
func Allocate(*os.File, int64) error { return nil }

// BypassCache is advice that only Linux takes.
func BypassCache(*os.File) {}

// NoReadAhead is advice that only Linux takes.
func NoReadAhead(*os.File) {}

// ReadUncached is a plain ReadAt outside Linux.
func ReadUncached(f *os.File, p []byte, offset int64) (int, error) { return f.ReadAt(p, offset) }

func preferHugePages([]byte) {}

// Populate is advice that only Linux takes.
func Populate([]byte) {}
