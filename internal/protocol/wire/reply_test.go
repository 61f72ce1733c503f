package wire

import (
	"bytes"
	"reflect"
	"testing"

	"lockstep/internal/plan/config"
)

func FuzzReplies(f *testing.F) {
	want := []Reply{{Channel: 1, Done: [][]Pending{{{3, 5}}}, Later: [][]Pending{{{5, 6}, {8, 9}}}, Urgent: [][]Pending{{{7, 8}}}}}
	want[0].Voters = Voters{3, config.Tenures{{From: config.Always, To: 7, Store: "a"}, {From: 7, To: config.Forever, Store: "b"}}}
	want[0].Safe, want[0].Lacked = [][]Pending{{{1, 2}}}, [][]Pending{{{2, 3}}}
	want[0].Gaps, want[0].Aired, want[0].Lost, want[0].Published = want[0].Done, want[0].Safe, want[0].Lacked, make([]config.Format, 1)
	body := AppendReplies(nil, want)
	if got, err := ParseReplies(body); err != nil || !reflect.DeepEqual(got, want) {
		f.Fatalf("got %+v, %v", got, err)
	}
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		if all, err := ParseReplies(body); err == nil {
			body = AppendReplies(nil, all)
			if again, err := ParseReplies(body); err != nil || !bytes.Equal(AppendReplies(nil, again), body) {
				t.Errorf("%+v came back as %+v, %v", all, again, err)
			}
		}
	})
}
