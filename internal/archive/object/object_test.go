package object

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"testing"

	"github.com/zeebo/xxh3"
	"pgregory.net/rapid"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func segment(track int, n timeline.Slot) []byte {
	return fmt.Appendf(nil, "<track %d, slot %d>", track, n)
}

// indexOf makes an index from one string for each track, with "-" for a gap.
// An "x" is an outcome of format version 1, and a "y" is a later one.
func indexOf(from timeline.Slot, tracks ...string) *Index {
	x := &Index{Fingerprint: 0x0123456789abcdef, Span: 30, From: from, To: from + int64(len(tracks[0]))}
	for n := x.From; n < x.To; n++ {
		row := outcome.Row{From: n, To: n + 1, Tracks: make([]outcome.Choice, len(tracks))}
		for track, slots := range tracks {
			v := outcome.Of(segment(track, n))
			switch v.Init = outcome.DigestOf([]byte("init")); slots[n-from] {
			case 'x':
				row.Tracks[track] = outcome.Choice{Value: outcome.VersionOne(v.Checksum, v.Size), Marks: outcome.Skipped, Holders: 5}
			case 'y':
				row.Tracks[track] = outcome.Choice{Value: v, Marks: outcome.Skipped | 1<<9, Holders: 5}
			}
		}
		x.Rows = Append(x.Rows, []outcome.Row{row}, x.From, x.To)
	}
	return x
}

var sample = indexOf(900_000_024, "xx--xx", "x----x")

func trackObject(x *Index, track int) ([]byte, error) {
	return io.ReadAll(x.Track(track).Body(func(s Segment) ([]byte, error) { return segment(track, s.Slot), nil }))
}

// Archives in the field hold these bytes and names. The files are never rewritten: a change to the
// format needs a new version, and a reader for both.
func TestVersion1IsUnchanged(t *testing.T) {
	audio, err := trackObject(sample, 1)
	if err != nil {
		t.Fatal(err)
	}
	ch := &config.Channel{Name: "news", Tracks: []config.Track{{Name: "audio"}}}
	names := fmt.Appendf(nil, "%s\n%s\n%s\n%s\n%s\n", InitKey(ch, 0, outcome.Digest{}), InitChecksumKey(ch, 0),
		TrackKey(ch, 0, sample.From, sample.To), Indexes(ch).Key(sample.From), Expiries(ch).Key(sample.From))
	for name, got := range map[string][]byte{"span.idx": sample.Encode(), "audio.m4s": audio, "names.txt": names} {
		if want, err := os.ReadFile("testdata/v1/" + name); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s: %v\ngot  %q\nwant %q", name, err, got, want)
		}
	}
}

func TestAnIndexSurvivesEncodingAndIsRebuiltFromItsTracks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		slots := rapid.StringMatching(fmt.Sprintf("[-xy]{%d}", rapid.IntRange(1, 30).Draw(t, "slots")))
		x := indexOf(rapid.Int64Range(0, MaxSlot-30).Draw(t, "from"), rapid.SliceOfN(slots, 1, 4).Draw(t, "tracks")...)
		if got, rest, err := Decode(x.Encode()); err != nil || len(rest) > 0 || !reflect.DeepEqual(got, x) {
			t.Fatalf("decoded %+v, %v", got, err)
		}
		parts := make([]*Index, x.Tracks())
		for track := range parts {
			b, err := trackObject(x, track)
			if err != nil || int64(len(b)) != x.Track(track).Size {
				t.Fatalf("%d bytes, %v", len(b), err)
			}
			for _, s := range x.Track(track).Segments {
				if !bytes.HasPrefix(b[s.Offset:], segment(track, s.Slot)) {
					t.Fatalf("slot %d is not at its offset", s.Slot)
				}
			}
			if parts[track], _, err = Decode(b); err != nil {
				t.Fatal(err)
			}
		}
		if got, err := Join(parts); err != nil || !reflect.DeepEqual(got, x) {
			t.Fatalf("joined %+v, %v", got, err)
		}
	})
}

