// Package deflated makes one gzip file from pieces that were compressed apart, so that a piece can serve many files.
//
// The file has a single member, since browsers read no more. Each piece is whole DEFLATE blocks that end on a byte and refer to no other piece.
package deflated

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/klauspost/compress/flate"

	"lockstep/internal/base/spare"
)

// Piece is some compressed text. It never changes.
type Piece struct {
	coded []byte
	size  int
	// A CRC is linear. So that of a file is what it would be with zeros in the piece's place, xor this.
	crc uint32
}

var compressors = spare.New(func() *flate.Writer {
	w, _ := flate.NewWriter(nil, flate.DefaultCompression) // fails only for a bad level
	return w
})

// New compresses a text.
func New(text []byte) *Piece {
	var out bytes.Buffer
	w := compressors.Get()
	defer compressors.Put(w)
	w.Reset(&out)
	_, _ = w.Write(text) // a bytes.Buffer cannot fail
	_ = w.Flush()
	return &Piece{bytes.Clone(out.Bytes()), len(text), crc32.ChecksumIEEE(text) ^ afterZeros(0, len(text))}
}

// Bytes returns how much memory the piece's text takes.
func (p *Piece) Bytes() int64 { return int64(cap(p.coded)) }

var zeros [16 << 10]byte

func afterZeros(crc uint32, count int) uint32 {
	for ; count > 0; count -= len(zeros) {
		crc = crc32.Update(crc, crc32.IEEETable, zeros[:min(count, len(zeros))])
	}
	return crc
}

const (
	header    = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff" // RFC 1952, with no name and no time
	lastBlock = "\x01\x00\x00\xff\xff"                     // stored, and empty
)

// Gzip returns the file that has the pieces' texts in turn.
func Gzip(pieces []*Piece) []byte {
	length := len(header) + len(lastBlock) + 8
	for _, p := range pieces {
		length += len(p.coded)
	}
	file := append(make([]byte, 0, length), header...)
	var crc, size uint32
	for _, p := range pieces {
		file, crc, size = append(file, p.coded...), afterZeros(crc, p.size)^p.crc, size+uint32(p.size)
	}
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(append(file, lastBlock...), crc), size)
}
