package statelog

import (
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"lockstep/internal/base/codec"
)

// Excerpt names some bytes among a ledger's records, which a store need not keep in memory once that file is in place.
type Excerpt struct {
	Ledger, Size uint32
	Offset       int64
	Checksum     uint64
}

// ExcerptOf returns that of some bytes which are to lie at an offset of a ledger's records.
func ExcerptOf(ledger uint32, offset int64, b []byte) Excerpt {
	return Excerpt{Ledger: ledger, Offset: offset, Size: uint32(len(b)), Checksum: xxh3.Hash(b)}
}

// Code writes or reads an Excerpt.
func (e *Excerpt) Code(c *codec.Coder) {
	codec.Uint(c, &e.Ledger)
	codec.Int(c, &e.Offset)
	codec.Uint(c, &e.Size)
	codec.Fixed(c, &e.Checksum)
}

// In returns the excerpt from a ledger's records, or nil if they do not have it.
func (e Excerpt) In(records []byte) []byte {
	if e.Offset < 0 || e.Offset > int64(len(records))-int64(e.Size) {
		return nil
	}
	if b := records[e.Offset:][:e.Size]; xxh3.Hash(b) == e.Checksum {
		return b
	}
	return nil
}

// Read returns an excerpt, and may be called beside a Write. If it fails it returns nil, and every later Write
// fails too: its store no longer knows all that it has said.
func (l *Log) Read(e Excerpt) []byte {
	name := fileName(ledgerKind, e.Ledger)
	b, err := l.readAt(name, headerSize+e.Offset, e.Size)
	if err == nil && xxh3.Hash(b) != e.Checksum {
		err = errors.New("it fails its checksum")
	}
	if err != nil {
		l.misread.Store(new(fmt.Errorf("%s cannot be read back: %w", name, err)))
		return nil
	}
	return b
}

func (l *Log) readAt(name string, offset int64, size uint32) ([]byte, error) {
	file, err := l.folder.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	b := make([]byte, size)
	if n, err := file.ReadAt(b, offset); n < len(b) {
		return nil, err
	}
	return b, nil
}
