package hugepages

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyRangesThatAreInUseAreJoined(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 8*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // a kernel that refuses has none
	mapped := uintptr(unsafe.Pointer(&memory[0]))
	skip := -mapped % hugePage
	for i, sixteenths := range []int{16, 15, 13, 0, 16} {
		clear(memory[int(skip)+i*hugePage:][:sixteenths*hugePage/16])
	}
	at := func(i uintptr) uintptr { return mapped + skip + i*hugePage }
	got := fullRanges(addresses{at(0), at(6)})
	if want := []addresses{{at(0), at(2)}, {at(4), at(5)}}; !slices.Equal(got, want) {
		t.Errorf("got %x; want %x", got, want)
	}
}

// This fails if the runtime comes to lay its heap out otherwise.
func TestTheHeapIsFoundAfterItHasGrown(t *testing.T) {
	start := heapAddress()
	grown := bytes.Repeat([]byte{1}, 80<<20) // more than one of the runtime's arenas
	last := uintptr(unsafe.Pointer(&grown[len(grown)-hugePage]))
	if found := fullRanges(heapFrom(start)); !slices.ContainsFunc(found, func(r addresses) bool { return r.from <= last && last < r.to }) {
		t.Errorf("from %x it finds %x, which lacks %x", start, found, last)
	}
	runtime.KeepAlive(grown)
}
