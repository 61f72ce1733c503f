package anchorsim

import (
	"testing"
	"time"

	"lockstep/test/openbug"
)

func TestAFeedFollowsACorrectionOfEveryClock(t *testing.T) {
	behind := openbug.Expect(t, "feed-keeps-the-time-from-before-a-correction", "behind the clocks")
	w := newWorld(1, nil)
	w.open()
	for _, s := range w.sites {
		s.clock = 10 * time.Minute
	}
	w.run(time.Minute)
	store := w.sites[0].voter()
	if offset := store.core.Status(store.instant()).Channels[0].SourceOffset; offset < -time.Minute {
		behind.Errorf("a minute later the channel is %v behind the clocks", -offset)
	}
}
