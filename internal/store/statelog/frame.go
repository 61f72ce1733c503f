package statelog

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"lockstep/internal/disk"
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

// readFrames returns the payloads of a file's frames up to the first bad one, and whether a good
// frame lies beyond that. Only one write is ever in flight, so a power cut cannot cause that.
func readFrames(name string, file []byte) (payloads [][]byte, hole bool, err error) {
	skipped := false
	for offset := int64(0); offset+headerSize <= int64(len(file)); {
		frame := file[offset:]
		length := binary.LittleEndian.Uint64(frame[16:])
		if string(frame[8:12]) != magic || length > uint64(len(frame)-headerSize) ||
			binary.LittleEndian.Uint64(frame) != checksum(name, offset, frame[8:headerSize+length]) {
			skipped = true
			offset += disk.Block
			continue
		}
		if v := binary.LittleEndian.Uint32(frame[12:]); v != version {
			return nil, false, fmt.Errorf("%s has format version %d, and this release reads only %d", name, v, version)
		}
		if skipped {
			return payloads, true, nil
		}
		end := headerSize + int64(length)
		payloads = append(payloads, frame[headerSize:end:end])
		offset += disk.RoundUp(end)
	}
	return payloads, false, nil
}
