package transcoder_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// withSound adds ADTS to the feed, in the seconds for which heard is true. The packets' counter never skips.
func (h *headEnd) withSound(heard func(second float64) bool) *headEnd {
	sound, sent := &mpegts.Stream{PID: 257, Type: 0x0f}, timeline.PTS(0)
	h.Receive(h.muxer.AppendTables(nil, []*mpegts.Stream{h.stream, sound}), h.now())
	h.beside = func() (packets []byte) {
		for ; sent <= timeline.PTS(h.frame*frameTicks); sent += soundTicks {
			if frame := []byte{0xff, 0xf1, 0x4c, 0x80, 0x01, 0x3f, 0xfc, 0, 0}; heard(float64(sent) / timeline.PTSRate) {
				packets = h.muxer.AppendUnit(packets, mpegts.Unit{Stream: sound, Timed: true, PTS: firstPTS + sent, DTS: firstPTS + sent, Data: frame}, 0)
			}
		}
		return packets
	}
	return h
}

func TestSoundThatIsMissingShortensItsOwnSlotsAndNoPictures(t *testing.T) {
	for name, c := range map[string]struct {
		from, to float64 // seconds with no sound
		want     []int64
	}{
		"none":                          {0, 0, []int64{1, 2, 3, 4, 5, 6, 7, 8}},
		"one frame":                     {5, 5.02, []int64{1, 3, 4, 5, 6, 7, 8}},
		"across a boundary":             {5.8, 6.2, []int64{1, 4, 5, 6, 7, 8}},
		"it stops":                      {5, 99, []int64{1}},
		"it stops, and comes back":      {5, 10.5, []int64{1, 6, 7, 8}},
		"it comes back before handover": {4.7, 6.9, []int64{1, 4, 5, 6, 7, 8}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHeadEnd(t).withSound(func(second float64) bool { return second < c.from || second >= c.to })
			h.send(9*perSlot+5, nil)
			h.expect(0, 1, 2, 3, 4, 5, 6, 7, 8)
			if got := h.complete(1, first); !slices.Equal(got, c.want) {
				t.Errorf("the complete slots of sound are %v, want %v\n%s", got, c.want, &h.log)
			}
		})
	}
}

func TestSoundThatComesOnlyBrieflyCostsNoPictures(t *testing.T) {
	for _, length := range []float64{0.05, 0.3, 0.7} {
		for from := 9.0; from < 9.8; from += 0.1 { // all round one keyframe
			h := newHeadEnd(t).withSound(func(second float64) bool { return second < 3 || from <= second && second < from+length })
			h.send(9*perSlot+5, nil)
			h.expect(0, 1, 2, 3, 4, 5, 6, 7, 8)
		}
	}
}

func TestSoundThatIsListedBeforeItStartsCostsNoPictures(t *testing.T) {
	h := newHeadEnd(t)
	h.send(110, nil)
	h.withSound(func(second float64) bool { return second > 9 }).send(9*perSlot+5, nil)
	h.expect(0, 1, 2, 3, 4, 5, 6, 7, 8)
	if got := h.complete(1, first); !slices.Equal(got, []int64{5, 6, 7, 8}) {
		t.Errorf("the complete slots of sound are %v", got)
	}
}

func TestSoundThatLeavesTheProgrammeCostsNoPictures(t *testing.T) {
	h := newHeadEnd(t).withSound(func(second float64) bool { return second < 5 })
	h.send(125, nil)
	h.Receive(h.muxer.AppendTables(nil, []*mpegts.Stream{h.stream}), h.now())
	h.send(6*perSlot+2, nil)
	h.expect(0, 1, 2, 3, 4, 5)
}

func TestARelabelledSoundLeavesItsTrackOnlyForAnother(t *testing.T) {
	table := func(languages ...string) []byte {
		var m mpegts.Muxer
		tables := m.AppendTables(nil, nil)
		s := []byte{2, 0xb0, 0, 0, 1, 0xc1, 0, 0, 0xff, 0xff, 0xf0, 0, 0x1b, 0xe1, 0, 0xf0, 0}
		for i, tag := range languages {
			s = append(s, 0x0f, 0xe1, byte(1+i), 0xf0, 6, 0x0a, 4, tag[0], tag[1], tag[2], 0)
		}
		s[2] = byte(len(s) + 1)
		s = binary.BigEndian.AppendUint32(s, mpegts.CRC(s))
		return slices.Concat(tables[:mpegts.PacketSize], []byte{0x47, 0x40, 0x20, 0x10, 0}, s, bytes.Repeat([]byte{0xff}, mpegts.PacketSize))[:2*mpegts.PacketSize]
	}
	for then, want := range map[[2]string][]int64{{"und", "fra"}: {1, 2, 3, 4}, {"fra", "eng"}: {1}} {
		h := newHeadEnd(t).withSound(func(float64) bool { return true })
		h.cfg.Tracks[1].Language = "en"
		h.Receive(table("eng", "fra"), h.now())
		h.send(125, nil)
		h.Receive(table(then[:]...), h.now())
		h.send(5*perSlot+5, nil)
		if h.expect(0, 1, 2, 3, 4); !slices.Equal(h.complete(1, first), want) {
			t.Errorf("with %v, the complete slots of sound are %v", then, h.complete(1, first))
		}
	}
}

func TestTwoPicturesInAUnitAreNoHole(t *testing.T) {
	const states25Hz = "\x00\x00\x01\x67\x42\xc0\x0a\xd9\x1e\xc0\x44\x00\x00\x03\x00\x04\x00\x00\x03\x00\xc8\x3c\x48\x99\x20"
	h := newHeadEnd(t)
	var m mpegts.Muxer
	m.AppendTables(nil, []*mpegts.Stream{h.stream})
	h.send(5*perSlot+6, func(frame int, _ []byte) []byte {
		if frame%2 == 1 {
			return nil
		}
		data := bytes.Repeat([]byte{0, 0, 1, 1, 0x80, 0xff, 0xff, 0xff, 0xff, 0xff}, 2)
		if frame%keyEvery == 0 {
			data[3] = 5
			data = append([]byte(states25Hz), data...)
		}
		pts := firstPTS + timeline.PTS(frame*frameTicks)
		return m.AppendUnit(nil, mpegts.Unit{Stream: h.stream, Timed: true, PTS: pts, DTS: pts, Data: data}, 0)
	})
	if got := h.complete(0, first); !slices.Equal(got, []int64{0, 1, 2, 3, 4}) {
		t.Errorf("the complete slots are %v\n%s", got, &h.log)
	}
}

// Frame 200 is a keyframe, and the first of slot 4.
func TestASlotThatStartsAtTheKeyframeAfterALossHasItsSound(t *testing.T) {
	h := newHeadEnd(t).withSound(func(float64) bool { return true })
	h.send(6*perSlot+5, func(frame int, p []byte) []byte {
		if frame == 185 {
			return nil
		}
		return p
	})
	h.expect(0, 1, 2, 4, 5)
	if got := h.complete(1, first); !slices.Equal(got, []int64{1, 2, 3, 4, 5}) {
		t.Errorf("the complete slots of sound are %v", got)
	}
}
