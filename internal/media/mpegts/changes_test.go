package mpegts

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
)

func TestAStreamOutlastsChangesOfTheTablesThatItsDecoderDoes(t *testing.T) {
	for name, c := range map[string]struct {
		then []*Stream
		same bool
	}{
		"a descriptor":     {[]*Stream{{PID: sound.PID, Type: typePrivate, descriptors: []byte{0x52, 1, 2, 0x6a, 1, 0}}}, true},
		"the map's packet": {[]*Stream{sound, video}, true},
		"the codec":        {[]*Stream{{PID: sound.PID, Type: typePrivate, descriptors: []byte{0x7a, 1, 0}}}, false},
		"the type":         {[]*Stream{{PID: sound.PID, Type: typeADTS}}, false},
	} {
		var m, later Muxer
		var listed []*Stream
		units := 0
		d := Demuxer{OnProgramme: func(all []*Stream) { listed = append(listed, all[0]) }, OnUnit: func(Unit) { units++ }}
		start := m.AppendUnit(m.AppendTables(nil, []*Stream{sound}), Unit{Stream: sound, Data: make([]byte, 200)}, 0)
		_, _ = d.Write(slices.Concat(start[:3*PacketSize], later.AppendTables(nil, c.then), start[3*PacketSize:]))
		if len(listed) != 2 || listed[0] == listed[1] != c.same || units == 1 != c.same {
			t.Errorf("after a change of %s, the streams were %v and gave %d units", name, listed, units)
		}
	}
}

func TestACounterMayJumpBetweenWholeUnitsIfTheSenderSaysSo(t *testing.T) {
	for name, c := range map[string]struct {
		signalled bool
		cut, want int // packets off the end of the unit before, and losses
	}{"a splice": {true, 0, 0}, "not signalled": {false, 0, 1}, "the unit before is cut short": {true, 1, 1}} {
		var m Muxer
		stream := m.AppendUnit(m.AppendTables(nil, []*Stream{video}), Unit{Stream: video, Data: bytes.Repeat([]byte{1}, 70_000)}, 0)
		m.counters[video.PID] += 5
		next := m.AppendUnit(nil, Unit{Stream: video, Data: []byte{1}}, 0)
		if c.signalled {
			next[5] |= 0x80
		}
		units, losses := 0, 0
		d := Demuxer{OnUnit: func(Unit) { units++ }, OnLoss: func(*Stream) { losses++ }}
		if _, _ = d.Write(append(stream[:len(stream)-c.cut*PacketSize], next...)); losses != c.want || units != 2-c.want {
			t.Errorf("%s: %d units and %d losses", name, units, losses)
		}
	}
}

func TestCuesAreFoundInPESPacketsAndOnPrivateStreams(t *testing.T) {
	sealed := binary.BigEndian.AppendUint32(slices.Clone(cue[:len(cue)-4]), CRC(cue[:len(cue)-4]))
	for _, streamType := range []byte{typePrivate, typeSCTE35} {
		var m Muxer
		s := &Stream{PID: 0x102, Type: streamType}
		stream := m.AppendUnit(m.AppendTables(nil, []*Stream{s}), Unit{Stream: s, Timed: true, Data: sealed, id: 0xfc}, 0)
		stream = m.append(stream, s.PID, append([]byte{0}, sealed...))
		if streamType == typePrivate {
			stream = m.AppendUnit(stream, Unit{Stream: s, Timed: true, Data: []byte("\x10teletext"), id: 0xbd}, 0)
		}
		var got [][]byte
		d := Demuxer{OnCue: func(section []byte) { got = append(got, section) }, OnUnit: func(Unit) { t.Error("a unit was given") }}
		_, _ = d.Write(stream)
		if !slices.EqualFunc(got, [][]byte{sealed, sealed}, bytes.Equal) {
			t.Errorf("type %#x gives the cues %x", streamType, got)
		}
	}
}
