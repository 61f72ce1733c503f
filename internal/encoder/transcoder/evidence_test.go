package transcoder

import (
	"slices"
	"testing"
	"time"

	measuring "lockstep/internal/encoder/evidence"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/evidence"
)

// evidenceOf returns that of a slot of 100 HEVC keyframes, given what arrives of each.
func evidenceOf(arrives func(number int) []byte) outcome.Evidence {
	r := &Run{cfg: &config.Channel{Segment: timeline.NewRatio(2, 1)}, input: &input{stream: &mpegts.Stream{Type: 0x24, Kind: mpegts.Pictures}}}
	for number := range 100 {
		data := arrives(number)
		if data != nil {
			r.notePayload(mpegts.Unit{Stream: r.input.stream, Timed: true, Key: true, PTS: timeline.PTS(number) * timeline.PTSRate / 50, Data: data})
		}
	}
	fingerprint, size := r.input.payload.Of(0, 2*time.Second)
	return outcome.Evidence{Measured: true, Fingerprint: fingerprint, Size: size}
}

// Alone, a site cannot tell the first from a feed of half the rate, nor the second from one whose slices are padded.
func TestDamageThatOneSiteCannotTellLosesToAWholeFeed(t *testing.T) {
	picture := greyHEVC(t)
	cut := slices.Concat(picture[:len(picture)-8], picture[len(picture)-4:])
	whole := evidenceOf(func(int) []byte { return picture })
	for name, arrives := range map[string]func(int) []byte{
		"every second picture of fifty is missing": func(number int) []byte { return [][]byte{picture, nil}[number%2] },
		"a piece of the first picture is missing":  func(number int) []byte { return [][]byte{cut, picture}[min(number, 1)] },
	} {
		for _, third := range []outcome.Evidence{whole, {}} {
			ranking := evidence.Rank(evidence.Set{evidenceOf(arrives), whole, third}, 0)
			if ranking[0].Level == 0 || ranking[1].Level != 0 {
				t.Errorf("%s, and the third site states %q: the ranking is %v", name, third, ranking)
			}
		}
	}
}

func TestAStillPictureThatBeginsAtASlotsLastFrameCountsInThatSlot(t *testing.T) {
	grid, err := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(25, 1), timeline.Ratio{}, 0)
	if err != nil {
		t.Fatal(err)
	}
	var readings measuring.Readings
	meter := measuring.PictureMeter(40 * time.Millisecond)
	for frame := range int64(60) {
		level := byte(100 + 50*(frame%2))
		if frame >= 49 {
			level = 200
		}
		readings.Add(grid.FrameTime(frame), grid.FrameTime(frame+1), meter.Read(slices.Repeat([]byte{level}, meter.Size)))
	}
	c := cutter{run: &Run{lane: picturesLane}, track: &config.Track{Grid: grid}}
	if readings.Of(c.measuredTime(0)).Frozen == 0 {
		t.Error("nothing is frozen in the slot")
	}
}
