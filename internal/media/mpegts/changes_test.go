package mpegts

import (
	"bytes"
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
