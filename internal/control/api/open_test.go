package api

import (
	"testing"
	"time"

	"lockstep/test/openbug"
)

func TestABookingCanDropAChangeThatAddsATrack(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	admin, audio := c.admin(), `{"name": "audio", "kind": "audio", "bitrate": "32k"}`
	admin.expect(201, "PUT /v1/ladders/one", `[`+audio+`]`)
	admin.expect(201, "PUT /v1/ladders/two", `[`+audio+`, {"name": "es", "kind": "audio", "bitrate": "32k", "language": "es"}]`)
	admin.expect(201, "PUT /v1/channels/final", `{"ladder": "one", "start": `+c.in(time.Hour)+`, "changes": [{"from": `+c.in(2*time.Hour)+`, "ladder": "two"}]}`)
	if got := admin.call("PATCH /v1/channels/final", `{"changes": null}`); got.Code != 200 {
		openbug.Expect(t, "booking-keeps-a-planned-track", "keeps its form").Errorf("it is refused: %s", got.Body)
	}
	admin.expect(200, "PATCH /v1/channels/final", `{"changes": null, "start": `+c.in(59*time.Minute)+`}`)
}

func TestAnExportFromAmidTheChangesThatARecoveryAdoptsCanBeApplied(t *testing.T) {
	c := withGenerations(newCluster(t, planText(1, "")))
	var exported string
	c.beginGeneration(c.loseLog(func() {
		c.book("semi", `"priority": 1`)
		exported = c.admin().exportText("")
		c.admin().expect(200, "PATCH /v1/channels/semi", `{"priority": 2}`)
	}, "north-0"))
	edited := with(exported, "news", "priority: 3")
	if got := c.admin().call("POST /v1/apply", c.application(edited, "")); got.Code != 200 {
		openbug.Expect(t, "export-of-a-lost-revision-refused", "no longer has the revision").Errorf("it is refused: %s", got.Body)
	}
	c.admin().expect(200, "POST /v1/apply", c.application(edited, exported))
	c.expectKeys("news", `{"priority": 3}`)
	c.expectKeys("semi", `{"priority": 2}`)
}
