package status

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive"
	"lockstep/internal/control/catalog"
)

func TestAPackagerShowsItsArchivesWorstTrouble(t *testing.T) {
	hole, full := archive.ChannelStatus{Channel: "film", Hole: "lost"}, archive.ChannelStatus{Channel: "news", Error: "no space"}
	for want, said := range map[string]archive.Status{
		"film has a hole":          {Retention: catalog.InForce{Pending: time.Hour}, Holed: 1, Channels: []archive.ChannelStatus{hole}},
		"cannot archive 1 channel": {Releasing: []string{"film"}, Failing: 1, Channels: []archive.ChannelStatus{full}},
		"no space":                 {Holed: 1, Failing: 1, Channels: []archive.ChannelStatus{hole, full}},
		"2 channels have holes":    {Holed: 2, Channels: []archive.ChannelStatus{hole, hole}},
		"removed region south":     {Departures: []catalog.Departure{{Region: "south"}}},
	} {
		node := Node{Health: Health{State: OK}}
		node.checkArchive("north", said)
		if node.State != Degraded || !strings.Contains(node.Reason, want) {
			t.Errorf("want %q, got %+v", want, node.Health)
		}
	}
}
