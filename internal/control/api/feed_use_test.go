package api

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestAnInputIsPinnedOnAir(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	maria := c.operator()
	maria.expect(201, "PUT /v1/channels/final", match)
	c.wait(time.Minute)
	maria.refused(422, "the feed has none", "PATCH /v1/channels/final", `{"feed": {"use": "backup"}}`)
	maria.refused(422, "primary, backup or auto", "PATCH /v1/channels/final", `{"feed": {"use": "spare"}}`)
	for _, step := range []struct {
		keys string
		want config.FeedUse
	}{
		{`"backup": "udp://:5002", "use": "backup"`, config.UseBackup}, {`"use": "auto"`, ""}, {`"use": "primary"`, config.UsePrimary}, {`"use": null`, ""},
	} {
		maria.expect(200, "PATCH /v1/channels/final", `{"feed": {`+step.keys+`}}`)
		got := c.shareOf("b-store-1").Cluster(&config.Cluster{}).Channel("final").Feed.Use
		if got != step.want {
			t.Errorf("after %s, a voter is told %q", step.keys, got)
		}
	}
}
