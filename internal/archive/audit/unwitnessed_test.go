package audit

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/archive/ownership"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

func TestARegionWhosePackagersHaveNewFoldersIsNamed(t *testing.T) {
	ch := &config.Channel{Name: "news", Epoch: time.Unix(0, 0), Segment: timeline.Ratio{Num: 1, Den: 1}, End: config.Forever}
	since := func(seconds int64) *past { return &past{claimed: true, reach: ownership.Reach{Since: seconds}} }
	r := Replaced{regions: map[string]*past{"north": since(10), "south": since(900)}}
	if got := r.Unwitnessed(ch, Recording{Below: 500, End: config.Forever}, time.Unix(1000, 0)); !slices.Equal(got, []string{"south"}) {
		t.Errorf("it names %v", got)
	}
	if got := r.Unwitnessed(ch, Recording{Below: 500, End: 500}, time.Unix(1000, 0)); len(got) > 0 {
		t.Errorf("it names %v for a recording that is whole", got)
	}
}
