package mpegts

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
)

// Kind is what a stream carries.
type Kind uint8

// Streams of any other kind are passed over.
const (
	Pictures Kind = iota + 1
	Sound
	Cues
)

// Stream types of ISO 13818-1.
const (
	typeMPEG1, typeMPEG2, typeH264, typeHEVC           = 0x01, 0x02, 0x1b, 0x24
	typeMPEG1Audio, typeMPEG2Audio, typeADTS, typeLATM = 0x03, 0x04, 0x0f, 0x11
	typePrivate, typeSCTE35                            = 0x06, 0x86
)

// Stream is one entry of the programme's map. It stays the same Stream for as long as one decoder can go on with it,
// so its PID, Language and Purpose may change.
type Stream struct {
	PID      uint16
	Type     byte
	Kind     Kind
	Language string // ISO 639-2, if stated
	// SecondLanguage is that of the right channel, if the stream is dual mono. Language is then the left one's.
	SecondLanguage string
	Purpose        Purpose

	descriptors []byte
	dolby       bool
	coding      string // what the descriptors of a private stream tell its decoder
}

// String names the stream as an operator would look for it, such as `pid 258 ("eng", description)`.
func (s *Stream) String() string {
	if s.Kind != Sound {
		return fmt.Sprint("pid ", s.PID)
	}
	if s.SecondLanguage != "" {
		return fmt.Sprintf("pid %d (%q and %q, %s)", s.PID, s.Language, s.SecondLanguage, s.Purpose)
	}
	return fmt.Sprintf("pid %d (%q, %s)", s.PID, cmp.Or(s.Language, "und"), s.Purpose)
}

// IsH264 reports whether the stream carries H.264.
func (s *Stream) IsH264() bool { return s.Type == typeH264 }

// IsHEVC reports whether the stream carries HEVC.
func (s *Stream) IsHEVC() bool { return s.Type == typeHEVC }

// sections gathers tables, which may start anywhere in a packet and span several.
func (d *Demuxer) sections(id uint16, state *pid, payload []byte, starts bool) {
	if starts && len(payload) > 0 {
		tail := min(1+int(payload[0]), len(payload))
		d.sections(id, state, payload[1:tail], false)
		state.open, state.body, payload = true, nil, payload[tail:]
	}
	if !state.open {
		return
	}
	state.body = append(state.body, payload...)
	for len(state.body) >= 3 && state.body[0] != 0xff {
		size := 3 + lengthAt(state.body[1:])
		if len(state.body) < size {
			return
		}
		section := state.body[:size]
		state.body = state.body[size:]
		d.section(id, state, section)
	}
	state.open = len(state.body) > 0 && state.body[0] != 0xff
}

func lengthAt(b []byte) int { return int(b[0]&15)<<8 | int(b[1]) }

// cue passes a section on. A private stream may carry anything, so there it must prove to be one of SCTE-35.
func (d *Demuxer) cue(from *Stream, s []byte) {
	const spliceInfo = 0xfc
	if len(s) >= 3 {
		s = s[:min(len(s), 3+lengthAt(s[1:]))]
	}
	proven := len(s) > 0 && s[0] == spliceInfo && CRC(s) == 0
	if d.OnCue != nil && (from.Type == typeSCTE35 || proven) {
		d.OnCue(s)
	}
}

func (d *Demuxer) section(id uint16, state *pid, s []byte) {
	if state.stream != nil {
		d.cue(state.stream, s)
		return
	}
	if len(s) < 12 || CRC(s) != 0 || s[5]&1 == 0 {
		return // tables are repeated, so the next will do
	}
	number, body := binary.BigEndian.Uint16(s[3:]), s[8:len(s)-4]
	switch {
	case id == 0 && s[0] == 0:
		d.association(s[6], s[7], body)
	case s[0] == 2 && len(body) >= 4 && d.listed[number] != nil && d.listed[number].mapPID == id:
		d.programmeMap(number, body)
	}
}

