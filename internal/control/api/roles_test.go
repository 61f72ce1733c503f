package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
)

const (
	heldFrom  = "2030-06-01T19:00:00Z"
	heldMatch = `{"ladder": "hd", "start": "` + heldFrom + `", "end": "2030-06-01T20:00:00Z", "archive_retention": "168h",
		"holds": [{"from": "` + heldFrom + `", "until": "2030-06-01T19:05:00Z"}]}`
	matchPath = " /v1/channels/match"
)

var matchStages = []string{"booked", "on air", "ended", "archived"}

// withHeldMatch returns a cluster in which an admin has booked heldMatch, which has since reached a stage.
func withHeldMatch(t *testing.T, stage string) *cluster {
	c := newCluster(t, planText(1, ""))
	c.admin().expect(201, "PUT"+matchPath, heldMatch)
	c.wait([]time.Duration{0, 90 * time.Minute, 121 * time.Minute, 4 * time.Hour}[slices.Index(matchStages, stage)])
	c.recordedToNow()
	if stage == "archived" {
		c.must(c.members[0].ArchiveEnded(t.Context()))
		if c.plan().Channel("match").Stage != state.Archived {
			t.Fatal("the match is not archived")
		}
	}
	return c
}

func TestEveryChangingCallChecksItsRoleInEveryStage(t *testing.T) {
	const unheld = `{"ladder": "hd", "start": "` + heldFrom + `", "end": "2030-06-01T20:00:00Z", "archive_retention": "168h"}`
	for _, stage := range matchStages {
		c := withHeldMatch(t, stage)
		calls := []struct {
			needsAdmin    bool
			request, body string
		}{
			{false, "PATCH /v1/channels", `{"match": {"archive_retention": "200h"}}`},
			{true, "PATCH /v1/channels", `{"match": {"holds": null}}`},
			{false, "PUT /v1/channels/next", `{"ladder": "hd"}`},
			{true, "PUT" + matchPath, unheld},
			{false, "PATCH" + matchPath, `{"priority": 1}`},
			{true, "PATCH" + matchPath, `{"holds": null}`},
			{true, "PATCH" + matchPath, `{"holds": [{"from": "` + heldFrom + `", "until": "2030-06-01T19:01:00Z"}]}`},
			{true, "PATCH" + matchPath, `{"archive_retention": "20s"}`},
			{true, "PATCH" + matchPath, `{"archive_retention": null}`},
			{true, "DELETE" + matchPath, ""},
			{false, "POST" + matchPath + "/end", ""},
			{false, "POST" + matchPath + "/push/rotate", ""},
			{false, "POST" + matchPath + "/holds", `{"from": "2030-06-01T19:30:00Z"}`},
			{true, "DELETE" + matchPath + "/holds?from=" + heldFrom, ""},
			{true, "POST" + matchPath + "/takedowns", `{"start": "2030-06-01T19:10:00Z", "end": "2030-06-01T19:11:00Z"}`},
			{false, "POST" + matchPath + "/blackouts", `{}`},
			{false, "DELETE" + matchPath + "/blackouts", ""},
			{false, "POST" + matchPath + "/cues", `{"duration": "30s"}`},
			{false, "DELETE" + matchPath + "/cues/1", ""},
			{false, "PUT /v1/ladders/sound", `[{"name": "audio", "kind": "audio", "bitrate": "96k"}]`},
			{false, "DELETE /v1/ladders/hd", ""},
			{true, "PATCH /v1/nodes", `{}`},
			{true, "PUT /v1/nodes/north-0", `{}`},
			{true, "PATCH /v1/nodes/north-0", `{}`},
			{true, "DELETE /v1/nodes/north-0", ""},
			{true, "POST /v1/nodes/a-store-0/release", ""},
			{false, "PATCH /v1/sites/a", `{"drain_from": ` + c.in(time.Hour) + `}`},
			{true, "PATCH /v1/regions/north", `{}`},
			{true, "PATCH /v1/settings", `{}`},
			{true, "POST /v1/catalog", `{"suspend": {}}`},
			{true, "PUT /v1/revocations/someone", ""},
			{false, "POST /v1/apply", c.application(planText(1, "  - {name: next, ladder: hd, start: 2030-07-01T00:00:00Z}\n"), "")},
			{true, "POST /v1/apply", c.application(planText(1, "revoked: [someone]\n"), "")},
			{true, "POST /v1/apply", c.application(strings.Replace(planText(1, ""), "24h", "1h", 1), "")},
			{true, "POST /v1/apply", c.application(planText(1, `  - {"name": "match", `+unheld[1:]+"\n"), planText(1, `  - {"name": "match", `+strings.ReplaceAll(heldMatch[1:], "\n\t\t", " ")+"\n"))},
		}
		tried := map[string]bool{}
		for _, call := range calls {
			method, path, _ := strings.Cut(call.request, " ")
			_, pattern := c.members[0].mux.Handler(httptest.NewRequest(method, path, nil))
			tried[pattern] = true
			request, headers := call.request+map[bool]string{true: "&", false: "?"}[strings.Contains(path, "?")]+"dry_run=true", []string(nil)
			if call.request == "PUT"+matchPath {
				headers = []string{"If-Match", c.reader().expect(200, "GET"+matchPath, "").etag()}
			}
			toAdmin := c.admin().call(request, call.body, headers...).Code
			for u, refused := range map[user]bool{c.reader(): true, c.operator(): call.needsAdmin, c.admin(): false} {
				a := u.call(request, call.body, headers...)
				if a.Code == toAdmin && toAdmin == http.StatusUnprocessableEntity && call.request == "DELETE"+matchPath {
					continue // nobody may
				}
				if (a.Code == http.StatusForbidden) != refused || a.Code >= http.StatusInternalServerError {
					t.Errorf("%s: %s %.80s as %s: %d %s", stage, call.request, call.body, u.name, a.Code, a.Body)
				}
			}
		}
		for _, r := range routes {
			if r.method != http.MethodGet && !tried[r.method+" "+r.path] {
				t.Errorf("%s %s is not tried", r.method, r.path)
			}
		}
	}
}

