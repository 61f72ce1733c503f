package storenode

import (
	"testing"

	"lockstep/internal/plan/config"
)

// Outside senders are promised 200, and may take 202 for a failure.
func TestOnlyLockstepsEncoderIsToldOfAnOverload(t *testing.T) {
	fed := channel{Channel: &config.Channel{External: true, Feed: &config.Feed{}, Tracks: []config.Track{{Kind: config.Video}, {Kind: config.Text}}}}
	for _, c := range []struct {
		to   address
		told bool
	}{{address{fed, 0, "360p"}, true}, {address{fed, 1, "english"}, false}, {address{fed, -1, "scte35"}, false}, {address{fed, 0, "360p/cues.cmfm"}, false}} {
		if c.to.isForOwnEncoder() != c.told {
			t.Errorf("the sender of %s is told: %v", c.to.rest, !c.told)
		}
	}
}
