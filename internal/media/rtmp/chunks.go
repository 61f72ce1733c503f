// Package rtmp is the server's side of an RTMP push. It parses only what a push needs, so a message of any other kind harms nothing.
// Where senders differ from the specification, it takes what ffmpeg does. See journal/reading-rtmp.md.
package rtmp

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// Type is a message's.
type Type uint8

// The types that are used.
const (
	setChunkSize Type = 1
	abort        Type = 2
	userControl  Type = 4
	setWindow    Type = 5
	Audio        Type = 8
	Video        Type = 9
	commandAMF3  Type = 17
	commandAMF0  Type = 20
	aggregate    Type = 22
)

// IsKnown reports whether RTMP has the type.
func (t Type) IsKnown() bool { return 1 <= t && t <= Video || 15 <= t && t <= aggregate }

// Message is one whole message.
type Message struct {
	Type Type
	Time uint32 // in milliseconds
	Body []byte
}

const (
	// MaxMessage bounds one message, and all that are unfinished together.
	MaxMessage = 10 << 20
	// maxChunkStreams is far more than a sender has tracks.
	maxChunkStreams = 256
	// extended stands in a header for a timestamp that follows it.
	extended = 0xffffff
)

// chunkReader joins chunks into messages.
type chunkReader struct {
	in         *bufio.Reader
	limit      int // of unfinished
	chunkSize  int
	streams    map[int]*chunkStream
	unfinished int // the stated sizes of the messages that have begun
}

// chunkStream has what a chunk's header may leave out.
type chunkStream struct {
	Message
	size       int
	stamp      uint32 // the last timestamp or difference, as it was written
	isExtended bool
}

func newChunkReader(in io.Reader, limit int) *chunkReader {
	const firstChunkSize = 128
	return &chunkReader{in: bufio.NewReader(in), limit: limit, chunkSize: firstChunkSize, streams: map[int]*chunkStream{}}
}

// next returns the next message that is finished. It has obeyed one that concerns chunks.
func (r *chunkReader) next() (Message, error) {
	for {
		s, err := r.readHeader()
		if err != nil {
			return Message{}, err
		}
		had, more := len(s.Body), min(s.size-len(s.Body), r.chunkSize)
		s.Body = slices.Grow(s.Body, s.size-had)[:had+more]
		if _, err := io.ReadFull(r.in, s.Body[had:]); err != nil {
			return Message{}, err
		}
		if len(s.Body) == s.size {
			m := s.Message
			s.Body, r.unfinished = nil, r.unfinished-s.size
			return m, r.obey(m)
		}
	}
}

func (r *chunkReader) obey(m Message) error {
	if len(m.Body) < 4 {
		return nil
	}
	value := int(binary.BigEndian.Uint32(m.Body) &^ (1 << 31))
	switch s := r.streams[value]; {
	case m.Type == setChunkSize && value == 0:
		return errors.New("it is not valid RTMP: its chunks have no size")
	case m.Type == setChunkSize:
		r.chunkSize = value
	case m.Type == abort && s != nil:
		r.abandon(s)
	}
	return nil
}

func (r *chunkReader) abandon(s *chunkStream) {
	if len(s.Body) > 0 {
		s.Body, r.unfinished = nil, r.unfinished-s.size
	}
}

// The forms of a chunk's header, from the longest.
const (
	fullHeader = iota
	sameStream
	sameSize
	noHeader
)

// readHeader returns the stream whose chunk follows.
func (r *chunkReader) readHeader() (*chunkStream, error) {
	form, s, err := r.readStream()
	if err != nil {
		return nil, err
	}
	if form == noHeader {
		r.skipRepeatedStamp(s)
	} else if err := r.readFields(s, form); err != nil {
		return nil, err
	}
	if len(s.Body) > 0 {
		return s, nil
	}
	if form == fullHeader {
		s.Time = 0
	}
	s.Time += s.stamp
	if r.unfinished += s.size; r.unfinished > r.limit {
		return nil, fmt.Errorf("it began a message of %d bytes, and at most %d may be under way; RTMP must carry FLV", s.size, r.limit)
	}
	return s, nil
}

func (r *chunkReader) readStream() (form int, s *chunkStream, err error) {
	const firstLongID = 64
	first, err := r.in.ReadByte()
	if err != nil {
		return 0, nil, err
	}
	form, id := int(first>>6), int(first&63)
	if id < 2 {
		var long [2]byte
		if _, err := io.ReadFull(r.in, long[:id+1]); err != nil {
			return 0, nil, err
		}
		id = firstLongID + int(binary.LittleEndian.Uint16(long[:]))
	}
	switch s = r.streams[id]; {
	case s != nil:
	case form > sameStream: // librtmp opens a stream with the second form, for a ping's answer
		return 0, nil, fmt.Errorf("it is not valid RTMP: chunk stream %d begins without a header", id)
	case len(r.streams) == maxChunkStreams:
		return 0, nil, fmt.Errorf("it has over %d chunk streams", maxChunkStreams)
	default:
		s = new(chunkStream)
		r.streams[id] = s
	}
	return form, s, nil
}

func (r *chunkReader) readFields(s *chunkStream, form int) error {
	var h [11]byte
	if _, err := io.ReadFull(r.in, h[:11-4*form]); err != nil {
		return err
	}
	size, kind := s.size, s.Type
	if form != sameSize {
		size, kind = int(uint24(h[3:])), Type(h[6])
	}
	if size != s.size || kind != s.Type { // or else the sender repeats the header in each chunk
		r.abandon(s)
	}
	s.size, s.Type, s.stamp = size, kind, uint24(h[:])
	if s.isExtended = s.stamp == extended; !s.isExtended {
		return nil
	}
	return binary.Read(r.in, binary.BigEndian, &s.stamp)
}

// skipRepeatedStamp passes over an extended timestamp in a chunk with no header. The editions of RTMP differ on whether it has one.
func (r *chunkReader) skipRepeatedStamp(s *chunkStream) {
	if !s.isExtended {
		return
	}
	if next, err := r.in.Peek(4); err == nil && slices.Contains([]uint32{s.stamp, s.Time}, binary.BigEndian.Uint32(next)) {
		_, _ = r.in.Discard(4) // they are buffered
	}
}

func uint24(b []byte) uint32 { return uint32(b[0])<<16 | uint32(b[1])<<8 | uint32(b[2]) }
