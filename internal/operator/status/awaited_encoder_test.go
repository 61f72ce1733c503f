package status

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/store/gaprule"
)

func TestASlotNamesTheSiteWhoseEncoderItAwaits(t *testing.T) {
	var cluster config.Cluster
	cluster.Sites[2].Name = "coralline"
	var said store.TimedSlot
	said.Why = gaprule.OwnEncoder.String()
	ch := &config.Channel{Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(2, 1)}
	reasons := merge(&cluster, ch, 0, 1, [outcome.Sites][]store.TimedSlot{2: {said}}).Slots[0].Reasons
	if !slices.Equal(reasons, []string{"coralline's encoder may yet bring it"}) {
		t.Errorf("the reasons are %q", reasons)
	}
}
