package cmaf

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

var (
	testVideo = AVC{Timescale: 30000, Width: 640, Height: 360, SPS: []byte{0x67, 0x42, 0xc0, 0x1e, 1}, PPS: []byte{0x68, 1}}
	testAudio = AAC{Timescale: 48000, SampleRate: 48000, Channels: 2, Config: []byte{0x11, 0x90}}
	videoInit = Init{Kind: Video, TrackID: 1, Timescale: 30000, Codec: "avc1.42c01e", Width: 640, Height: 360,
		Config: "\x01\x42\xc0\x1e\xff\xe1\x00\x05\x67\x42\xc0\x1e\x01\x01\x00\x02\x68\x01"}
	testChunk = Chunk{Sequence: 7, DecodeTime: 53940000000887, SampleDuration: 1001, Sizes: []uint32{5, 3}, FirstIsSync: true}
)

func segmentOf(c Chunk) []byte {
	segment := AppendChunkHeader(AppendSegmentType(nil), c)
	for _, size := range c.Sizes {
		segment = append(segment, make([]byte, size)...)
	}
	return segment
}

func moofOf(c Chunk) []byte {
	header := AppendChunkHeader(nil, c)
	return header[:len(header)-MinHeaderSize]
}

// recorded returns the init segment and the media of a track that ffmpeg 5.1 wrote.
func recorded(t testing.TB, name string) (init, media []byte) {
	file, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	moovAt := bytes.Index(file, []byte("moov")) - 4
	end := moovAt + int(binary.BigEndian.Uint32(file[moovAt:]))
	return file[:end], file[end:]
}

// patched overwrites the 32-bit field that lies offset bytes into the body of the named box.
func patched(b []byte, box string, offset int, value uint32) []byte {
	b = bytes.Clone(b)
	binary.BigEndian.PutUint32(b[bytes.Index(b, []byte(box))+4+offset:], value)
	return b
}

func renamed(b []byte, from, to string) []byte { return bytes.Replace(b, []byte(from), []byte(to), 1) }

