package status

import (
	"testing"
	"time"

	"lockstep/internal/packager"
)

func TestAMatchThatAHoldKeepsFromStartingIsLate(t *testing.T) {
	for start, want := range map[time.Duration]State{time.Minute: Starting, -time.Second: Starting, -time.Minute: Late} {
		cluster := cluster()
		match, got := cluster.Channels[0], healthy(cluster)
		match.First = match.SlotAt(now.Add(start))
		got.stores["b-1"].said.AwaitsWitness = true
		for _, p := range got.packagers {
			p.said.Channels[0] = packager.ChannelStatus{Name: match.Name}
		}
		if ch := sumUp(cluster, got, now).Channels[0]; ch.State != want {
			t.Errorf("with its start %v from now it is %s: %s", start, ch.State, ch.Reason)
		}
	}
}
