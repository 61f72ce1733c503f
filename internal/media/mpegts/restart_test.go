package mpegts

import (
	"bytes"
	"testing"

	"lockstep/internal/media/timeline"
)

func TestACounterThatRestartsBetweenWholeUnitsIsNoLoss(t *testing.T) {
	const soundTicks = 3 * 1920
	picture, frames := []byte{0, 0, 1, 5, 0x80, 0xff}, bytes.Repeat([]byte{0xff, 0xf1, 0x4c, 0x80, 0x01, 0x3f, 0xfc, 0, 0}, 3)
	for name, c := range map[string]struct {
		kind   Coding
		data   []byte
		times  [3]timeline.PTS // the counter jumps to the last
		isLoss bool
	}{
		"pictures":                    {typeH264, picture, [...]timeline.PTS{0, 3600, 7200}, false},
		"pulldown":                    {typeH264, picture, [...]timeline.PTS{0, 3003, 7508}, false},
		"a missing picture":           {typeH264, picture, [...]timeline.PTS{0, 3600, 10800}, true},
		"one missing under pulldown":  {typeH264, picture, [...]timeline.PTS{0, 4505, 12013}, true},
		"a step back":                 {typeH264, picture, [...]timeline.PTS{0, 3600, 0}, true},
		"sound":                       {typeADTS, frames, [...]timeline.PTS{0, soundTicks, 2 * soundTicks}, false},
		"under a frame between files": {typeADTS, frames, [...]timeline.PTS{0, soundTicks, 2*soundTicks + 900}, false},
		"a missing frame":             {typeADTS, frames, [...]timeline.PTS{0, soundTicks, 2*soundTicks + 1920}, true},
		"frames that cannot be read":  {typeADTS, make([]byte, 27), [...]timeline.PTS{0, soundTicks, 2 * soundTicks}, true},
	} {
		for counter := byte(3); counter < 16; counter++ {
			var m Muxer
			s := NewStream(video.PID, c.kind)
			stream := m.AppendTables(nil, []*Stream{s})
			for i, at := range c.times {
				if i == len(c.times)-1 {
					m.counters[s.PID] = counter
				}
				stream = m.AppendUnit(stream, Unit{Stream: s, Timed: true, PTS: at, DTS: at, Data: c.data}, 0)
			}
			isLoss := false
			d := Demuxer{OnLoss: func(*Stream) { isLoss = true }}
			if _, _ = d.Write(stream); isLoss != c.isLoss {
				t.Errorf("%s, with a jump to %d, is a loss: %v", name, counter, isLoss)
			}
		}
	}
}
