package api

import (
	"testing"

	"lockstep/test/openbug"
)

func TestEventsThatAWebhookIsOwedOutlastARecovery(t *testing.T) {
	marked := openbug.Expect(t, "recover-loses-webhook-events", "after the recovery")
	c := withFinal(t, `{"ladder": "hd", "feed": {"input": "push"}}`)
	c.recoverFrom(c.loseLog(func() {
		c.members[0].hears(allUp, 5)
		c.members[0].hears(allGone, 5)
		c.expectStory("input_up input_down")
	}, "a-store-0", "north-0"))
	c.members[0].hears(allGone, 5)
	if owed := c.plan().Backlogs()["scheduler"].Waiting; len(owed) < 2 {
		marked.Errorf("after the recovery it is owed %d events of 2", len(owed))
	}
}