func TestWrittenInitParses(t *testing.T) {
	audioInit := Init{Kind: Audio, TrackID: 1, Timescale: 48000, Codec: "mp4a.40.2", SampleRate: 48000, Channels: 2, Config: "\x11\x90"}
	for want, b := range map[Init][]byte{videoInit: testVideo.Init(), audioInit: testAudio.Init()} {
		if got, err := ParseInit(b); err != nil || got != want {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

func TestWrittenChunkParses(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := Chunk{
			Sequence:       rapid.Uint32().Draw(t, "sequence"),
			DecodeTime:     rapid.Int64Range(0, 1<<53).Draw(t, "time"),
			SampleDuration: rapid.Int64Range(1, 500_000).Draw(t, "duration"),
			Sizes:          rapid.SliceOfN(rapid.Uint32Range(1, 99), 1, 200).Draw(t, "sizes"),
			FirstIsSync:    rapid.Bool().Draw(t, "first"),
			RestAreSync:    rapid.Bool().Draw(t, "rest"),
		}
		segment, samples := segmentOf(c), int64(len(c.Sizes))
		want := Fragment{
			Sequence: c.Sequence, DecodeTime: c.DecodeTime, Samples: samples, Duration: samples * c.SampleDuration,
			SampleDuration: c.SampleDuration, FirstIsSync: c.FirstIsSync, DataOffset: int64(len(moofOf(c)) + MinHeaderSize),
		}
		want.DataBytes = int64(len(segment)-len(AppendSegmentType(nil))) - want.DataOffset
		if got, err := ParseSegment(segment, videoInit); err != nil || got[0] != want {
			t.Fatalf("got %+v, %v; want %+v", got, err, want)
		}
	})
}

func TestTracksFromFFmpeg(t *testing.T) {
	for _, c := range []struct {
		file, codec         string
		timescale, duration int64
	}{
		{"ffmpeg-h264.mp4", "avc1.64000a", 30000, 1001},
		{"ffmpeg-hevc.mp4", "hvc1.1.6.L30.90", 12800, 512},
		{"ffmpeg-aac.mp4", "mp4a.40.2", 48000, 1024},
	} {
		init, media := recorded(t, c.file)
		in, err := ParseInit(init)
		if err != nil || in.Codec != c.codec || in.Timescale != c.timescale {
			t.Fatalf("%s: got %+v, %v", c.file, in, err)
		}
		fragments, err := ParseSegment(media, in)
		if err != nil {
			t.Fatalf("%s: %v", c.file, err)
		}
		var samples int64
		for _, f := range fragments {
			if f.DecodeTime != samples*c.duration || f.SampleDuration != c.duration || !f.FirstIsSync {
				t.Errorf("%s: after %d samples got %+v", c.file, samples, f)
			}
			samples += f.Samples
		}
		if samples != 6 {
			t.Errorf("%s: got %d samples, want 6", c.file, samples)
		}
	}
}

// ffmpeg's sample entries say two channels for all of these, and a rate of 0 for 96 kHz.
func TestChannelsAndRateComeFromTheCodecsOwnBox(t *testing.T) {
	for _, c := range []struct {
		file, codec    string
		channels, rate int
	}{
		{"aac-mono", "mp4a.40.2", 1, 48000},
		{"aac-quad", "mp4a.40.2", 4, 48000},
		{"aac-71", "mp4a.40.2", 8, 48000},
		{"aac-96k", "mp4a.40.2", 2, 96000},
		{"ac3-51", "ac-3", 6, 48000},
		{"eac3-51", "ec-3", 6, 48000},
	} {
		init, err := os.ReadFile("testdata/ffmpeg-" + c.file + ".init")
		if err != nil {
			t.Fatal(err)
		}
		if in, err := ParseInit(init); err != nil || in.Codec != c.codec || in.Channels != c.channels || in.SampleRate != c.rate {
			t.Errorf("%s: got %+v, %v", c.file, in, err)
		}
	}
}

func TestRunsWithTheirOwnDurations(t *testing.T) {
	var w writer
	w.box("moof", func() {
		w.words("mfhd", 0, 1)
		w.box("traf", func() {
			w.words("tfhd", tfhdBaseIsMoof, 1)
			w.words("tfdt", 0, 9)
			w.words("trun", trunDataOffset|trunDuration|trunFlags, 2, 200, 1001, sampleNotSync, 1000, 0)
			w.words("trun", 0, 1)
		})
	})
	in := videoInit
	in.Defaults = SampleDefaults{Duration: 1001, Size: 10}
	want := Fragment{Sequence: 1, DecodeTime: 9, Samples: 3, Duration: 3002, DataOffset: 200, DataBytes: 30}
	if got, err := ReadFragment(w.out, in, nil); err != nil || got != want {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}

func TestBadInitIsRefused(t *testing.T) {
	good := testVideo.Init()
	for want, b := range map[string][]byte{
		"start with an ftyp":     segmentOf(testChunk),
		"no moof":                append(bytes.Clone(good), segmentOf(testChunk)...),
		"only":                   good[:len(good)-1],
		"one trak box, found 2":  renamed(good, "mvhd", "trak"),
		"one mvex box, found 0":  renamed(good, "mvex", "free"),
		"timescale is 0":         patched(good, "mdhd", 12, 0),
		"trex is for track 2":    patched(good, "trex", 4, 2),
		"one sample description": patched(good, "stsd", 4, 2),
		"unknown version 2":      patched(good, "tkhd", 0, 2<<24),
	} {
		if _, err := ParseInit(b); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error about %q", err, want)
		}
	}
	for _, b := range [][]byte{renamed(good, "avc1", "encv"), renamed(good, "vide", "text"), renamed(testAudio.Init(), "mp4a", "enca")} {
		if _, err := ParseInit(b); !errors.Is(err, ErrUnsupported) {
			t.Errorf("got %v, want ErrUnsupported", err)
		}
	}
}

func TestBadSegmentIsRefused(t *testing.T) {
	good := segmentOf(testChunk)
	for want, b := range map[string][]byte{
		"no moof":               AppendSegmentType(nil),
		"no mdat":               moofOf(testChunk),
		"expected an mdat":      renamed(good, "mdat", "free"),
		"only":                  good[:len(good)-1],
		"one tfdt box, found 0": renamed(good, "tfdt", "free"),
		"negative or too large": patched(good, "tfdt", 4, 1<<31),
		"of track 2":            patched(good, "tfhd", 4, 2),
		"default-base-is-moof":  patched(good, "tfhd", 0, tfhdBaseDataOffset),
		"no samples":            patched(good, "trun", 4, 0),
		"trun is cut short":     patched(good, "trun", 4, 3),
		"more than 65536":       patched(good, "trun", 4, 1<<31),
		"does not point past":   patched(good, "trun", 8, 0xffffffff),
		"is empty":              patched(good, "trun", 16, 0),
		"but the mdat holds":    patched(good, "trun", 16, 6),
	} {
		if _, err := ParseSegment(b, videoInit); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error about %q", err, want)
		}
	}
}

