package object

import (
	"reflect"
	"strings"
	"testing"

	"lockstep/internal/outcome"
)

func TestCuesAreKeptAndRebuiltFromTrackObjects(t *testing.T) {
	media, running := outcome.Of([]byte("media")), outcome.CuesOf(strings.Repeat("x", outcome.MaxCues))
	x := &Index{Span: 5, To: 5, Rows: Append(nil, []outcome.Row{
		{From: 0, To: 1, Tracks: []outcome.Choice{{Value: media}, {Value: media, Cues: running}}},
		{From: 1, To: 3, Tracks: []outcome.Choice{{}, {Cues: running}}},
		{From: 3, To: 4, Tracks: []outcome.Choice{{}, {Cues: outcome.CuesOf("ended")}}},
		{From: 4, To: 5, Tracks: []outcome.Choice{{}, {}}},
	}, 0, 5)}
	read := func(b []byte) *Index {
		x, _, err := Decode(b)
		if err != nil {
			t.Fatal(err)
		}
		return x
	}
	lead := x.Track(1).Header
	rebuilt, err := Join([]*Index{read(x.Track(0).Header), read(lead)})
	if err != nil || len(x.Rows) != 4 || !reflect.DeepEqual(read(x.Encode()), x) || !reflect.DeepEqual(rebuilt, x) {
		t.Errorf("%+v is rebuilt as %+v: %v", x, rebuilt, err)
	}
	if int64(len(lead)) > MaxHeaderBytes(x.Span) {
		t.Errorf("a header of %d bytes would not be read whole", len(lead))
	}
}

func FuzzCueTable(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 1, 'x'})
	f.Fuzz(func(t *testing.T, b []byte) {
		if cues, rest, err := readCueTable(b); err == nil && len(rest)+cueHeadBytes*len(cues) > len(b) {
			t.Errorf("%d cues and %d bytes came of %d", len(cues), len(rest), len(b))
		}
	})
}
