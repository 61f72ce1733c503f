//go:build system

package transcoder_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/hevc"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// Sixteen packets go from inside a picture, so its counter runs on, and ffmpeg's HEVC decoder would notice nothing.
func TestABurstInsideAPictureIsNeverPassedOn(t *testing.T) {
	const x265 = "-t 24 -an -c:v libx265 -preset ultrafast -x265-params keyint=15:qp=4:log-level=error:pools=none"
	read := func(stream []byte) (pictures [][]byte, losses int) {
		d := mpegts.Demuxer{OnUnit: func(u mpegts.Unit) { pictures = append(pictures, u.Data) }, OnLoss: func(*mpegts.Stream) { losses++ }}
		_, _ = d.Write(stream)
		d.OnLoss = nil
		_, _ = d.Write(make([]byte, mpegts.PacketSize)) // no packet, so what waits for a clock reference is let go
		return pictures, losses
	}
	for name, options := range map[string]string{"constant rate": " -muxrate 6M", "varying rate": "", "varying rate in 4:4:4": " -pix_fmt yuv444p"} {
		t.Run(name, func(t *testing.T) {
			stream := makeFeed(t, "25", x265+options)
			whole, losses := read(stream)
			if losses > 0 || len(whole) < 590 {
				t.Fatalf("the whole feed gives %d pictures and %d losses", len(whole), losses)
			}
			for _, after := range []int{len(stream) / 2, len(stream) * 3 / 4} {
				pictures, _ := read(withoutBurst(t, stream, after))
				var checker hevc.Checker
				for i, got := range pictures {
					if !strings.Contains(options, "muxrate") && checker.Check(got) == hevc.Damaged {
						continue // only a constant rate lets the demuxer tell
					}
					if !slices.ContainsFunc(whole, func(want []byte) bool { return bytes.Equal(got, want) }) {
						t.Errorf("picture %d is passed on with packets missing", i)
					}
				}
			}
		})
	}
}

func TestAnHEVCPictureWithAPieceMissingIncompletesItsSlotAtAnyRate(t *testing.T) {
	stream := makeFeed(t, "25", "-an -c:v libx265 -preset ultrafast -x265-params keyint=15:qp=4:log-level=error:pools=none")
	withEachFFmpeg(t, func(t *testing.T) {
		slot, damaged := time.Now().Unix()/2, false
		s := transcodeAt(t, stream, timeline.NewRatio(25, 1), slot, func(u *mpegts.Unit, key timeline.PTS) bool {
			const burst = 16 * 184
			if u.Key && !damaged && mpegts.Between(key, u.PTS) > 3200*time.Millisecond { // in the second slot
				from := len(u.Data) - burst - 1000
				u.Data, damaged = slices.Delete(u.Data, from, from+burst), true
			}
			return true
		})
		s.await(t, "the run's end", func() bool { return s.copies[0][slot+1] != nil || strings.Contains(s.log.String(), "ffmpeg ended") })
		if s.copies[0][slot+1] != nil {
			t.Error("the slot is complete")
		}
	})
}

// withoutBurst drops the first sixteen packets in a row, after a place in the stream, that only continue a picture.
func withoutBurst(t *testing.T, stream []byte, after int) []byte {
	inRow := 0
	for at := after - after%mpegts.PacketSize; at < len(stream); at += mpegts.PacketSize {
		if inRow++; stream[at+1] != 1 || stream[at+2] != 0 {
			inRow = 0
		} else if inRow == 16 {
			return slices.Concat(stream[:at-15*mpegts.PacketSize], stream[at+mpegts.PacketSize:])
		}
	}
	t.Fatal("no picture is large enough")
	return nil
}
