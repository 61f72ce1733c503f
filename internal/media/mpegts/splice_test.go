package mpegts

import (
	"bytes"
	"slices"
	"testing"
)

// spliceAfter returns the losses in a picture that states no length and fills its last packet, and then a signalled splice.
// That packet has some adaptation field, and the picture ends with some bytes.
func spliceAfter(streamType byte, field, ending []byte) (losses int) {
	var m Muxer
	s := &Stream{PID: video.PID, Type: streamType, Kind: Pictures}
	stream := m.AppendUnit(m.AppendTables(nil, []*Stream{s}), Unit{Stream: s, Data: bytes.Repeat([]byte{1}, 70_000)}, 0)
	before := stream[len(stream)-PacketSize:]
	last := []byte{syncByte, before[1], before[2], 0x10 | (before[3]+1)&15}
	if field != nil {
		last[3] |= 0x20
		last = append(append(last, byte(len(field))), field...)
	}
	last = slices.Concat(last, bytes.Repeat([]byte{1}, PacketSize-len(last)-len(ending)), ending)
	m.counters[s.PID] += 5
	next := m.AppendUnit(nil, Unit{Stream: s, Data: []byte{1}}, 0)
	next[5] |= 0x80
	d := Demuxer{OnLoss: func(*Stream) { losses++ }}
	_, _ = d.Write(slices.Concat(stream, last, next))
	return losses
}

func TestASpliceAfterAFullPacketIsNoLossIfTheStreamSaysThatThePictureHasEnded(t *testing.T) {
	for name, c := range map[string]struct {
		streamType    byte
		field, ending []byte
		losses        int
	}{
		"a countdown of zero":      {typeH264, []byte{0x04, 0}, nil, 0},
		"and after a clock":        {typeH264, []byte{0x14, 1, 1, 1, 1, 1, 1, 0}, nil, 0},
		"a countdown of one":       {typeH264, []byte{0x04, 1}, nil, 1},
		"and after a zero clock":   {typeH264, []byte{0x14, 0, 0, 0, 0, 0, 0, 1}, nil, 1},
		"a clock alone":            {typeH264, []byte{0x10, 0, 0, 0, 0, 0, 0}, nil, 1},
		"an H.264 sequence's end":  {typeH264, nil, []byte{0, 0, 1, 10}, 0},
		"an HEVC sequence's end":   {typeHEVC, nil, []byte{0, 0, 1, 36 << 1, 1}, 0},
		"an MPEG-2 sequence's end": {typeMPEG2, nil, []byte{0, 0, 1, 0xb7, 0, 0}, 0},
		"an MPEG-2 slice's start":  {typeMPEG2, nil, []byte{0, 0, 1, 10}, 1},
		"a byte of a slice":        {typeH264, nil, []byte{0, 1, 10}, 1},
	} {
		if got := spliceAfter(c.streamType, c.field, c.ending); got != c.losses {
			t.Errorf("with %s there are %d losses", name, got)
		}
	}
}
