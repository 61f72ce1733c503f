package presentation

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func track(kind config.Kind, rate timeline.Ratio) *config.Track {
	t := &config.Track{Kind: kind}
	if kind == config.Video {
		t.Width, t.Height = 640, 360
	}
	t.Grid, _ = timeline.NewGrid(timeline.NewRatio(2, 1), rate, timeline.Ratio{}, 48000)
	return t
}

var pictures = track(config.Video, timeline.NewRatio(25, 1))

func declared(tb testing.TB, t *config.Track, d config.Format) Format {
	f, err := Format{}.Under(t, d)
	if err != nil {
		tb.Fatal(err)
	}
	return f
}

func TestEveryDeclarationGivesAFormatThatMeetsIt(t *testing.T) {
	check := func(track *config.Track, d config.Format, sampleRate int) {
		f := declared(t, track, d)
		if misfit := Misfit(&f.Parsed, d); misfit != "" || f.Parsed.Delay != track.DelayTicks(d) || f.Parsed.SampleRate != sampleRate {
			t.Errorf("%+v gives %+v: %s", d, f.Parsed, misfit)
		}
		if again, _ := f.Under(track, d); again.Digest != f.Digest {
			t.Errorf("%+v changes a format that meets it", d)
		}
	}
	for _, codec := range []config.Codec{"", config.H264, config.HEVC} {
		for _, colour := range []config.Colour{"", config.BT709, config.PQ, config.HLG} {
			check(pictures, config.Format{Codec: codec, Colour: colour, Delay: 2, HasDelay: true}, 0)
		}
	}
	for codec, samples := range map[config.Codec]int64{config.AAC: 1024, config.HEAAC: 2048, config.AC3: 1536, config.EAC3: 1536} {
		for _, layout := range []config.Layout{"", config.Mono, config.Stereo, config.Surround51} {
			check(track(config.Audio, timeline.NewRatio(48000, samples)), config.Format{Codec: codec, Layout: layout, Delay: 100, HasDelay: true}, 48000)
		}
	}
	check(track(config.Audio, timeline.NewRatio(48000, 1024)), config.Format{Layout: config.Surround71}, 48000)
	check(track(config.Audio, timeline.NewRatio(48000, 2048)), config.Format{Codec: config.HEAACv2, Layout: config.Stereo}, 48000)
}

func TestADeclarationKeepsWhatItDoesNotName(t *testing.T) {
	was := declared(t, pictures, config.Format{Codec: config.HEVC, Delay: 2, HasDelay: true})
	f, err := was.Under(pictures, config.Format{Colour: config.PQ})
	if err != nil || f.Parsed.Family() != "HEVC" || f.Parsed.Delay != was.Parsed.Delay || f.Parsed.Colour != config.PQ.CodePoints() {
		t.Errorf("the format is %+v: %v", f.Parsed, err)
	}
}

// A record that changed with the sender would cross every link again, just after a takeover.
func TestAnotherSitesInitSegmentInTheSameFormatChangesNoRecord(t *testing.T) {
	ch := &config.Channel{Tracks: []config.Track{*track(config.Audio, timeline.NewRatio(375, 8))}}
	var r Record
	for n, own := range [][]byte{{0x11, 0x90}, {0x11, 0x90, 0x56, 0xe5, 0x00}, {0x11, 0x90, 0x00}} {
		f, err := NewFormat(ch, 0, int64(n), Published, cmaf.AAC{Timescale: 48000, SampleRate: 48000, Channels: 2, Config: own}.Init())
		if changed := r.Add(f); err != nil || changed != (n == 0) {
			t.Errorf("%x: changed is %v: %v", own, changed, err)
		}
	}
}

func someFormats(tb testing.TB, random *rand.Rand) (formats []Format) {
	for range random.IntN(12) {
		f := declared(tb, pictures, config.Format{Delay: random.Int64N(3), HasDelay: true})
		f.Track, f.From, f.Source = uint8(random.IntN(2)), random.Int64N(10), Source(random.IntN(4))
		formats = append(formats, f)
	}
	return formats
}

func TestStoresThatExchangeTheirRecordsComeToAgree(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var records [3]Record
		for i := range records {
			for _, f := range someFormats(t, random) {
				records[i].Add(f)
			}
		}
		for range 2 {
			for i := range records {
				heard, err := Decode(records[(i+1)%3].Encode())
				if err != nil {
					t.Fatal(err)
				}
				records[i].Merge(heard)
			}
		}
		if want := records[0].Encode(); !bytes.Equal(records[1].Encode(), want) || !bytes.Equal(records[2].Encode(), want) {
			t.Errorf("seed %d: the records still differ", seed)
		}
	}
}

func TestARecordWithFieldsOfALaterReleaseIsRead(t *testing.T) {
	f, extra := declared(t, pictures, config.Format{}), "a key"
	c := codec.Coder{Buf: append(make([]byte, 4), magic...)}
	whole := c.BeginFrame()
	codec.Slice(&c, &[]Format{f}, 1, func(c *codec.Coder, f *Format) {
		defer c.EndFrame(c.BeginFrame())
		c.Buf = append(c.Buf, 1, 14, byte(Agreed)) // track 1, from slot 7
		codec.Bytes(c, &f.Init)
		codec.Bytes(c, &extra)
	})
	c.Buf = append(c.Buf, 0, 0, byte(outcome.Newest), 0, 0) // no keys, blackouts, bitrates or first keys
	codec.Bytes(&c, &extra)
	c.EndFrame(whole)
	r, err := Decode(c.Buf)
	if err != nil {
		t.Fatal(err)
	}
	if got, _ := r.At(1, 7); got.Digest != f.Digest || got.From != 7 || got.Source != Agreed {
		t.Errorf("the format is %+v", got)
	}
}

func FuzzDecode(f *testing.F) {
	r := Record{formats: someFormats(f, rand.New(rand.NewPCG(1, 0)))}
	f.Add(r.Encode())
	f.Add(protectedRecord.Encode())
	f.Fuzz(func(t *testing.T, coded []byte) {
		r, err := Decode(coded)
		if err != nil {
			return
		}
		if again, err := Decode(r.Encode()); err != nil || !bytes.Equal(again.Encode(), r.Encode()) {
			t.Errorf("a record does not survive its coding: %v", err)
		}
	})
}
