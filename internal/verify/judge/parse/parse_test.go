package parse

import (
	"bytes"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"lockstep/internal/verify/judge"
)

func read(t testing.TB, path string) []byte {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

const (
	playlistFile = "../../../packager/manifest/testdata/live.m3u8"
	mpdFile      = "../../../packager/manifest/testdata/live.mpd"
	mediaFile    = "../../../media/cmaf/testdata/ffmpeg-h264.mp4"
)

func slotAt(track string, tick int64) (int64, bool) {
	timescale, ok := map[string]int64{"720p": 60000, "360p": 30000, "audio": 48000}[track]
	return tick / max(2*timescale, 1), ok
}

func TestHLSAndDASHOfOneWindowAgree(t *testing.T) {
	hls, err := HLS(read(t, playlistFile))
	if err != nil {
		t.Fatal(err)
	}
	want := judge.Entry{
		Slot: 899000004, Name: 107880000480252, Length: 2002 * time.Millisecond, Target: 2, Gap: true,
		Date: time.Date(2026, 12, 23, 4, 26, 48, 4e6, time.UTC).UnixNano(),
	}
	if len(hls) != 10 || hls[2] != want {
		t.Fatalf("got %+v", hls)
	}
	_, tracks, err := DASH(read(t, mpdFile), slotAt)
	if err != nil || len(tracks["720p"]) != len(hls) {
		t.Fatalf("got %+v, %v", tracks, err)
	}
	for i, e := range tracks["720p"] {
		if e.Slot != hls[i].Slot || e.Gap != hls[i].Gap || e.Name != hls[i].Name || e.Init != hls[i].Init || (e.Length-hls[i].Length).Abs() > time.Microsecond {
			t.Errorf("DASH has %+v where HLS has %+v", e, hls[i])
		}
	}
}

func TestWhatAnMPDHidesHasNoLength(t *testing.T) {
	const slot, position = `(?s)(<Period id="899000008".*?)`, 6
	for name, edit := range map[string][2]string{
		"a Period that is left out": {`(?s)<Period id="899000008".*?</Period>`, ""},
		"a set that players skip":   {slot + `(<Representation id="360p")`, `$1<EssentialProperty schemeIdUri="urn:x"/>$2`},
	} {
		_, tracks, err := DASH(regexp.MustCompile(edit[0]).ReplaceAll(read(t, mpdFile), []byte(edit[1])), slotAt)
		if err != nil || tracks["360p"][position] != (judge.Entry{Slot: 899000008, Gap: true}) {
			t.Errorf("%s: got %+v, %v", name, tracks["360p"], err)
		}
	}
	if _, _, err := DASH(regexp.MustCompile(`<FailoverContent.*`).ReplaceAll(read(t, mpdFile), nil), slotAt); err == nil {
		t.Error("gaps with no mark parsed")
	}
}

func TestASegmentOfFFmpegIsSoundUntilItIsCut(t *testing.T) {
	file := read(t, mediaFile)
	start := bytes.Index(file, []byte("moof")) - 4
	init := ParseInit(file[:start])
	if shape := Segment(file[start:], init); init.Timescale == 0 || !shape.Sound || shape.Samples == 0 || shape.Shortest != shape.Longest {
		t.Fatalf("got %+v and %+v", init, shape)
	}
	if shape := Segment(file[start:len(file)-1], init); shape.Sound {
		t.Errorf("a segment without its last byte gave %+v", shape)
	}
}

func FuzzManifests(f *testing.F) {
	f.Add(read(f, playlistFile))
	f.Add(read(f, mpdFile))
	f.Fuzz(func(t *testing.T, text []byte) {
		if entries, err := HLS(text); err == nil && len(entries) == 0 {
			t.Error("a playlist with no entry parsed")
		}
		_, tracks, _ := DASH(text, slotAt)
		for _, entries := range tracks {
			if n := len(entries) - 1; n >= 0 && entries[n].Slot-entries[0].Slot != int64(n) {
				t.Errorf("slots are missing from %+v", entries)
			}
		}
	})
}

func FuzzSegment(f *testing.F) {
	f.Add(read(f, mediaFile))
	f.Add(read(f, "../../../media/cenc/testdata/h264.mp4"))
	f.Fuzz(func(t *testing.T, body []byte) {
		if Outline(Decrypted(body, ParseInit(body), [16]byte{})) != Outline(body) {
			t.Error("decrypting changed the samples' sizes")
		}
		if shape := Segment(body, ParseInit(body)); shape.Sound && (shape.Samples <= 0 || shape.Shortest > shape.Longest) {
			t.Errorf("sound, but %+v", shape)
		}
	})
}

func TestACarriedTokenIsNoPartOfAName(t *testing.T) {
	plain := read(t, playlistFile)
	carrying := regexp.MustCompile(`\.m4s|\.mp4`).ReplaceAll(plain, []byte("$0?token={$$token}&user={$$user}"))
	carrying = bytes.Replace(carrying, []byte("#EXT-X-TARGET"), []byte("#EXT-X-DEFINE:QUERYPARAM=\"token\"\n#EXT-X-TARGET"), 1)
	want, _ := HLS(plain)
	if got, err := HLS(carrying); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}