func TestBoxHeader(t *testing.T) {
	large := []byte("\x00\x00\x00\x01mdat\x00\x00\x00\x01\x00\x00\x00\x00")
	if h, err := ReadBoxHeader(large); err != nil || h != (BoxHeader{Mdat, 1 << 32, MaxHeaderSize}) {
		t.Errorf("got %+v, %v", h, err)
	}
	for n := range large {
		if _, err := ReadBoxHeader(large[:n]); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("%d bytes: got %v", n, err)
		}
	}
	if _, err := ReadBoxHeader([]byte("\x00\x00\x00\x00a\nbc")); err == nil || !strings.Contains(err.Error(), `a\nbc`) {
		t.Errorf("size 0: got %v", err)
	}
}

func TestHasBrand(t *testing.T) {
	plain := AppendSegmentType(nil)
	if HasBrand(plain, "slat") || HasBrand(patched(plain, "styp", 4, uint32(typeOf("slat"))), "slat") || HasBrand(nil, "slat") {
		t.Error("found a brand that is not there")
	}
	if !HasBrand(AppendSegmentType(nil, "lmsg", "slat"), "slat") || !HasBrand(renamed(plain, "cmfs", "slat"), "slat") {
		t.Error("missed a brand")
	}
}

func TestHotPathDoesNotAllocate(t *testing.T) {
	moof, buffer := moofOf(testChunk), make([]byte, 0, 1024)
	allocations := testing.AllocsPerRun(10, func() {
		_, _ = ReadFragment(moof, videoInit, nil)
		AppendChunkHeader(buffer, testChunk)
	})
	if allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func FuzzParseInit(f *testing.F) {
	hevc, _ := recorded(f, "ffmpeg-hevc.mp4")
	avc, _ := recorded(f, "ffmpeg-h264.mp4")
	aac, _ := recorded(f, "ffmpeg-aac.mp4")
	for _, seed := range [][]byte{testVideo.Init(), testAudio.Init(), hevc, avc, aac} {
		f.Add(seed)
	}
	safe := regexp.MustCompile(`^[A-Za-z0-9.-]+$`)
	f.Fuzz(func(t *testing.T, b []byte) {
		if in, err := ParseInit(b); err == nil && (in.Timescale <= 0 || !safe.MatchString(in.Codec)) {
			t.Errorf("accepted %+v", in)
		}
		if once, err := Canonical(b, 90000, 7); err == nil {
			if twice, err := Canonical(once, 90000, 7); err != nil || !bytes.Equal(once, twice) {
				t.Errorf("the canonical form changes when it is rewritten: %v", err)
			}
		}
	})
}

func FuzzParseSegment(f *testing.F) {
	_, media := recorded(f, "ffmpeg-h264.mp4")
	f.Add(media)
	f.Add(segmentOf(testChunk))
	f.Fuzz(func(t *testing.T, b []byte) {
		HasBrand(b, "slat")
		fragments, _ := ParseSegment(b, videoInit)
		for _, f := range fragments {
			if f.DecodeTime < 0 || f.Samples < 1 || f.DataBytes < f.Samples || f.DataOffset+f.DataBytes > int64(len(b)) {
				t.Errorf("accepted %+v", f)
			}
		}
	})
}

func BenchmarkReadFragment(b *testing.B) {
	moof := moofOf(Chunk{SampleDuration: 1001, Sizes: []uint32{9, 9, 9, 9, 9, 9, 9, 9, 9, 9, 9, 9}})
	for b.Loop() {
		_, _ = ReadFragment(moof, videoInit, nil)
	}
}
