package mpegts

import (
	"bytes"
	"slices"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/test/openbug"
)

// The message fits its unit, but its type needs a UUID of 16 bytes. ffmpeg ends at it, as it does at one that does not fit.
func TestUserDataThatIsTooShortForItsUUIDIsKeptFromFFmpeg(t *testing.T) {
	marked := openbug.Expect(t, "short-vendor-sei-stops-hevc", "is passed on")
	message, slice := []byte{0, 0, 1, 0x4e, 1, 5, 4, 'l', 'e', 'n', 's', 0x80}, []byte{0, 0, 1, 0x26, 1, 0xaf, 7}
	got := Unit{Stream: &Stream{Type: typeHEVC}, Data: slices.Concat(message, slice)}.WithoutFlawedSEI()
	if !bytes.Equal(got.Data, slice) {
		marked.Errorf("the message is passed on: %x", got.Data)
	}
}

func TestACounterThatRestartsBetweenWholeUnitsIsNoLoss(t *testing.T) {
	marked := openbug.Expect(t, "counters-that-restart-make-gaps", "a restart from 9")
	lossesAtRestartFrom := func(counter byte) (losses int) {
		var m Muxer
		s := &Stream{PID: video.PID, Type: typeH264, Kind: Pictures}
		stream := m.AppendTables(nil, []*Stream{s})
		for i := range 4 {
			unit := m.AppendUnit(nil, Unit{Stream: s, Timed: true, PTS: 3600 * timeline.PTS(i), DTS: 3600 * timeline.PTS(i), Data: []byte{0, 0, 1, 5, 0x80, 0xff}}, 0)
			if i >= 2 {
				unit[3] = unit[3]&0xf0 | (counter + byte(i-2))
			}
			stream = append(stream, unit...)
		}
		d := Demuxer{OnLoss: func(*Stream) { losses++ }}
		_, _ = d.Write(stream)
		return losses
	}
	if losses := lossesAtRestartFrom(0); losses > 0 {
		t.Fatalf("a restart from 0 counts as %d losses", losses)
	}
	if losses := lossesAtRestartFrom(9); losses > 0 {
		marked.Errorf("a restart from 9 counts as %d losses", losses)
	}
}