func TestEveryFlippedBitAndEveryCutIsDamage(t *testing.T) {
	whole := sample.Encode()
	for bit := range 8 * len(whole) {
		b := bytes.Clone(whole)
		b[bit/8] ^= 1 << (bit % 8)
		for _, harmed := range [][]byte{b, whole[:bit/8]} {
			if _, _, err := Decode(harmed); !errors.Is(err, ErrDamaged) {
				t.Fatalf("at bit %d: %v", bit, err)
			}
		}
	}
}

// seal gives b the length and checksum of an index.
func seal(b []byte) []byte {
	b = bytes.Clone(b)
	if len(b) >= 4 {
		binary.BigEndian.PutUint32(b, uint32(len(b)+sumBytes))
	}
	return binary.BigEndian.AppendUint64(b, xxh3.Hash(b))
}

// A repair must not "repair" what a newer release wrote.
func TestALaterVersionIsRefusedAndIsNotDamage(t *testing.T) {
	b := sample.Encode()
	b[13] = newestVersion + 1
	if _, _, err := Decode(seal(b[:len(b)-sumBytes])); err == nil || errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
}

func TestABodyGivesOutNothingOfAWrongSegment(t *testing.T) {
	track := sample.Track(0)
	for _, fetch := range []func(Segment) ([]byte, error){
		func(s Segment) ([]byte, error) { return segment(1, s.Slot), nil },
		func(Segment) ([]byte, error) { return nil, io.EOF },
	} {
		if b, err := io.ReadAll(track.Body(fetch)); err == nil || !bytes.Equal(b, track.Header) {
			t.Errorf("got %q, %v", b, err)
		}
	}
}

func TestNamesSortNewestFirst(t *testing.T) {
	series := Indexes(&config.Channel{Name: "news"})
	rapid.Check(t, func(t *rapid.T) {
		a, b := rapid.Int64Range(0, MaxSlot).Draw(t, "a"), rapid.Int64Range(0, MaxSlot).Draw(t, "b")
		if got, ok := series.Slot(series.Key(a)); !ok || got != a || series.Key(a) > series.After(b) != (a <= b) {
			t.Fatalf("%s, after %s", series.Key(a), series.After(b))
		}
	})
}

// FuzzDecode seals its input, or else nothing would get past the checksum.
func FuzzDecode(f *testing.F) {
	for _, x := range []*Index{sample, indexOf(0, "---"), indexOf(7, "x-x")} {
		b := x.Encode()
		f.Add(b[:len(b)-sumBytes])
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _, _ = Decode(b)
		b = seal(b)
		x, _, err := Decode(b)
		if err != nil {
			return
		}
		if !bytes.Equal(x.Encode(), b) {
			t.Fatal("two encodings of one index")
		}
		if track := x.Track(x.Tracks() - 1); len(track.Segments) > len(x.Rows) {
			t.Fatal("more segments than rows")
		}
		if x.To-x.From < 1000 {
			_, _ = Join([]*Index{x})
		}
	})
}

func TestALostSegmentBecomesAFillerOfItsSize(t *testing.T) {
	track := indexOf(7, "x").Track(0)
	b, err := io.ReadAll(track.Body(func(Segment) ([]byte, error) { return nil, ErrLost }))
	filler := b[len(track.Header):]
	if err != nil || string(filler) != "\x00\x00\x00\x11freeLOST\x00\x00\x00\x00\x00" {
		t.Fatalf("got %q, %v", filler, err)
	}
	if err := track.Segments[0].Check(filler); !errors.Is(err, ErrLost) {
		t.Error(err)
	}
	if filler[len(filler)-1]++; !errors.Is(track.Segments[0].Check(filler), ErrDamaged) {
		t.Error("a damaged filler passes")
	}
}
