package wire

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"lockstep/internal/outcome"
)

func FuzzProgressReports(f *testing.F) {
	want := []ProgressReport{{Channel: 1, Fingerprint: 2, Timed: true, Now: time.Hour, Pending: [][]Pending{{{3, 5}, {7, 8}}, {{7, 8}}}, Incomplete: []Incomplete{{1, 7}}, Former: true}}
	want[0].Asks, want[0].Held = []Pending{{1, 2}}, []HeldEvidence{{1, 7, outcome.Evidence{Measured: true, Size: 9}}}
	want[0].Input.OnlyThrough = "ashford"
	want[0].Kept = [][]Pending{{{1, 3}}}
	body := AppendProgressReports(nil, want)
	if got, err := ParseProgressReports(body); err != nil || !reflect.DeepEqual(got, want) {
		f.Fatalf("got %+v, %v", got, err)
	}
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		all, err := ParseProgressReports(body)
		if err != nil {
			return
		}
		body = AppendProgressReports(nil, all)
		if again, err := ParseProgressReports(body); err != nil || !bytes.Equal(AppendProgressReports(nil, again), body) {
			t.Errorf("%+v came back as %+v, %v", all, again, err)
		}
	})
}
