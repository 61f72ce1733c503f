package feed

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"slices"

	"lockstep/internal/media/timeline"
)

// A datagram is big-endian:
//
//	"LSF"  version
//	for each frame: channel (8 bytes)  stream (1)  timestamp (5, the top 7 bits zero)  token (4)
//	the first 16 bytes of the HMAC-SHA256 of everything before
const (
	magic      = "LSF"
	version    = 1
	headerSize = 4
	frameSize  = 18
	tagSize    = 16

	// MaxDatagram fits an ordinary network's packet, with room for a tunnel's headers.
	MaxDatagram = 1400
	// MaxFrames is the most frames in a datagram.
	MaxFrames = (MaxDatagram - headerSize - tagSize) / frameSize
)

// Codec writes and reads one site's datagrams. It is not safe for concurrent use.
type Codec struct {
	currentKey func() []byte
	key        []byte
	mac        hash.Hash
	sum        [sha256.Size]byte
}

// NewCodec returns a codec that asks for the key before each datagram, since it may be renewed.
func NewCodec(key func() []byte) *Codec { return &Codec{currentKey: key} }

func (c *Codec) tag(b []byte) []byte {
	if key := c.currentKey(); c.mac == nil || !bytes.Equal(key, c.key) {
		c.key, c.mac = key, hmac.New(sha256.New, key)
	}
	c.mac.Reset()
	c.mac.Write(b)
	return c.mac.Sum(c.sum[:0])[:tagSize]
}

// Append appends a datagram of at most MaxFrames frames.
func (c *Codec) Append(dst []byte, frames []Frame) []byte {
	start := len(dst)
	dst = append(append(dst, magic...), version)
	for _, f := range frames {
		dst = binary.BigEndian.AppendUint64(dst, f.Channel)
		dst = append(dst, f.Stream, byte(f.Timestamp>>32))
		dst = binary.BigEndian.AppendUint32(dst, uint32(f.Timestamp))
		dst = binary.BigEndian.AppendUint32(dst, uint32(f.Token))
	}
	return append(dst, c.tag(dst[start:])...)
}

// Parse appends a datagram's frames to dst: all of them, or none and an error.
func (c *Codec) Parse(dst []Frame, datagram []byte) ([]Frame, error) {
	tagAt := len(datagram) - tagSize
	switch {
	case tagAt < headerSize || string(datagram[:len(magic)]) != magic:
		return dst, errors.New("not a feed datagram")
	case datagram[len(magic)] != version:
		return dst, fmt.Errorf("feed version %d; this build reads version %d", datagram[len(magic)], version)
	case len(datagram) > MaxDatagram || (tagAt-headerSize)%frameSize != 0:
		return dst, fmt.Errorf("a feed datagram cannot be %d bytes long", len(datagram))
	case !c.signed(datagram):
		return dst, errors.New("the datagram was not made with this cluster's feed key")
	}
	frames := slices.Grow(dst, (tagAt-headerSize)/frameSize)
	for b := datagram[headerSize:tagAt]; len(b) > 0; b = b[frameSize:] {
		f := Frame{
			Channel:   binary.BigEndian.Uint64(b),
			Stream:    b[8],
			Timestamp: timeline.PTS(b[9])<<32 | timeline.PTS(binary.BigEndian.Uint32(b[10:])),
			Token:     Token(binary.BigEndian.Uint32(b[14:])),
		}
		if f.Timestamp >= timeline.PTSWrap || f.Token == Missing {
			return dst, errors.New("a frame has a timestamp of more than 33 bits, or no token")
		}
		frames = append(frames, f)
	}
	return frames, nil
}
