package mpegts

import (
	"bytes"
	"encoding/binary"
	"slices"

	"lockstep/internal/media/timeline"
)

// Muxer writes some of a Demuxer's streams as a transport stream of their own, for a decoder that reads
// from a pipe and so needs no clock.
type Muxer struct{ counters map[uint16]byte }

// AppendTables appends the tables that list the streams. Call it first, and again wherever a reader may join.
func (m *Muxer) AppendTables(dst []byte, streams []*Stream) []byte {
	if m.counters == nil {
		m.counters = map[uint16]byte{}
	}
	mapPID := uint16(0x20)
	for slices.ContainsFunc(streams, func(s *Stream) bool { return s.PID == mapPID }) {
		mapPID++
	}
	table := []byte{0xff, 0xff, 0xf0, 0}
	for _, s := range streams {
		table = binary.BigEndian.AppendUint16(append(table, s.Type), 0xe000|s.PID)
		table = append(binary.BigEndian.AppendUint16(table, 0xf000|uint16(len(s.descriptors))), s.descriptors...)
	}
	dst = m.append(dst, 0, section(0, binary.BigEndian.AppendUint16([]byte{0, 1}, 0xe000|mapPID)))
	return m.append(dst, mapPID, section(2, table))
}

func section(table byte, body []byte) []byte {
	s := binary.BigEndian.AppendUint16([]byte{0, table}, 0xb000|uint16(len(body)+9))
	s = append(append(s, 0, 1, 0xc1, 0, 0), body...)
	return binary.BigEndian.AppendUint32(s, CRC(s[1:]))
}

// AppendUnit appends a unit with its timestamps moved. It states the length if that fits, so that the
// reader need not wait for the next.
func (m *Muxer) AppendUnit(dst []byte, u Unit, by timeline.PTS) []byte {
	pes := []byte{0, 0, 1, u.id, 0, 0, 0x80, 0, 0}
	if u.Timed {
		pes[7], pes[8] = 0xc0, 10
		pes = appendTimestamp(appendTimestamp(pes, 0x30, u.PTS+by), 0x10, u.DTS+by)
	}
	if pes = append(pes, u.Data...); len(pes)-6 <= 0xffff {
		binary.BigEndian.PutUint16(pes[4:], uint16(len(pes)-6))
	}
	return m.append(dst, u.Stream.PID, pes)
}

func appendTimestamp(dst []byte, prefix byte, t timeline.PTS) []byte {
	return append(dst, prefix|byte(t>>29)&14|1, byte(t>>22), byte(t>>14)|1, byte(t>>7), byte(t<<1)|1)
}

var stuffing = bytes.Repeat([]byte{0xff}, PacketSize)

func (m *Muxer) append(dst []byte, id uint16, payload []byte) []byte {
	starts := byte(0x40)
	for piece := range slices.Chunk(payload, PacketSize-4) {
		dst = append(dst, syncByte, starts|byte(id>>8), byte(id), 0x10|m.counters[id]&15)
		m.counters[id]++
		if spare := PacketSize - 4 - len(piece); spare > 0 {
			dst[len(dst)-1] |= 0x20
			if dst = append(dst, byte(spare-1)); spare > 1 {
				dst = append(append(dst, 0), stuffing[:spare-2]...)
			}
		}
		dst, starts = append(dst, piece...), 0
	}
	return dst
}
