//go:build !linux

package hugepages

func heapAddress() uintptr { return 0 }
func joinFrom(uintptr)     {}
