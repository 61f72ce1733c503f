package statelog

import (
	"encoding/binary"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"lockstep/internal/base/disk"
)

const (
	version    = 1
	magic      = "LSTL"
	headerSize = 24

	votesKind  = "votes-"
	ledgerKind = "ledger-"
	unfinished = "unfinished" // a file's name until it is whole
)

func fileName(kind string, number uint32) string { return fmt.Sprintf("%s%010d", kind, number) }

func fileNumber(kind, name string) (uint32, bool) {
	n, err := strconv.ParseUint(strings.TrimPrefix(name, kind), 10, 32)
	return uint32(n), err == nil && fileName(kind, uint32(n)) == name
}

// checksum binds a frame to its place, so that a block that lands elsewhere is not believed.
func checksum(name string, offset int64, checked []byte) uint64 {
	return xxh3.HashSeed(checked, xxh3.HashString(name)+uint64(offset))
}

// appendFrame appends the frame that holds payload at that offset of the named file.
func appendFrame(b []byte, name string, offset int64, payload []byte) []byte {
	start := len(b)
	b = binary.LittleEndian.AppendUint64(b, 0)
	b = append(b, magic...)
	b = binary.LittleEndian.AppendUint32(b, version)
	b = binary.LittleEndian.AppendUint64(b, uint64(len(payload)))
	b = append(b, payload...)
	binary.LittleEndian.PutUint64(b[start:], checksum(name, offset, b[start+8:]))
	return b
}

// frame is one that has passed its checksum.
type frame struct {
	offset  int64
	version uint32
	payload []byte
}

// goodFrames yields a file's frames, passing over the blocks that start none.
func goodFrames(name string, file []byte) iter.Seq[frame] {
	return func(yield func(frame) bool) {
		for offset := int64(0); offset+headerSize <= int64(len(file)); {
			rest := file[offset:]
			length := binary.LittleEndian.Uint64(rest[16:])
			fits := string(rest[8:12]) == magic && length <= uint64(len(rest)-headerSize)
			if !fits || binary.LittleEndian.Uint64(rest) != checksum(name, offset, rest[8:headerSize+length]) {
				offset += disk.Block
				continue
			}
			end := headerSize + int64(length)
			if !yield(frame{offset, binary.LittleEndian.Uint32(rest[12:]), rest[headerSize:end:end]}) {
				return
			}
			offset += disk.RoundUp(end)
		}
	}
}

// readFrames returns the payloads of a file's frames up to the first bad one, and whether a good
// frame lies beyond that. Only one write is ever in flight, so a power cut cannot cause that.
func readFrames(name string, file []byte) (payloads [][]byte, hole bool, err error) {
	var next int64
	for f := range goodFrames(name, file) {
		if f.version != version {
			return nil, false, fmt.Errorf("%s has format version %d, and this release reads only %d", name, f.version, version)
		}
		if f.offset != next {
			return payloads, true, nil
		}
		payloads = append(payloads, f.payload)
		next += disk.RoundUp(headerSize + int64(len(f.payload)))
	}
	return payloads, false, nil
}
