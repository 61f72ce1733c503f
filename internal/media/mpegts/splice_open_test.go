package mpegts

import (
	"bytes"
	"testing"

	"lockstep/test/openbug"
)

func TestASignalledSpliceAfterAFullPacketIsNoLoss(t *testing.T) {
	losses := 0
	for extra := range PacketSize - 4 {
		var m Muxer
		stream := m.AppendUnit(m.AppendTables(nil, []*Stream{video}), Unit{Stream: video, Data: bytes.Repeat([]byte{1}, 70_000+extra)}, 0)
		m.counters[video.PID] += 5
		next := m.AppendUnit(nil, Unit{Stream: video, Data: []byte{1}}, 0)
		next[5] |= 0x80
		d := Demuxer{OnUnit: func(Unit) {}, OnLoss: func(*Stream) { losses++ }}
		_, _ = d.Write(append(stream, next...))
	}
	if losses > 1 {
		t.Errorf("a splice is a loss after pictures of %d lengths", losses)
	} else if losses == 1 {
		openbug.Expect(t, "splice-after-a-full-packet", "is a loss").Errorf("a splice is a loss after a picture of one length")
	}
}
