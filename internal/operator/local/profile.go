package local

import (
	"fmt"
	"math"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const referenceSegment = 2 * time.Second

// The places of the reference load.
var (
	SiteNames   = [outcome.Sites]string{"ashford", "brennan-point", "coralline"}
	RegionNames = []string{"north", "east", "south", "west"}
)

var (
	ntsc60, ntsc30 = timeline.NewRatio(60000, 1001), timeline.NewRatio(30000, 1001)
	pal50, pal25   = timeline.NewRatio(50, 1), timeline.NewRatio(25, 1)

	// rateMix has the reference load's shares, 4:3:2:1, and every rate among its first four.
	rateMix = []timeline.Ratio{ntsc60, ntsc30, pal50, pal25, ntsc60, ntsc30, ntsc60, pal50, ntsc30, ntsc60}

	ladder = []config.Track{
		{Name: "1080p", Kind: config.Video, Bitrate: 7_500_000, Width: 1920, Height: 1080},
		{Name: "720p", Kind: config.Video, Bitrate: 4_500_000, Width: 1280, Height: 720},
		{Name: "540p", Kind: config.Video, Bitrate: 2_400_000, Width: 960, Height: 540},
		{Name: "360p", Kind: config.Video, Bitrate: 1_100_000, Width: 640, Height: 360},
		{Name: "180p", Kind: config.Video, Bitrate: 400_000, Width: 320, Height: 180},
		{Name: "audio", Kind: config.Audio, Bitrate: 128_000},
	}
)

// ChannelName returns the name of generated channel i, counted from 0.
func ChannelName(i int) string { return fmt.Sprintf("ch%03d", i+1) }

// ReferenceChannel returns channel i, counted from 0, of the reference load. Its first slot is the
// first that starts at or after start.
func ReferenceChannel(i int, bitrateScale float64, start time.Time) *config.Channel {
	return referenceChannel(i, bitrateScale, referenceSegment, start)
}

func referenceChannel(i int, bitrateScale float64, segment time.Duration, start time.Time) *config.Channel {
	ch := &config.Channel{
		Name: ChannelName(i), Epoch: time.Unix(0, 0).UTC(), End: config.Forever,
		Segment: timeline.NewRatio(segment.Milliseconds(), 1000), Offset: timeline.NewRatio(0, 1),
	}
	ch.First = ch.SlotFrom(start)
	for rank, track := range ladder {
		rate, timescale := rateMix[i%len(rateMix)], int64(0)
		switch {
		case track.Kind == config.Audio:
			rate, timescale = timeline.NewRatio(config.DefaultAudioClock, 1024), config.DefaultAudioClock
		case rate == ntsc60 && rank >= 2:
			rate = ntsc30
		}
		grid, err := timeline.NewGrid(ch.Segment, rate, timeline.Ratio{}, timescale)
		if err != nil {
			panic(err) // the rates are constants of this file, and Mix.check bounds the segment
		}
		track.Grid, track.Bitrate = grid, max(1, int64(math.Round(float64(track.Bitrate)*bitrateScale)))
		ch.Tracks = append(ch.Tracks, track)
	}
	return ch
}

// ReferenceInputs returns the reference load's paths from the source to each site.
func ReferenceInputs(dropouts bool) (inputs [outcome.Sites]config.Input) {
	for i, delay := range []time.Duration{40, 90, 180} {
		inputs[i] = config.Input{Delay: delay * time.Millisecond, Jitter: 20 * time.Millisecond}
		if dropouts {
			inputs[i].Dropout, inputs[i].DropoutEvery = 300*time.Millisecond, 10*time.Minute
		}
	}
	return inputs
}
