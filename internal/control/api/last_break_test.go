package api

import (
	"fmt"
	"testing"
)

func TestOnlyOneOfTwoDesksThatKnowTheSameBreaksFiresAnother(t *testing.T) {
	const fire = "POST /v1/channels/news/cues"
	c := newCluster(t, planText(1, ""))
	var colleagues answer
	c.beforeCommit = func() {
		c.beforeCommit = nil
		colleagues = user{c.members[1], "tom", "limited-operator"}.expect(201, fire, `{"in": "4s", "duration": "30s"}`, LastBreakHeader, "0")
	}
	c.operator().expect(409, fire, `{"in": "5s", "duration": "30s"}`, LastBreakHeader, "0")
	c.operator().refused(400, LastBreakHeader, fire, `{"duration": "30s"}`, LastBreakHeader, "none")
	c.operator().expect(201, fire, `{"in": "50s", "duration": "30s"}`, LastBreakHeader, fmt.Sprint(colleagues.keys["event"]))
}
