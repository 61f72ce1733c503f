package cenc

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/Eyevinn/mp4ff/mp4"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/nal"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
)

var update = flag.Bool("update", false, "rewrite the files in testdata")

var key = Key{Label{ID: [16]byte([]byte("id of sixteen by")), IV: [16]byte([]byte("initial  vector!"))}, [16]byte([]byte("a sixteen secret"))}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// recorded returns the init segment and the fragments of a file that ffmpeg has made.
func recorded(codec string) (init, segment []byte) {
	file := must(os.ReadFile("testdata/clear-" + codec + ".mp4"))
	for box, err := range cmaf.Boxes(file) {
		switch must(box, err).Type {
		case cmaf.Ftyp, cmaf.Moov:
			init = append(init, box.Bytes...)
		case cmaf.Moof, cmaf.Mdat:
			segment = append(segment, box.Bytes...)
		}
	}
	return init, segment
}

// tracks returns an init segment and a media segment of each codec, and of its slate.
func tracks() map[string][2][]byte {
	all := map[string][2][]byte{}
	for _, codec := range []string{"h264", "hevc", "aac", "eac3"} {
		init, segment := recorded(codec)
		all[codec] = [2][]byte{init, segment}
		like := must(cmaf.ParseInit(init))
		grid := must(timeline.NewGrid(timeline.NewRatio(1, 1), timeline.NewRatio(10, 1), timeline.NewRatio(0, 1), 10000))
		grey := slate.Track{Grid: grid, Width: 4 * like.Width, Height: 4 * like.Height}.Following(like)
		all[codec+"-slate"] = [2][]byte{grey.Init(), grey.Segment(7)}
	}
	return all
}

func samplesOf(segment, init []byte) (all [][]byte) {
	for _, sample := range must(cmaf.Samples(segment, must(cmaf.ParseInit(init)))) {
		all = append(all, sample.Data)
	}
	return all
}

// decrypted returns the samples that a player finds, given only the secret.
func decrypted(t *testing.T, init, segment []byte) (all [][]byte) {
	file := must(mp4.DecodeFile(bytes.NewReader(slices.Concat(init, segment))))
	info := must(mp4.DecryptInit(file.Init))
	for _, s := range file.Segments {
		err := mp4.DecryptSegment(s, info, key.Secret[:])
		if err != nil {
			t.Fatal(err)
		}
		for _, fragment := range s.Fragments {
			for _, sample := range must(fragment.GetFullSamples(file.Init.Moov.Mvex.Trex)) {
				all = append(all, sample.Data)
			}
		}
	}
	return all
}

// A URL has one body for ever, so neither this package nor a new release of mp4ff may change a byte.
// The samples in the files of the four codecs are those that Shaka Packager 3.4.2 makes with the same key.
func TestTheLayoutIsPinned(t *testing.T) {
	for name, track := range tracks() {
		got := slices.Concat(must(Init(track[0], key.Label)), must(Segment(track[1], track[0], key)))
		path := "testdata/" + name + ".mp4"
		if *update {
			must(0, os.WriteFile(path, got, 0o644))
		}
		if !bytes.Equal(got, must(os.ReadFile(path))) {
			t.Errorf("%s has other bytes than were released", path)
		}
	}
}

func TestDecryptingGivesTheSamplesBackAndTheInputIsKept(t *testing.T) {
	for name, track := range tracks() {
		init, clear := track[0], slices.Clone(track[1])
		encrypted := must(Segment(clear, init, key))
		if !bytes.Equal(clear, track[1]) {
			t.Errorf("%s: the clear segment was changed, though caches share it", name)
		}
		if !slices.EqualFunc(decrypted(t, must(Init(init, key.Label)), encrypted), samplesOf(clear, init), bytes.Equal) {
			t.Errorf("%s decrypts to other samples", name)
		}
		// A frame of silence is shorter than a block.
		if name != "aac-slate" && bytes.Contains(encrypted, samplesOf(clear, init)[0]) {
			t.Errorf("%s: the first sample is clear", name)
		}
	}
}

func TestASegmentIsItsPartsJoined(t *testing.T) {
	for name, track := range tracks() {
		part := must(Segment(track[1], track[0], key))
		if !bytes.Equal(must(Segment(slices.Concat(track[1], track[1]), track[0], key)), slices.Concat(part, part)) {
			t.Errorf("%s: a fragment's bytes depend on those before it", name)
		}
	}
}

