//go:build system

package cluster

import (
	"testing"

	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// Other tests overlook gaps in slots that may have passed before the encoders ran. Here none has.
func TestANewClusterThatIsUpInTimeBeginsWithNoGap(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Channels: 2, Differ: true, Edit: func(c *config.Cluster) {
		for _, ch := range c.Channels {
			ch.First += 3
		}
	}})
	for _, ch := range c.Config.Channels {
		for _, track := range ch.Tracks {
			for slot, entry := range listed(t, c.Viewers(0), ch, track.Name, ch.First, ch.First+2) {
				if entry.gap {
					t.Errorf("slot %d of %s/%s is a gap", slot, ch.Name, track.Name)
				}
			}
		}
	}
}
