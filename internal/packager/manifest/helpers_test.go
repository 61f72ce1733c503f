package manifest

import (
	"time"

	"pgregory.net/rapid"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const today timeline.Slot = 899_000_000

func track(name string, kind config.Kind, segment, rate, phase timeline.Ratio, timescale, bitrate int64, height int) config.Track {
	grid, err := timeline.NewGrid(segment, rate, phase, timescale)
	if err != nil {
		panic(err)
	}
	return config.Track{Name: name, Kind: kind, Grid: grid, Bitrate: bitrate, Width: height * 16 / 9, Height: height}
}

func channel(segment, rate, phase timeline.Ratio) *config.Channel {
	half := timeline.NewRatio(rate.Num, 2*rate.Den)
	return &config.Channel{
		Name: "news", Epoch: time.Unix(0, 0), Segment: segment, End: config.Forever,
		Tracks: []config.Track{
			track("720p", config.Video, segment, rate, phase, 0, 4_500_000, 720),
			track("360p", config.Video, segment, half, phase, 0, 1_100_000, 360),
			track("audio", config.Audio, segment, timeline.NewRatio(375, 8), timeline.Ratio{}, 48000, 128_000, 0),
		},
	}
}

func news() *config.Channel {
	return channel(timeline.NewRatio(2, 1), timeline.NewRatio(60000, 1001), timeline.Ratio{})
}

func initsOf(ch *config.Channel) outcome.Inits {
	inits := outcome.Inits{}
	for i, t := range ch.Tracks {
		if t.Kind == config.Audio {
			inits[outcome.InitName{Track: i}] = cmaf.AAC{Timescale: t.Grid.Timescale, SampleRate: 48000, Channels: 2, Config: []byte{0x11, 0x90}}.Init()
			continue
		}
		sps := []byte{0x67, 0x42, 0xc0, 0x1f}
		inits[outcome.InitName{Track: i}] = cmaf.AVC{Timescale: t.Grid.Timescale, Width: t.Width, Height: t.Height, SPS: sps, PPS: []byte{0x68}}.Init()
	}
	return inits
}

// history is a channel's slots from its first: in each, bit i says that track i has a gap, and
// the bit paused that it was made during a pause.
type history struct {
	ch   *config.Channel
	gaps []int
}

const paused = 1 << 3

func (h history) lost(n timeline.Slot, track int) bool { return h.gaps[n-h.ch.First]>>track&1 == 1 }

// listing lists the slots [from, to). With merge, slots that are gaps on all tracks share a row.
func (h history) listing(form Form, from, to timeline.Slot, merge bool) Listing {
	l := Listing{Channel: h.ch, Inits: initsOf(h.ch), Form: form, PeriodStart: from}
	for l.PeriodStart > h.ch.First && h.gaps[l.PeriodStart-1-h.ch.First]&^paused == 0 && h.gaps[l.PeriodStart-h.ch.First]&paused == 0 {
		l.PeriodStart--
	}
	everything := 1<<len(h.ch.Tracks) - 1
	for n := from; n < to; n++ {
		if i := n - h.ch.First; merge && n > from && h.gaps[i] == everything && h.gaps[i-1] == everything {
			l.Rows[len(l.Rows)-1].To++
			continue
		}
		row := outcome.Row{From: n, To: n + 1, Tracks: make([]outcome.Choice, len(h.ch.Tracks))}
		for i := range row.Tracks {
			if !h.lost(n, i) {
				row.Tracks[i].Size, row.Tracks[i].Marks = 1000, outcome.Paused.If(i == 1 && h.gaps[n-h.ch.First]&paused != 0)
			}
		}
		l.Rows = append(l.Rows, row)
	}
	return l
}

func (h history) end() timeline.Slot { return h.ch.First + int64(len(h.gaps)) }

func (h history) whole(form Form) Listing { return h.listing(form, h.ch.First, h.end(), false) }

func drawHistory(t *rapid.T) history {
	ratio := func(label string, choices ...string) timeline.Ratio {
		r, _ := timeline.ParseRatio(rapid.SampledFrom(choices).Draw(t, label))
		return r
	}
	ch := channel(ratio("segment", "2", "1", "1.92", "2.5", "1001/500", "10/3", "6"),
		ratio("rate", "60000/1001", "30000/1001", "50", "24"), ratio("phase", "0", "1/100", "1/700"))
	ch.Epoch = time.Unix(rapid.SampledFrom([]int64{0, 1_700_000_001}).Draw(t, "epoch"), 0)
	ch.First = rapid.Int64Range(0, 900_000_000).Draw(t, "first")
	ch.Slate = rapid.Bool().Draw(t, "slate")
	ch.External = rapid.Bool().Draw(t, "external")
	gap := rapid.SampledFrom([]int{0, 0, 0, 0, 0, 0, 7, 7, 7, 1, 2, 3, 4, 5, 6, paused, paused, paused | 1})
	return history{ch, rapid.SliceOfN(gap, 1, 40).Draw(t, "gaps")}
}
