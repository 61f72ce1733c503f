package status

import (
	"testing"

	"lockstep/internal/media/timeline"
)

func TestAChannelWithPartsIsLateOnlyPastThreeSegments(t *testing.T) {
	ch, err := cluster().Channels[0].InParts(timeline.NewRatio(1, 2))
	if err != nil {
		t.Fatal(err)
	}
	for parts, want := range map[timeline.Slot]string{4: "", 12: "", 16: "north is 4 segments behind"} {
		c, l := Channel{Health: Health{State: OK}}, listing{node: "north"}
		l.Listed, l.Edge = true, 99
		if c.addListing(ch, l, 100+parts); c.Reason != want {
			t.Errorf("%d parts behind, it says %q", parts, c.Reason)
		}
	}
}
