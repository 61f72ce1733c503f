package watch

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/verify/judge"
)

func TestAHoldupThatGrowsIsOneLossOfEveryChannel(t *testing.T) {
	var a account
	for _, to := range []int64{101, 103} {
		holdup := source.Holdup{Site: "b", From: time.Unix(100, 0), To: time.Unix(to, 0), By: time.Second}
		a.add(source.Record{Holdups: []source.Holdup{holdup}}, time.Time{})
	}
	losses := slices.DeleteFunc(a.source(nil, []string{"a", "b", "c"}).Losses, func(l judge.Loss) bool { return l.Doubtful })
	if !slices.Equal(losses, []judge.Loss{{Site: 1, From: 100e9, To: 103e9, Late: time.Second}}) {
		t.Errorf("got %+v", losses)
	}
}
