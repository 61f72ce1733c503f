package feed

import (
	"bytes"
	"crypto/hmac"
	"encoding/binary"
	"errors"
)

// A cue has a datagram of its own: "LSC" and the version, the channel (8 bytes), the section, and the same tag.
const (
	cueHeader = "LSC\x01"
	sectionAt = len(cueHeader) + 8
)

// Cue is an SCTE-35 section of a channel.
type Cue struct {
	Channel uint64
	Section []byte
}

// IsCue reports whether a datagram is for ParseCue, and not for Parse.
func IsCue(datagram []byte) bool { return bytes.HasPrefix(datagram, []byte(cueHeader)) }

// AppendCue appends a cue's datagram.
func (c *Codec) AppendCue(dst []byte, cue Cue) []byte {
	start := len(dst)
	dst = append(binary.BigEndian.AppendUint64(append(dst, cueHeader...), cue.Channel), cue.Section...)
	return append(dst, c.tag(dst[start:])...)
}

// ParseCue returns a datagram's cue, whose section lies within it.
func (c *Codec) ParseCue(datagram []byte) (Cue, error) {
	tagAt := len(datagram) - tagSize
	if tagAt < sectionAt || !c.signed(datagram) {
		return Cue{}, errors.New("a cue is cut short, or was not made with this cluster's feed key")
	}
	return Cue{binary.BigEndian.Uint64(datagram[len(cueHeader):]), datagram[sectionAt:tagAt]}, nil
}

// signed reports whether a datagram that is long enough for a tag ends in the right one.
func (c *Codec) signed(datagram []byte) bool {
	tagAt := len(datagram) - tagSize
	return hmac.Equal(datagram[tagAt:], c.tag(datagram[:tagAt])) && len(c.key) > 0
}
