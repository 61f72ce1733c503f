package api

import (
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/load"
	"lockstep/internal/outcome"
	"lockstep/test/openbug"
)

// An encoder of 0.4.0 never says that it holds nothing more.
func TestTheDrainOfAnEncoderThatIsNotYetUpgradedEnds(t *testing.T) {
	marked := openbug.Expect(t, "drained-old-encoder-blocks-the-upgrade", "still shows")
	c := newCluster(t, planText(2, ""))
	old := load.Report{Cores: 4, Reads: outcome.Corrected}
	c.report("a-encoder-0", old)
	c.reassign(draft.Reassignment{Channel: "news", Encoder: "a-encoder-1"})
	for range 10 {
		c.wait(time.Minute)
		c.report("a-encoder-0", old)
		c.must(c.members[0].RecordReleases(c.Context()))
	}
	if shown := c.channelsShownOn("a-encoder-0"); shown > 0 {
		marked.Errorf("ten minutes later it still shows %d channels", shown)
	}
}
