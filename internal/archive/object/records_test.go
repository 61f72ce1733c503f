package object

import (
	"reflect"
	"slices"
	"testing"

	"lockstep/internal/outcome"
)

func TestAnIndexKeepsWhatItsOutcomesName(t *testing.T) {
	init, first, second := outcome.DigestOf([]byte("moov")), outcome.DigestOf([]byte("first")), outcome.DigestOf([]byte("second"))
	media := outcome.Of([]byte("mdat"))
	media.Init = outcome.DigestOf([]byte("the encoder's"))
	x := &Index{Span: 5, To: 5}
	for n, record := range []outcome.Digest{{}, first, first, second, {}} {
		lead := outcome.Choice{Value: media, Names: outcome.NamesOf(outcome.Digest{}, record)}
		if n == 2 {
			lead = outcome.Choice{Names: outcome.NamesOf(init, record), Cues: outcome.CuesOf("break")}
		}
		x.Rows = append(x.Rows, outcome.Row{From: int64(n), To: int64(n) + 1, Tracks: []outcome.Choice{{Value: media}, lead}})
	}
	if read, _, err := Decode(x.Encode()); err != nil || !reflect.DeepEqual(read, x) {
		t.Errorf("the index is read as %+v: %v", read, err)
	}
	var heads []*Index
	for track := range x.Tracks() {
		head, _, err := Decode(x.Track(track).Header)
		if err != nil {
			t.Fatal(err)
		}
		heads = append(heads, head)
	}
	if joined, err := Join(heads); err != nil || !reflect.DeepEqual(joined, x) {
		t.Errorf("its track objects give %+v: %v", joined, err)
	}
	if needs := x.Inits(1); !slices.Equal(needs, []outcome.Digest{{}, media.Init, first, init, second}) {
		t.Errorf("the lead track needs %v", needs)
	}
}
