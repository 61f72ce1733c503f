package picture

import (
	"bytes"
	"encoding/binary"
	"time"
)

// Setup is what sets one encoder's init segments apart from another's, or from its own before a restart.
type Setup struct {
	// Tuning changes what an init segment means. Video names it as its picture parameter set, so a
	// segment does not decode under an init segment of another tuning.
	Tuning uint8
	// Created changes only the dates in an init segment. It is in seconds since 1904.
	Created uint32
	// Chunk replaces the usual length of a chunk, unless it is 0.
	Chunk time.Duration
}

// With returns a coder that is set up so.
func (c *Coder) With(setup Setup) *Coder {
	tuned := *c
	if tuned.setup = setup; setup.Chunk > 0 {
		tuned.chunks = chunksOf(c.channel, setup.Chunk)
	}
	return &tuned
}

// date fills in the times of creation and change, which follow the version in each of three headers.
func (s Setup) date(init []byte) []byte {
	for _, header := range []string{"mvhd", "tkhd", "mdhd"} {
		dates := init[bytes.Index(init, []byte(header))+len(header)+4:]
		binary.BigEndian.PutUint32(dates, s.Created)
		binary.BigEndian.PutUint32(dates[4:], s.Created)
	}
	return init
}
