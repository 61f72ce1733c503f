package packagernode

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

func TestOnlyAnOldRecordOfAnActiveChannelIsDoubted(t *testing.T) {
	ch := &config.Channel{Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(2, 1), End: 100}
	if mayBeArchived(ch, true, time.Unix(1000, 0)) {
		t.Error("a channel that the log still has active is taken for archived")
	}
	if !mayBeArchived(ch, false, time.Unix(1000, 0)) || mayBeArchived(ch, false, time.Unix(100, 0)) {
		t.Error("an old record is not judged by the stores' retention")
	}
}
