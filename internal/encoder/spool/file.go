package spool

import (
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/base/codec"
	"lockstep/internal/plan/config"
)

// A file's name has the format's version, the key, the slot and when it was saved, so Open need not read each.
// Files with other names, such as a later format's, are left alone. The content is a checksum of the name and
// the rest, then the init segment and the media, each after its length. A later release may add fields after those.
const (
	nameFormat = "v1 %s %s %x %d %d %d"
	separator  = "," // in place of the spaces; no channel or track has one in its name
	sumSize    = 8
)

func (e *entry) name() string {
	name := fmt.Sprintf(nameFormat, e.Channel, e.Track, e.Fingerprint, e.PerSegment, e.slot, e.savedAt.UnixMilli())
	return strings.ReplaceAll(name, " ", separator)
}

func parseName(name string) (e *entry, ok bool) {
	e = new(entry)
	var savedAt int64
	_, err := fmt.Sscanf(strings.ReplaceAll(name, separator, " "), nameFormat, &e.Channel, &e.Track, &e.Fingerprint, &e.PerSegment, &e.slot, &savedAt)
	e.savedAt = time.UnixMilli(savedAt)
	return e, err == nil && e.name() == name && 0 <= e.slot && e.slot < config.Forever
}

func checksum(name string, fields []byte) uint64 { return xxh3.HashSeed(fields, xxh3.HashString(name)) }

func (s *Segment) code(c *codec.Coder) {
	codec.Bytes(c, &s.Init)
	codec.Bytes(c, &s.Media)
}

func fileOf(name string, s Segment) []byte {
	c := codec.Coder{Buf: make([]byte, sumSize)}
	s.code(&c)
	binary.BigEndian.PutUint64(c.Buf, checksum(name, c.Buf[sumSize:]))
	return c.Buf
}

func parseFile(name string, content []byte) (s Segment, whole bool) {
	if len(content) < sumSize || binary.BigEndian.Uint64(content) != checksum(name, content[sumSize:]) {
		return Segment{}, false
	}
	c := codec.Reader(content[sumSize:])
	if s.code(c); c.Err() != nil {
		return Segment{}, false
	}
	return s, true
}
