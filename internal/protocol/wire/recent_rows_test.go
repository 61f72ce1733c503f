package wire

import (
	"reflect"
	"testing"

	"lockstep/internal/outcome"
)

func TestARepeatedRowIsDecodedOnceAndNoOtherIsTakenForIt(t *testing.T) {
	var recent RecentRows
	for i := range 4 * len(recent) {
		row := &Row{outcome.Row{From: 7, To: 8, Tracks: []outcome.Choice{{Value: outcome.Of([]byte{byte(i), byte(i >> 8)})}}}}
		envelope := Seal(header, Append(Append(nil, topic, row), topic, &Subscribe{}))
		_, want, _ := Open(envelope)
		_, first, _ := recent.Open(envelope)
		_, again, err := recent.Open(envelope)
		if err != nil || len(want) != 2 || !reflect.DeepEqual(again, want) || again[0] != first[0] {
			t.Fatalf("%+v was read as %+v, and then as %+v, %v", want, first, again, err)
		}
	}
}