// programme takes the streams of the chosen programme's map, or nil if that programme is not there.
func (d *Demuxer) programme(table []byte) {
	if bytes.Equal(table, d.table) {
		return
	}
	d.release()
	d.table = slices.Clone(table)
	listed, before := streamsOf(d.table), d.pids
	// A stream that has left its identifier may be on one that is new.
	left := slices.DeleteFunc(slices.Clone(d.streams), func(was *Stream) bool {
		return slices.ContainsFunc(listed, func(s *Stream) bool { return s.PID == was.PID && s.decodesLike(was) })
	})
	d.pids, d.streams = map[uint16]*pid{}, nil
	for _, s := range listed {
		state := before[s.PID]
		moved := slices.IndexFunc(left, func(was *Stream) bool {
			return s.decodesLike(was) && s.Language == was.Language && s.Purpose == was.Purpose
		})
		switch {
		case state != nil && state.stream.PID == s.PID && s.decodesLike(state.stream):
		case moved >= 0:
			former := before[left[moved].PID]
			state = &pid{stream: former.stream, pictures: former.pictures, former: former}
			if d.pids[former.stream.PID] == nil {
				d.pids[former.stream.PID] = former // unless another stream is listed there
			}
			left = slices.Delete(left, moved, moved+1)
		case s.Kind == Pictures:
			state = &pid{stream: s, pictures: &pictures{}}
		default:
			state = &pid{stream: s}
		}
		*state.stream = *s
		d.pids[s.PID], d.streams = state, append(d.streams, state.stream)
	}
	if d.OnProgramme != nil {
		d.OnProgramme(d.streams)
	}
}

func (s *Stream) decodesLike(o *Stream) bool {
	return s.HasCodecOf(o) && s.SecondLanguage == o.SecondLanguage
}

// HasCodecOf reports whether two streams are coded alike.
func (s *Stream) HasCodecOf(o *Stream) bool { return s.Type == o.Type && s.coding == o.coding }

// streamsOf reads the entries of a programme's map, and leaves out those of other kinds.
func streamsOf(table []byte) (streams []*Stream) {
	for rest := table; len(rest) >= 5 && len(rest) >= 5+lengthAt(rest[3:]); rest = rest[5+lengthAt(rest[3:]):] {
		s := describe(rest[:5+lengthAt(rest[3:])])
		if s.Kind != 0 && !slices.ContainsFunc(streams, func(o *Stream) bool { return o.PID == s.PID }) {
			streams = append(streams, s)
		}
	}
	return streams
}

func describe(entry []byte) *Stream {
	s := &Stream{PID: pidAt(entry[1:]), Type: entry[0], descriptors: entry[5:]}
	switch s.Type {
	case typeMPEG1, typeMPEG2, typeH264, typeHEVC:
		s.Kind = Pictures
	case typeMPEG1Audio, typeMPEG2Audio, typeADTS, typeLATM:
		s.Kind = Sound
	case 0x81, 0x87: // ATSC's AC-3 and E-AC-3
		s.Kind, s.dolby = Sound, true
	case typeSCTE35, typePrivate: // unless a descriptor says that it is sound
		s.Kind = Cues
	}
	for rest := s.descriptors; len(rest) >= 2 && len(rest) >= 2+int(rest[1]); rest = rest[2+int(rest[1]):] {
		const registration, dvbAC3, dvbEAC3 = 0x05, 0x6a, 0x7a
		tag, body := rest[0], string(rest[2:2+int(rest[1])])
		registered := func(names ...string) bool { return tag == registration && slices.Contains(names, body) }
		s.label(tag, []byte(body))
		switch {
		case s.Type != typePrivate:
		case tag == dvbEAC3, registered("EAC3"):
			s.Kind, s.dolby, s.coding = Sound, true, "EAC3"
		case tag == dvbAC3, registered("AC-3"):
			s.Kind, s.dolby, s.coding = Sound, true, cmp.Or(s.coding, "AC-3")
		case registered("Opus", "BSSD"):
			s.Kind, s.coding = Sound, string(s.descriptors) // they may state the channels
		}
	}
	return s
}

// CRC is the CRC-32 of MPEG-2, whose bits run the other way from hash/crc32's. It is 0 over a sound section.
func CRC(b []byte) uint32 {
	sum := ^uint32(0)
	for _, c := range b {
		sum ^= uint32(c) << 24
		for range 8 {
			sum = sum<<1 ^ sum>>31*0x04c11db7
		}
	}
	return sum
}