func TestAnOperatorCannotShortenARetentionByBookingAgain(t *testing.T) {
	c := newCluster(t, strings.ReplaceAll(planText(1, ""), ", retention: 24h", ""))
	booking := `{"ladder": "hd", "start": "` + heldFrom + `"`
	c.admin().expect(201, "PUT"+matchPath, booking+`, "archive_retention": "168h"}`)
	c.operator().expect(200, "DELETE"+matchPath, "")
	c.operator().refused(403, "shorten", "PUT"+matchPath, booking+`, "archive_retention": "20s"}`)
	c.operator().expect(201, "PUT"+matchPath, booking+`, "archive_retention": "168h"}`)
}

func TestARevocationHoldsInAnyLetterCase(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.admin().refused(422, "itself", "PUT /v1/revocations/Root", "")
	c.admin().expect(201, "PUT /v1/revocations/Maria", "")
	c.operator().refused(403, "revoked", "GET /v1/channels", "")
}

func (c *cluster) confirmNotices(region string) {
	serial := c.reader().expect(200, "GET /v1/catalog", "").keys["serial"]
	c.admin().expect(200, "POST /v1/catalog", fmt.Sprintf(`{"confirm": {"region": %q, "serial": %v}}`, region, serial))
}

func TestADeletionWaitsForAHoldsNoticeAndForEveryRegionsErasure(t *testing.T) {
	c, erasing := withHeldMatch(t, "archived"), []string{"north-0"}
	c.members[0].AskErased = func(_ context.Context, packager string) config.Takedowns {
		if !slices.Contains(erasing, packager) {
			return nil
		}
		return c.members[0].state.Takedowns("match").Value
	}
	c.admin().expect(201, "POST"+matchPath+"/takedowns", `{"start": "2030-06-01T19:10:00Z", "end": "2030-06-01T19:11:00Z"}`)
	c.admin().expect(200, "PATCH"+matchPath, `{"holds": null}`)
	for _, region := range []string{"north", "south"} {
		c.admin().refused(422, "notice", "DELETE"+matchPath, "")
		c.confirmNotices(region)
	}
	c.admin().refused(422, "region south is not known to have erased", "DELETE"+matchPath, "")
	erasing = append(erasing, "south-0")
	c.admin().expect(200, "DELETE"+matchPath, "")
}

func TestAReaderSeesNoStreamIDAndNoKeyServersToken(t *testing.T) {
	c := newCluster(t, planText(1, `  - {name: match, ladder: hd, start: 2030-01-01T00:00:00Z, feed: {input: "srt://192.0.2.1:9000?streamid=sesame"}}
key_servers: {vendor: {speke: "https://drm.example.net/v2?token=sesame", systems: [widevine]}}
`))
	for _, path := range []string{matchPath, " /v1/settings"} {
		shown := c.reader().expect(200, "GET"+path, "").Body.String()
		c.admin().expect(200, "PATCH"+path, shown)
		if kept := c.operator().expect(200, "GET"+path, "").Body.String(); strings.Contains(shown, "sesame") || !strings.Contains(kept, "sesame") {
			t.Errorf("a reader sees %s, and that changes it to %s", shown, kept)
		}
	}
}
