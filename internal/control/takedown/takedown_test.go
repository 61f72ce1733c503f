package takedown

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

func TestATakedownIsWholeSegmentsOlderThanTheWindowAndOutsideHolds(t *testing.T) {
	epoch := time.Unix(0, 0).UTC()
	at := func(seconds float64) time.Time { return epoch.Add(time.Duration(seconds * float64(time.Second))) }
	ch := &config.Channel{
		Name: "news", Epoch: epoch, Segment: timeline.NewRatio(1, 2), Parts: 4, First: 40, End: config.Forever,
		Holds: []config.Hold{{From: at(50), Until: at(60)}},
	}
	for _, c := range []struct {
		start, end float64
		from, to   int64
		refusal    string
	}{
		{start: 0, end: 24.1, from: 10, to: 13},
		{start: 31.9, end: 50, from: 15, to: 25},
		{start: 60, end: 100, from: 30, to: 50},
		{start: 60, end: 100.1, refusal: "must end by 1970-01-01T00:01:40Z"},
		{start: 40, end: 50.1, refusal: "hold"},
		{start: 0, end: 20, refusal: "no slot"},
		{start: 30, end: 30, refusal: "after the start"},
	} {
		takedown, err := Over(ch, at(c.start), at(c.end))
		if err == nil {
			err = Check(ch, takedown, 202)
		}
		if c.refusal == "" && (err != nil || takedown.From != c.from || takedown.To != c.to) {
			t.Errorf("%+v gave %+v, %v", c, takedown, err)
		} else if c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal)) {
			t.Errorf("%+v gave %v", c, err)
		}
	}
	for _, odd := range []config.Takedown{{From: -1, To: 12}, {From: 12, To: 12}, {From: 12, To: 1 << 62}} {
		if Check(ch, odd, 202) == nil {
			t.Errorf("%+v passed", odd)
		}
	}
}
