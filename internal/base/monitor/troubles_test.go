package monitor

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestHoweverManyChannelsHaveATroubleFewAreNamed(t *testing.T) {
	troubles := Troubles{}
	for i := range 400 {
		troubles.Note("gaps", fmt.Sprint("ch", i), true)
		troubles.Note("halted", fmt.Sprint("ch", i), i == 7)
	}
	out := make(chan prometheus.Metric, 800)
	SamplesOf("store", out).Troubles(troubles)
	if len(out) != NamedChannels+1 || troubles.Count("gaps") != 400 {
		t.Errorf("%d series, and %v channels with gaps", len(out), troubles.Count("gaps"))
	}
}
