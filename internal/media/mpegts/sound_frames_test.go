package mpegts

import (
	"bytes"
	"slices"
	"testing"

	"lockstep/internal/media/timeline"
)

func TestFramesOfSoundAreTheSameHoweverTheyAreGrouped(t *testing.T) {
	const size, ticks, count = 40, 1920, 20
	frameOf := func(i int) []byte {
		return append([]byte{0xff, 0xf1, 0x4c, 0x80, size >> 3, 0x1f, 0xfc}, bytes.Repeat([]byte{byte(i)}, size-7)...)
	}
	var sound []byte
	for i := range count {
		sound = append(sound, frameOf(i)...)
	}
	for _, each := range []int{size, 3 * size, 43, 97} {
		var f SoundFramer
		at, got := 0, 0
		for data := range slices.Chunk(sound, each) {
			u := Unit{Stream: &Stream{Type: typeADTS}, Timed: true, PTS: timeline.PTS((at + size - 1) / size * ticks), Data: data}
			f.Cut(u, func(shown timeline.PTS, frame []byte) {
				off := shown - timeline.PTS(got*ticks)
				if off*off > 1 || !bytes.Equal(frame, frameOf(got)) {
					t.Errorf("in units of %d bytes, frame %d is % x at %d", each, got, frame, shown)
				}
				got++
			})
			at += each
		}
		if got != count {
			t.Errorf("units of %d bytes give %d frames", each, got)
		}
	}
}

func FuzzSoundFramer(f *testing.F) {
	f.Add([]byte{0xff, 0xf1, 0x4c, 0x80, 1, 0x1f, 0xfc, 0, 1, 2, 3, 4, 5, 6, 7, 8}, uint8(5))
	f.Fuzz(func(t *testing.T, sound []byte, each uint8) {
		for _, stream := range []*Stream{{Type: typeADTS}, {Type: typeLATM}, {Type: typeMPEG1Audio}, {dolby: true}} {
			var framer SoundFramer
			given := 0
			for data := range slices.Chunk(sound, 1+int(each)) {
				framer.Cut(Unit{Stream: stream, Timed: true, Data: data}, func(_ timeline.PTS, frame []byte) { given += len(frame) })
			}
			if given > len(sound) || len(framer.rest) > 1<<14 {
				t.Errorf("of %d bytes it gives %d and holds %d", len(sound), given, len(framer.rest))
			}
		}
	})
}
