package cmaf

import (
	"bytes"
	"encoding/hex"
	"os"
	"testing"
)

func canonical(t *testing.T, segment []byte, delay int64) ([]byte, Init) {
	t.Helper()
	out, err := Canonical(segment, 30000, delay)
	if err != nil {
		t.Fatal(err)
	}
	in, err := ParseInit(out)
	if err != nil {
		t.Fatal(err)
	}
	return out, in
}

func TestInitsThatMeanTheSameAreTheSameBytes(t *testing.T) {
	avc, _ := recorded(t, "ffmpeg-h264.mp4")
	hevc, _ := os.ReadFile("testdata/ffmpeg-pq.init")
	aac, _ := recorded(t, "ffmpeg-aac.mp4")
	told := testAudio
	told.Config = []byte{0x11, 0x90, 0x56, 0xe5, 0}
	for name, pair := range map[string][2][]byte{
		"dates":           {avc, patched(patched(avc, "mvhd", 4, 3e9), "tkhd", 8, 3e9)},
		"timescale":       {avc, patched(avc, "mdhd", 12, 90000)},
		"track number":    {avc, patched(patched(avc, "tkhd", 12, 7), "trex", 4, 7)},
		"sample defaults": {avc, patched(avc, "trex", 12, 1001)},
		"muxer's version": {avc, renamed(avc, "Lavf", "Xavf")},
		"square pixels":   {avc, renamed(avc, "pasp", "free")},
		"encoder's note":  {hevc, renamed(hevc, "x265 (build", "x265 [build")},
		"bitrate":         {aac, patched(aac, "esds", 22, 999)},
		"channel count":   {aac, patched(aac, "mp4a", 16, 6<<16|16)},
		"no SBR":          {testAudio.Init(), told.Init()},
	} {
		one, _ := canonical(t, pair[0], 0)
		other, _ := canonical(t, pair[1], 0)
		if bytes.Equal(pair[0], pair[1]) || !bytes.Equal(one, other) {
			t.Errorf("%s: two inits that differ only in that are not one", name)
		}
	}
	if same, _ := canonical(t, testVideo.Init(), 0); !bytes.Equal(same, testVideo.Init()) {
		t.Error("our own init segment is not canonical")
	}
}

func TestCanonicalKeepsWhatManifestsNeed(t *testing.T) {
	for file, want := range map[string]Colour{"hlg": {9, 18, 9, false}, "pq": {9, 16, 9, false}} {
		init, err := os.ReadFile("testdata/ffmpeg-" + file + ".init")
		if err != nil {
			t.Fatal(err)
		}
		// Without a colr box only the SPS says it.
		if _, in := canonical(t, renamed(init, "colr", "free"), 2002); in.Colour != want || in.Delay != 2002 {
			t.Errorf("%s: got %+v after %d ticks; want %+v", file, in.Colour, in.Delay, want)
		}
	}
	const norwegian = ('n'&31)<<26 | ('o'&31)<<21 | ('r'&31)<<16
	if _, in := canonical(t, patched(testAudio.Init(), "mdhd", 20, norwegian), 0); in.Language != "nor" {
		t.Errorf("got the language %q", in.Language)
	}
}

func TestEveryFormOfHEAACIsDescribedByItsOutput(t *testing.T) {
	for config, codec := range map[string]string{
		"2b118800": "mp4a.40.5", "eb098800": "mp4a.40.29", "131056e598": "mp4a.40.5", "130856e59d4880": "mp4a.40.29",
	} {
		specific, _ := hex.DecodeString(config)
		_, in := canonical(t, AAC{Timescale: 24000, SampleRate: 24000, Channels: 1, Config: specific}.Init(), 0)
		if in.Codec != codec || in.SampleRate != 48000 || in.Channels != 2 {
			t.Errorf("%s: got %s, %d Hz, %d channels", config, in.Codec, in.SampleRate, in.Channels)
		}
	}
}
