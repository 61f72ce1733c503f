// Package stripe spreads the body of one HTTP answer over several connections, while the link loses packets.
//
// Most congestion controls take a lost packet for a full link. At 1% loss and 60 ms, one connection then carries
// 2.4 Mbit/s however wide the link is, and a single track needs three times that. The sender learns from its kernel what
// one connection carries, and invites the receiver to open as many more, or stripes, as the bytes need.
// On a link that loses nothing, no answer is striped. journal/lossy-links.md has the measurements.
//
// The first connection and each stripe carry frames:
//
//	kind (1) | number (8) | size (2) | that many bytes, if it is a chunk
package stripe

import (
	"encoding/binary"
	"fmt"
	"io"

	"lockstep/internal/base/buffers"
)

const (
	// Path is where a receiver opens a stripe. The query is the stream's number.
	Path = "/stripe"
	// header says in a request that its sender can read a striped answer, and in an answer that it is one.
	header = "Lockstep-Stripes"

	headSize = 11
	// maxChunk is about what a connection sends in one round trip at 1% loss. All later bytes wait for the slowest chunk.
	maxChunk = 16<<10 - headSize
	// maxConnections is the most that one stream has.
	maxConnections = 256
	// maxAhead is how many chunks a receiver keeps while it waits for an earlier one.
	maxAhead = 2048
)

type kind uint8

// Only the first connection carries invitations and the end.
const (
	chunk      kind = iota + 1 // the number is its place in the stream
	invitation                 // the number is the stream's, and the size is how many more stripes to open
	end                        // the number is how many chunks there were
)

type frame struct {
	kind   kind
	number uint64
	size   int
	body   []byte
}

// encode returns a buffer from buffers.
func (f frame) encode() []byte {
	b := buffers.Get(headSize + len(f.body))[:0]
	b = binary.BigEndian.AppendUint64(append(b, byte(f.kind)), f.number)
	return append(binary.BigEndian.AppendUint16(b, uint16(f.size)), f.body...)
}

// readFrame takes no byte beyond the frame, and returns io.EOF only if there is none. The body is from buffers.
func readFrame(in io.Reader) (frame, error) {
	var head [headSize]byte
	if _, err := io.ReadFull(in, head[:]); err != nil {
		return frame{}, err
	}
	f := frame{kind: kind(head[0]), number: binary.BigEndian.Uint64(head[1:]), size: int(binary.BigEndian.Uint16(head[9:]))}
	switch {
	case f.kind == invitation || f.kind == end:
		return f, nil
	case f.kind != chunk || f.size == 0 || f.size > maxChunk:
		return f, fmt.Errorf("a striped stream has a frame of kind %d and %d bytes", f.kind, f.size)
	}
	f.body = buffers.Get(f.size)
	_, err := io.ReadFull(in, f.body)
	return f, cutShort(err)
}

// cutShort keeps the end of a connection from passing for the end of the stream.
func cutShort(err error) error {
	if err == io.EOF { //nolint:errorlint // readers return it bare
		return io.ErrUnexpectedEOF
	}
	return err
}
