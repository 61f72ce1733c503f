package hugepages

import (
	"bytes"
	"encoding/binary"
	"os"
	"runtime/metrics"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// The kernel's pagemap has an entry for each page.
const entrySize, residentBit = 8, 1 << 63

var onHeap *byte

// heapAddress returns one near the start of a young heap, which grows upward from there.
func heapAddress() uintptr {
	onHeap = new(byte)
	return uintptr(unsafe.Pointer(onHeap)) &^ (hugePage - 1)
}

// heapFrom returns addresses that cover the heap, which is no larger than all that the runtime has mapped.
func heapFrom(start uintptr) addresses {
	mapped := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	metrics.Read(mapped)
	return addresses{start, start + uintptr(mapped[0].Value.Uint64())}
}

// joinFrom makes huge pages of the heap's full ranges, unless the host forbids them.
// A kernel before 6.1 declines, as does any that has none to spare.
func joinFrom(address uintptr) {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if err != nil || bytes.Contains(setting, []byte("[never]")) {
		return
	}
	for _, r := range fullRanges(heapFrom(address)) {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.from, r.to-r.from, unix.MADV_COLLAPSE)
	}
}

type addresses struct{ from, to uintptr }

// fullRanges returns the runs of huge pages of which at least seven eighths are resident.
// It does not ask mincore, for which systemd's filter for services kills the process.
func fullRanges(within addresses) (all []addresses) {
	pagemap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return nil
	}
	defer pagemap.Close()
	pageSize := uintptr(os.Getpagesize())
	entries := make([]byte, hugePage/pageSize*entrySize)
	for from := within.from; from < within.to; from += hugePage {
		_, err := pagemap.ReadAt(entries, int64(from/pageSize*entrySize))
		switch last := len(all) - 1; {
		case err != nil:
			return all
		case !isFull(entries):
		case last >= 0 && all[last].to == from:
			all[last].to += hugePage
		default:
			all = append(all, addresses{from, from + hugePage})
		}
	}
	return all
}

func isFull(entries []byte) bool {
	absent := 0
	for entry := range slices.Chunk(entries, entrySize) {
		if binary.NativeEndian.Uint64(entry)&residentBit == 0 {
			absent++
		}
	}
	return absent <= len(entries)/entrySize/8
}
