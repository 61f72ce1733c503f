//go:build !linux

package disk

// HasWriter reports false, since only Linux tells of writers.
func HasWriter(string) bool { return false }