func TestTheFirstFrameIsTheSameWhetherCutBeforeOrAfter(t *testing.T) {
	for _, codec := range []string{"h264", "hevc"} {
		init, clear := recorded(codec)
		before := must(Segment(must(cmaf.FirstFrame(clear, 9000)), init, key))
		after := must(FirstFrame(must(Segment(clear, init, key)), 9000))
		if !bytes.Equal(before, after) {
			t.Errorf("%s: the two differ", codec)
		}
		_, err := FirstFrame(clear, 9000)
		if err == nil {
			t.Errorf("%s: a clear frame was given out", codec)
		}
	}
}

func segmentOf(sample []byte) []byte {
	return append(cmaf.AppendChunkHeader(nil, cmaf.Chunk{SampleDuration: 1, Sizes: []uint32{uint32(len(sample))}, FirstIsSync: true}), sample...)
}

func TestDamagedAndUnusualPicturesAreEncrypted(t *testing.T) {
	init, _ := recorded("h264")
	unreadable := append([]byte{0x65, 0x88, 0x01, 0xff}, bytes.Repeat([]byte("picture "), 40)...) // it names a PPS that nobody sent
	filler := append([]byte{0x0c}, bytes.Repeat([]byte{0xff}, 200_000)...)
	for name, sample := range map[string][]byte{
		"an unreadable header":    nal.AppendUnits(nil, unreadable),
		"a length past the end":   append([]byte{0x7f, 0, 0, 0}, unreadable...),
		"an empty unit":           nal.AppendUnits(nil, nil, unreadable, nil),
		"a long clear run":        nal.AppendUnits(nil, filler, unreadable, filler),
		"a slice for each row":    nal.AppendUnits(nil, slices.Repeat([][]byte{unreadable}, 68)...),
		"half a length to finish": append(nal.AppendUnits(nil, unreadable), 0, 0),
	} {
		encrypted := must(Segment(segmentOf(sample), init, key))
		if bytes.Contains(encrypted, unreadable) {
			t.Errorf("%s: the slice is clear", name)
		}
		if !bytes.Equal(decrypted(t, must(Init(init, key.Label)), encrypted)[0], sample) {
			t.Errorf("%s: it decrypts to another sample", name)
		}
	}
}

func TestAKeyNeverPrintsItsSecret(t *testing.T) {
	for _, verb := range []string{"%v", "%+v", "%#v", "%s", "%x", "%d"} {
		got := fmt.Sprintf(verb, struct{ Key Key }{key})
		if strings.Contains(got, fmt.Sprintf(verb, key.Secret)) {
			t.Errorf("%s printed %s", verb, got)
		}
	}
}

// Whatever a store has accepted can be encrypted.
func FuzzPictures(f *testing.F) {
	inits := map[bool][]byte{}
	for _, codec := range []string{"h264", "hevc"} {
		track := tracks()[codec+"-slate"] // its first sample has parameter sets
		inits[codec == "hevc"] = track[0]
		f.Add(codec == "hevc", samplesOf(track[1], track[0])[0])
	}
	f.Fuzz(func(t *testing.T, isHEVC bool, sample []byte) {
		if len(sample) == 0 {
			return
		}
		init := inits[isHEVC]
		encrypted := must(Segment(segmentOf(sample), init, key))
		if !bytes.Equal(decrypted(t, must(Init(init, key.Label)), encrypted)[0], sample) {
			t.Error("it decrypts to another sample")
		}
	})
}

func TestEntriesComeBeforeSizesThatFFmpegCannotRead(t *testing.T) {
	init, segment := recorded("h264")
	for slicesInPicture, first := range map[int]bool{42: false, 43: true} {
		layout := slices.Repeat([]subsamples{make(subsamples, slicesInPicture)}, len(samplesOf(segment, init)))
		whole := must(Order{EntriesFirst: true}.described(segment, keyGroup(key.defaults(cmaf.Video)), layout))
		for _, out := range [][]byte{whole, must(FirstFrame(whole, 1000))} {
			at := func(box string) int { return bytes.Index(out, []byte(box)) }
			offset := int(binary.BigEndian.Uint32(out[at("saio")+12:]))
			if at("senc") < at("saiz") != first || offset != at("senc")-at("moof")+16 {
				t.Errorf("with %d slices, senc is at %d and saiz at %d, and saio says %d", slicesInPicture, at("senc"), at("saiz"), offset)
			}
		}
	}
}
