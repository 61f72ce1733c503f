package watch

import (
	"slices"
	"testing"

	"lockstep/internal/verify/judge"
)

func TestAJumpBackCastsDoubtOnlyOnWhatItRepeats(t *testing.T) {
	got := doubtWithin(judge.Loss{From: 10, To: 50}, []stretch{{0, 5}, {20, 30}})
	want := []judge.Loss{{From: 10, To: 20}, {From: 20, To: 30, Doubtful: true}, {From: 30, To: 50}}
	if !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
}
