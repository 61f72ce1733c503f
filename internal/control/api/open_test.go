package api

import (
	"testing"
	"time"

	"lockstep/test/openbug"
)

func TestARecoveryFromSharesKeepsIdempotencyKeys(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	set := func(priority, key string) {
		c.admin().expect(200, "PATCH /v1/channels/news", `{"priority": `+priority+`}`, "Idempotency-Key", key)
	}
	set("1", "in-the-image")
	c.recoverFrom(c.loseLog(func() {
		set("2", "after-it")
		set("3", "last")
	}, "north-0"))
	set("1", "in-the-image")
	c.expectKeys("news", `{"priority": 3}`)

	confirmed := c.plan().Channel("news").Keys
	set("2", "after-it")
	if got := c.plan().Channel("news").Keys; got != confirmed {
		openbug.Expect(t, "recover-loses-keys-and-ladders", "was made again").Errorf("a repeated call was made again, and has left %s", got)
	}
}

func TestARecoveryFromSharesKeepsUnusedLadders(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	add := func(name string) {
		c.admin().expect(201, "PUT /v1/ladders/"+name, `[{"name": "audio", "kind": "audio", "bitrate": "32k"}]`)
	}
	add("earlier")
	c.recoverFrom(c.loseLog(func() {
		add("unused")
		add("used")
		c.admin().expect(201, "PUT /v1/channels/radio", `{"ladder": "used"}`)
	}, "north-0"))
	c.admin().expect(200, "GET /v1/ladders/earlier", "")
	c.admin().expect(200, "GET /v1/ladders/used", "")
	if c.plan().Ladder("unused").Value == "" {
		openbug.Expect(t, "recover-loses-keys-and-ladders", "is lost").Error("the unused ladder is lost")
	}
}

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
