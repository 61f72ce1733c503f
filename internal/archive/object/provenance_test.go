package object

import (
	"reflect"
	"testing"

	"lockstep/internal/outcome"
)

func TestAnIndexKeepsProvenancesAndKeyframes(t *testing.T) {
	primary, backup := outcome.Provenance{0x80, 1}, outcome.Provenance{0x82, 2}
	x := &Index{Span: 5, To: 5}
	for n, p := range []outcome.Provenance{{}, primary, primary, backup, {}} {
		media := outcome.Of([]byte("mdat"))
		media.Provenance = p
		x.Rows = append(x.Rows, outcome.Row{From: int64(n), To: int64(n) + 1, Tracks: []outcome.Choice{{Value: media}, {Value: media}}})
	}
	x.Rows[2].Tracks[1].Value = outcome.Value{Provenance: backup}
	x.Rows[3].Tracks[1].Keyframes = outcome.KeyframesAt(7, 300)
	read, _, err := Decode(x.Encode())
	if err != nil || !reflect.DeepEqual(read, x) {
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
	joined, err := Join(heads)
	if err != nil || !reflect.DeepEqual(joined, x) {
		t.Errorf("its track objects give %+v: %v", joined, err)
	}
}
