package transcoder

import (
	"bytes"
	"testing"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/nal"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
)

// checks is a process that only counts the checks that fail.
type checks struct {
	Process
	failed int
}

func (c *checks) Vet(check func() error) {
	if check() != nil {
		c.failed++
	}
}

// greyHEVC returns a keyframe with start codes.
func greyHEVC(t *testing.T) (picture []byte) {
	grid, _ := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(25, 1), timeline.Ratio{}, 0)
	track := slate.Track{Grid: grid, Width: 640, Height: 360, Like: cmaf.Init{Kind: cmaf.Video, Codec: "hvc1.1.6.L93.90"}}
	samples, err := cmaf.Samples(track.Segment(0), cmaf.Init{TrackID: 1})
	if err != nil {
		t.Fatal(err)
	}
	for rest := samples[0].Data; len(rest) > 0; {
		end := nal.LengthSize + int(rest[2])<<8 + int(rest[3])
		picture, rest = append(append(picture, 0, 0, 1), rest[nal.LengthSize:end]...), rest[end:]
	}
	return picture
}

func TestOnlyAFeedThatUsuallyReadsWholeIsHeldToIt(t *testing.T) {
	whole, stream := greyHEVC(t), &mpegts.Stream{Type: 0x24}
	padded := append(bytes.Clone(whole), 0xff, 0xff)
	for name, c := range map[string]struct{ paddedEvery, want int }{"never": {1000, 0}, "seldom": {20, 10}, "often": {3, 1}, "always": {1, 0}} {
		process := &checks{}
		r := &Run{feed: &feed{common: &common{}}, process: process}
		r.feed.now.Mono = -1 // before anything is said
		for group := 1; group <= 201; group++ {
			picture := whole
			if group%c.paddedEvery == 0 {
				picture = padded
			}
			cut := len(picture) - 5 // a picture may take several units
			r.vet(mpegts.Unit{Stream: stream, Timed: true, Key: true, Data: picture[:cut]})
			r.vet(mpegts.Unit{Stream: stream, Data: picture[cut:]})
		}
		if process.failed != c.want {
			t.Errorf("in a feed that is %s padded, %d pictures are refused, want %d", name, process.failed, c.want)
		}
	}
}
