package api

import (
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/test/openbug"
)

func TestACancelledMatchIsBookedAgainThoughItsFirstStoresHaveGone(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	start := `, "group": "g1", "start": ` + c.in(time.Hour)
	c.operator().create("match", start)
	c.reassign(draft.Reassignment{Channel: "match", Store: "a-store-0"})
	c.wait(time.Minute)
	c.reassign(draft.Reassignment{Channel: "match", Site: 1, Store: "b-store-0"})
	c.outlive("a-store-1", "b-store-1")
	c.operator().expect(200, "DELETE /v1/channels/match", "")
	if answer := c.operator().call("PUT /v1/channels/match", `{"ladder": "hd"`+start+`}`); answer.Code != 201 {
		openbug.Expect(t, "rebooking-after-a-drain", "are down").Errorf("%d %s", answer.Code, answer.Body)
		c.operator().create("match", `, "group": "g1", "start": `+c.in(time.Hour))
	}
}
