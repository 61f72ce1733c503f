package api

import (
	"testing"
	"time"
)

func TestEveryCallHonoursAStaleIfMatch(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	admin := c.admin()
	c.book("final", `"priority": 1`)
	stale := admin.expect(200, "GET /v1/channels/news", "").etag()
	fresh := admin.expect(200, "PATCH /v1/channels/news", `{"priority": 2}`).etag()
	for request, body := range map[string]string{
		"PATCH /v1/channels":               `{"news": {"priority": 3}}`,
		"POST /v1/channels/news/cues":      `{"duration": "10s"}`,
		"POST /v1/channels/news/takedowns": `{"start": ` + c.in(-4*time.Hour) + `, "end": ` + c.in(-3*time.Hour) + `}`,
		"PUT /v1/revocations/maria":        "",
		"POST /v1/catalog":                 `{"suspend": {"on": true}}`,
		"POST /v1/apply":                   c.application(planText(1, booking("semi", "")), ""),
		"GET /v1/channels/news":            "",
	} {
		if got := admin.call(request, body, "If-Match", stale); got.Code != 412 {
			t.Errorf("%s got %d", request, got.Code)
		}
	}
	both := `{"news": {"priority": 3}, "final": {"priority": 3}}`
	admin.refused(412, "channel final: it has changed", "PATCH /v1/channels", both, "If-Match", fresh)
	admin.expect(201, "POST /v1/channels/news/cues", `{"duration": "10s"}`, "If-Match", admin.expect(200, "GET /v1/channels/news/cues", "").etag())
	admin.expect(200, "PATCH /v1/channels", both, "If-Match", fresh+", "+admin.expect(200, "GET /v1/channels/final", "").etag())
}

func TestACallWithAParameterThatWouldBeDroppedIsRefused(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	for _, query := range []string{"dry_run=true;", "dry_run=%zz", "dry_run=false&dry_run=true"} {
		c.admin().refused(400, "the ", "PATCH /v1/channels/news?"+query, `{"priority": 2}`)
	}
	c.admin().refused(400, "takes no body", "DELETE /v1/channels/news/blackouts", `{"outputs": ["uk"]}`)
}

func TestARepeatOfACallThatChangedNothingUndoesNothing(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.admin().expect(200, "PATCH /v1/channels/news", `{"priority": 1}`)
	c.operator().expect(200, "PATCH /v1/channels/news", `{"priority": 1}`, "Idempotency-Key", "once")
	c.admin().expect(200, "PATCH /v1/channels/news", `{"priority": 2}`)
	c.operator().elsewhere().expect(200, "PATCH /v1/channels/news", `{"priority": 1}`, "Idempotency-Key", "once")
	c.expectKeys("news", `{"priority": 2}`)
}

func TestOneChannelsETagDoesNotVouchForAnother(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.book("final", `"priority": 1`)
	etag := func(name string) string { return c.admin().expect(200, "GET /v1/channels/"+name, "").etag() }
	stale := etag("news")
	c.admin().expect(200, "PATCH /v1/channels", `{"news": {"priority": 2}, "final": {"priority": 2}}`)
	both := `{"news": {"priority": 3}, "final": {"priority": 3}}`
	c.admin().refused(412, "read them again", "PATCH /v1/channels", both, "If-Match", stale+", "+etag("final"))
	c.admin().expect(200, "PATCH /v1/channels", both, "If-Match", etag("news")+", "+etag("final"))
}
