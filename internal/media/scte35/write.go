package scte35

import (
	"encoding/binary"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// Insert returns a section with the splice_insert of an action at a time. A break with a duration returns by itself.
func Insert(a Action, at timeline.PTS) []byte {
	const cancels, stands, timedForAll, out, lasts = 0xff, 0x7f, 0x4f, 0x80, 0x20
	command := binary.BigEndian.AppendUint32(nil, a.Event)
	switch {
	case a.Verb == Cancel:
		return section(spliceInsert, append(command, cancels), nil)
	case a.Verb == In:
		command = appendTicks(append(command, stands, timedForAll), int64(at))
	case a.Duration == 0:
		command = appendTicks(append(command, stands, timedForAll|out), int64(at))
	default:
		command = appendTicks(appendTicks(append(command, stands, timedForAll|out|lasts), int64(at)), a.Duration)
	}
	return section(spliceInsert, append(command, 0, 0, a.Number, 0), nil) // no programme id, and no count of avails
}

// TimeSignal returns a section with one segmentation descriptor, of a type, that has no duration and names no content.
func TimeSignal(kind uint8, event uint32, at timeline.PTS) []byte {
	const stands, unrestricted = 0x7f, 0xbf
	body := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, identifier), event)
	body = append(body, stands, unrestricted, 0, 0, kind, 0, 0)
	return section(timeSignal, appendTicks(nil, int64(at)), append([]byte{segmentationTag, byte(len(body))}, body...))
}

// appendTicks appends 33 bits under seven that are set, as a time that is given and a duration that returns both are.
func appendTicks(b []byte, ticks int64) []byte {
	return binary.BigEndian.AppendUint32(append(b, 0xfe|byte(ticks>>32)), uint32(ticks))
}

func section(kind byte, command, descriptors []byte) []byte {
	const anyTier, noAccessPoint = 0xfff << 12, 0x3000
	b := make([]byte, 9, 64) // up to an adjustment of zero
	b = binary.BigEndian.AppendUint32(b, anyTier|uint32(len(command)))
	b = append(append(b, kind), command...)
	b = append(binary.BigEndian.AppendUint16(b, uint16(len(descriptors))), descriptors...)
	b[0] = tableID
	binary.BigEndian.PutUint16(b[1:], noAccessPoint|uint16(len(b)+crcBytes-3))
	return binary.BigEndian.AppendUint32(b, mpegts.CRC(b))
}
