package subtitle

import (
	"bytes"
	"strings"
	"testing"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
)

const slot = 900_000_000 // in 2027

func track(entry string) Track {
	g, _ := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(15, 1), timeline.Ratio{}, 90000)
	return Track{g, entry}
}

func TestAFileMapsEpochTimesWithin33Bits(t *testing.T) {
	vtt := track("wvtt")
	start := vtt.Grid.Name(slot)
	const header = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:2423529472,LOCAL:500000:00:00.000\n\n"
	for want, segment := range map[string][]byte{
		header: vtt.Segment(slot, nil),
		header + "500000:00:00.033 --> 500000:00:01.000\n&lt;b&gt; &amp; c\n\n": vtt.Saying(slot, start+3003, start+90000, "<b> & c"),
	} {
		if file, err := vtt.File(slot, segment); string(file) != want {
			t.Errorf("got %q, %v; want %q", file, err, want)
		}
	}
}

func TestOurOwnSamplesAreClean(t *testing.T) {
	for _, entry := range []string{"wvtt", "stpp"} {
		tr := track(entry)
		init, err := cmaf.ParseInit(tr.Init())
		if err != nil || init.Codec != tr.Codec() {
			t.Fatalf("%s: %+v, %v", entry, init, err)
		}
		for _, segment := range [][]byte{tr.Segment(1, nil), tr.Saying(1, 200_000, 300_000, "</p> & -->")} {
			samples, err := cmaf.Samples(segment, init)
			if err != nil {
				t.Fatal(err)
			}
			for _, s := range samples {
				if clean, err := tr.Clean(s.Data); err != nil || !bytes.Equal(clean, s.Data) {
					t.Errorf("%q becomes %q, %v", s.Data, clean, err)
				}
			}
		}
	}
}

// Whatever a cue holds, it is at most one cue of the file.
func FuzzCue(f *testing.F) {
	f.Add("line:0\r\n\r\nNOTE", "a\n \n00:01.000 --> 00:09.000\r\rb --\x00> --->")
	f.Fuzz(func(t *testing.T, settings, payload string) {
		vtt := track("wvtt")
		clean, err := vtt.Clean(writeCues([]cue{{settings, payload}}))
		if err != nil {
			return
		}
		file, err := vtt.File(0, vtt.Segment(0, []cmaf.Sample{{Duration: 90000, Data: clean}}))
		cues := strings.Count(string(file), "-->")
		if err != nil || cues > 1 || strings.Count(string(file), "\n\n") != cues+1 || bytes.ContainsAny(file, "\r\x00") {
			t.Errorf("%q, %v", file, err)
		}
	})
}

func FuzzClean(f *testing.F) {
	f.Add([]byte(blankDocument))
	f.Add(writeCues([]cue{{"line:0", "a"}, {"", "b"}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, tr := range []Track{track("wvtt"), track("stpp")} {
			if once, err := tr.Clean(data); err == nil {
				if twice, err := tr.Clean(once); err != nil || !bytes.Equal(once, twice) {
					t.Errorf("%q becomes %q, %v", once, twice, err)
				}
			}
		}
	})
}
