package mpegts

import (
	"bytes"
	"testing"
)

// stuffed returns two minutes of a stream with 40 packets between its clock references, less the null packets that missing names.
func stuffed(missing func(interval int) int) []byte {
	const interval = 3600 // ticks
	stream := new(Muxer).AppendTables(nil, []*Stream{video})
	null := append([]byte{syncByte, 0x1f, 0xff, 0x10}, make([]byte, PacketSize-4)...)
	for i := range 3000 {
		at := i * interval
		clock := []byte{syncByte, 0x1f, 0xff, 0x20, PacketSize - 5, 0x10, byte(at >> 25), byte(at >> 17), byte(at >> 9), byte(at >> 1), 0, 0}
		stream = append(append(stream, clock...), null[len(clock):]...)
		stream = append(stream, bytes.Repeat(null, 39-missing(i))...)
	}
	return stream
}

// A filter upstream may take another programme's packets out. Every site then sees the same shortfalls.
func TestAStreamThatKeepsFallingShortWithNoCounterSkippingIsNotCounted(t *testing.T) {
	for every, want := range map[int]int{75: 0, 400: 1, 2000: 1} {
		losses := 0
		d := Demuxer{OnLoss: func(*Stream) { losses++ }}
		_, _ = d.Write(stuffed(func(interval int) int {
			if interval%every == every-1 {
				return 20
			}
			return 0
		}))
		if losses != want {
			t.Errorf("with 20 packets missing from one interval in %d, %d losses are reported, want %d", every, losses, want)
		}
	}
}

func TestALoweredRateIsNoLoss(t *testing.T) {
	for _, first := range []int{17, 20} { // it may change within an interval
		d := Demuxer{OnLoss: func(*Stream) { t.Error("a loss is reported") }}
		_, _ = d.Write(stuffed(func(interval int) int { return min(max(interval-999, 0)*first, 20) }))
	}
}
