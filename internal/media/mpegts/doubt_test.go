package mpegts

import (
	"bytes"
	"slices"
	"testing"

	"lockstep/internal/media/timeline"
)

// spliced returns keyframes of some size that state no length, each of which is followed by a jump of the counter.
func spliced(count, size int, signalled bool) (stream []byte) {
	var m Muxer
	stream = m.AppendTables(nil, []*Stream{video})
	picture := append([]byte{0, 0, 1, 0x65, 0x88}, bytes.Repeat([]byte{1}, size)...)
	for range count {
		stream = m.AppendUnit(stream, Unit{Stream: video, Timed: true, PTS: timeline.PTS(len(stream)), Data: picture}, 0)
		if m.counters[video.PID] += 5; signalled {
			stream = append(stream, slices.Concat([]byte{syncByte, 0, byte(video.PID), 0x20, PacketSize - 5, 0x80}, stuffing[6:])...)
		} else {
			m.counters[video.PID] = 0
		}
	}
	return m.AppendUnit(stream, Unit{Stream: video, Timed: true, Data: picture[:9]}, 0)
}

// answering reads a stream, and gives every doubt the same answer.
func answering(stream []byte, whole bool) (units, losses, doubts int) {
	d := Demuxer{OnUnit: func(Unit) { units++ }, OnLoss: func(*Stream) { losses++ }, OnDoubt: func(Doubt) { doubts++ }}
	for _, _ = d.Write(stream); d.InDoubt(); _, _ = d.Write(nil) {
		d.Settle(whole)
	}
	return units, losses, doubts
}

// fillsPackets is a size for spliced.
const fillsPackets = 380*(PacketSize-4) - 19 - 5

func TestASpliceAfterAFullPacketIsALossOnlyIfThePictureIsCut(t *testing.T) {
	for _, signalled := range []bool{true, false} {
		for size := fillsPackets; size < fillsPackets+PacketSize-4; size++ {
			if units, losses, doubts := answering(spliced(1, size, signalled), true); units != 2 || losses > 0 || doubts > 0 != (size == fillsPackets) {
				t.Errorf("after %d bytes there are %d units, %d losses and %d doubts", size, units, losses, doubts)
			}
		}
		if units, losses, _ := answering(spliced(1, fillsPackets, signalled), false); units != 1 || losses != 1 {
			t.Errorf("after a cut picture there are %d units and %d losses", units, losses)
		}
	}
}

func TestConstantSplicesRaiseFewDoubts(t *testing.T) {
	if _, _, doubts := answering(spliced(3*doubtEvery, fillsPackets, true), true); doubts != 3 {
		t.Errorf("there are %d doubts", doubts)
	}
}
