package hugepages

import (
	"bytes"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

var onHeap *byte

// heapAddress returns one near the start of a young heap, which grows upward from there.
func heapAddress() uintptr {
	onHeap = new(byte)
	return uintptr(unsafe.Pointer(onHeap)) &^ (hugePage - 1)
}

// joinFrom makes huge pages of the full ranges from an address to the end of what is mapped there, unless the host forbids them.
// A kernel before 6.1 declines, as does any that has none to spare.
func joinFrom(address uintptr) {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if err != nil || bytes.Contains(setting, []byte("[never]")) {
		return
	}
	for _, r := range fullRanges(address) {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.from, r.to-r.from, unix.MADV_COLLAPSE)
	}
}

type addresses struct{ from, to uintptr }

// fullRanges returns the runs of huge pages of which at least seven eighths are resident.
func fullRanges(from uintptr) (all []addresses) {
	resident := make([]byte, hugePage/os.Getpagesize())
	for ; ; from += hugePage {
		_, _, unmapped := unix.Syscall(unix.SYS_MINCORE, from, hugePage, uintptr(unsafe.Pointer(&resident[0])))
		switch last := len(all) - 1; {
		case unmapped != 0:
			return all
		case bytes.Count(resident, []byte{0}) > len(resident)/8:
		case last >= 0 && all[last].to == from:
			all[last].to += hugePage
		default:
			all = append(all, addresses{from, from + hugePage})
		}
	}
}
