package statelog

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"lockstep/internal/base/disk"
)

const (
	// A frame of the first version stands alone. One of the second is followed by its echo.
	single, echoed   = 1, 2
	magic, echoMagic = "LSTL", "LSTE"
	headerSize       = 24

	votesKind  = "votes-"
	ledgerKind = "ledger-"
	unfinished = "unfinished" // a file's name until it is whole
)

func fileName(kind string, number uint32) string { return fmt.Sprintf("%s%010d", kind, number) }

func fileNumber(kind, name string) (uint32, bool) {
	n, err := strconv.ParseUint(strings.TrimPrefix(name, kind), 10, 32)
	return uint32(n), err == nil && fileName(kind, uint32(n)) == name
}

// seed binds a frame's checksum to its place, so that a block that lands elsewhere is not believed.
func seed(name string, offset int64) uint64 { return xxh3.HashString(name) + uint64(offset) }

func checksum(name string, offset int64, checked []byte) uint64 {
	return xxh3.HashSeed(checked, seed(name, offset))
}

// writeFrame writes a frame that stands alone at that offset of the named file, and returns the room that it takes.
// Its payload may be many megabytes, so the pieces are never joined.
func writeFrame(file disk.File, name string, offset int64, pieces [][]byte) (int64, error) {
	length := 0
	for _, piece := range pieces {
		length += len(piece)
	}
	header, sum := appendHeader(nil, magic, single, length), xxh3.NewSeed(seed(name, offset))
	_, _ = sum.Write(header[8:])
	for _, piece := range pieces {
		_, _ = sum.Write(piece)
	}
	binary.LittleEndian.PutUint64(header, sum.Sum64())
	w := bufio.NewWriterSize(io.NewOffsetWriter(file, offset), min(headerSize+length, growth))
	_, _ = w.Write(header) // Flush returns any error
	for _, piece := range pieces {
		_, _ = w.Write(piece)
	}
	return disk.RoundUp(int64(headerSize + length)), w.Flush()
}

// appendHeader leaves the checksum zero.
func appendHeader(b []byte, mark string, version uint32, length int) []byte {
	b = append(binary.LittleEndian.AppendUint64(b, 0), mark...)
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(b, version), uint64(length))
}

// appendTwice appends a frame and, from the next block, its echo. A bad last frame looks like a write that
// a power cut tore, and so could never be noticed. With an echo, one bad block loses nothing.
func appendTwice(b []byte, name string, offset int64, payload []byte) []byte {
	f := frame{offset: offset, version: echoed, payload: payload}
	b = append(f.append(b, name), make([]byte, f.size()-headerSize-int64(len(payload)))...)
	f.offset, f.isEcho = offset+f.size(), true
	return f.append(b, name)
}

// frame is one to write, or one that has passed its checksum.
type frame struct {
	offset  int64
	version uint32
	isEcho  bool
	payload []byte
}

func (f frame) size() int64 { return disk.RoundUp(headerSize + int64(len(f.payload))) }

// extent returns the part of the file that the frame's write took.
func (f frame) extent() (from, to int64) {
	switch {
	case f.isEcho:
		return f.offset - f.size(), f.offset + f.size()
	case f.version == echoed:
		return f.offset, f.offset + 2*f.size()
	}
	return f.offset, f.offset + f.size()
}

func (f frame) append(b []byte, name string) []byte {
	start, mark := len(b), magic
	if f.isEcho {
		mark = echoMagic
	}
	b = append(appendHeader(b, mark, f.version, len(f.payload)), f.payload...)
	binary.LittleEndian.PutUint64(b[start:], checksum(name, f.offset, b[start+8:]))
	return b
}

// goodFrames yields a file's frames, passing over the blocks that start none.
func goodFrames(name string, file []byte) iter.Seq[frame] {
	return func(yield func(frame) bool) {
		for offset := int64(0); offset+headerSize <= int64(len(file)); {
			rest := file[offset:]
			length := binary.LittleEndian.Uint64(rest[16:])
			isEcho := string(rest[8:12]) == echoMagic
			fits := (isEcho || string(rest[8:12]) == magic) && length <= uint64(len(rest)-headerSize)
			if !fits || binary.LittleEndian.Uint64(rest) != checksum(name, offset, rest[8:headerSize+length]) {
				offset += disk.Block
				continue
			}
			end := headerSize + int64(length)
			if !yield(frame{offset, binary.LittleEndian.Uint32(rest[12:]), isEcho, rest[headerSize:end:end]}) {
				return
			}
			offset += disk.RoundUp(end)
		}
	}
}

// readFrames returns the payloads of a file's writes up to the first that is lost, and whether a good
// frame lies beyond that. Only one write is ever in flight, so a power cut cannot cause that.
func readFrames(name string, file []byte) (payloads [][]byte, hole bool, err error) {
	var next int64
	for f := range goodFrames(name, file) {
		if f.version != single && f.version != echoed {
			return nil, false, fmt.Errorf("%s has format version %d, and this release reads only up to %d", name, f.version, echoed)
		}
		switch from, to := f.extent(); {
		case from == next:
			payloads, next = append(payloads, f.payload), to
		case from > next:
			return payloads, true, nil
		}
	}
	return payloads, false, nil
}
