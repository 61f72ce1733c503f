package hevc

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// samples has test patterns from the reference encoder, HM, with tools that x265 lacks: tiles, dependent
// slice segments, predicted sets of references, and raw samples.
func samples(t testing.TB) map[string][]byte {
	files, _ := filepath.Glob("testdata/*.hevc")
	streams := map[string][]byte{}
	for _, file := range files {
		stream, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		streams[file] = stream
	}
	if len(streams) == 0 {
		t.Fatal("there are no samples")
	}
	return streams
}

// checkPieces demands that a stream is whole, and is not once a piece is cut from the middle of any large slice.
func checkPieces(t *testing.T, name string, stream []byte, piece int) {
	c, startCode := &Checker{}, []byte{0, 0, 1}
	if verdict := c.Check(stream); verdict != Whole {
		t.Fatalf("%s has the verdict %d", name, verdict)
	}
	units, tried := bytes.Split(stream, startCode), 0
	for i, unit := range units {
		if len(unit) < 3*piece || unit[0]>>1 > lastEntry {
			continue
		}
		tried++
		units[i] = slices.Concat(unit[:piece], unit[2*piece:])
		if verdict := c.Check(bytes.Join(units, startCode)); verdict != Damaged {
			t.Errorf("%s, with a piece cut from unit %d, has the verdict %d", name, i, verdict)
		}
		units[i] = unit
	}
	if tried == 0 {
		t.Errorf("%s has no large slice", name)
	}
}

func TestTheReferenceEncodersSlicesAreWholeUntilAPieceIsCut(t *testing.T) {
	for name, stream := range samples(t) {
		checkPieces(t, name, stream, 40)
	}
}

func TestAPictureThatLacksASliceIsDamaged(t *testing.T) {
	startCode := []byte{0, 0, 1}
	units := bytes.Split(samples(t)["testdata/tiles.hevc"], startCode)
	if new(Checker).Check(bytes.Join(units[:4], startCode)) != Damaged {
		t.Error("parameter sets alone pass for a picture")
	}
	for i, unit := range units {
		if len(unit) > 2 && unit[0]>>1 <= lastEntry && new(Checker).Check(bytes.Join(slices.Concat(units[:i], units[i+1:]), startCode)) != Damaged {
			t.Errorf("unit %d is not missed", i)
		}
	}
}

func FuzzCheck(f *testing.F) {
	for _, stream := range samples(f) {
		f.Add(stream)
	}
	f.Fuzz(func(_ *testing.T, stream []byte) { new(Checker).Check(stream) })
}
