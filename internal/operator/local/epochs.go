package local

import (
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/plan/config"
)

// DealEpochs gives the channels that leave it to the cluster their epochs, so that the file says all about them.
// Each keeps its slots' numbers, and so starts and ends less than a segment later.
func DealEpochs(c *config.Cluster) {
	var bursts load.Bursts
	var open []*config.Channel
	for _, ch := range c.Channels {
		if ch.LeavesEpoch {
			open = append(open, ch)
		} else {
			bursts.Put(c, ch, time.Time{})
		}
	}
	epochs := bursts.Deal(c, open, time.Time{})
	for _, ch := range open {
		ch.Epoch, ch.LeavesEpoch = epochs[ch.Name], false
	}
}
