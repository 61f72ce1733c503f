package wire

import (
	"bytes"
	"reflect"
	"testing"
	"time"
)

func FuzzStatements(f *testing.F) {
	want := []Statement{{Channel: 1, Fingerprint: 2, Timed: true, Now: time.Hour, Owed: [][]Owed{{{3, 5}, {7, 8}}, {{7, 8}}}, Spoiled: []Spoiled{{1, 7}}}}
	body := AppendStatements(nil, want)
	if got, err := ParseStatements(body); err != nil || !reflect.DeepEqual(got, want) {
		f.Fatalf("got %+v, %v", got, err)
	}
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		all, err := ParseStatements(body)
		if err != nil {
			return
		}
		body = AppendStatements(nil, all)
		if again, err := ParseStatements(body); err != nil || !bytes.Equal(AppendStatements(nil, again), body) {
			t.Errorf("%+v came back as %+v, %v", all, again, err)
		}
	})
}
