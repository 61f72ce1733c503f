package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"lockstep/internal/control/catalog"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/transport/pki"
)

func TestEachCallNeedsItsRole(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	store := user{c.members[0], "a-store-0", "store"}
	for _, r := range routes {
		request := r.method + " " + strings.NewReplacer("{name}", "x", "{event}", "1").Replace(r.path)
		readsOnlyThePlan := r.method == http.MethodGet && r.path != "/v1/channels/{name}/clip" && // a clip is clear media
			r.path != "/v1/channels/{name}/push" // and this gives the stream key
		if readsOnlyThePlan != (r.role == pki.Reader) {
			t.Errorf("%s has the role %s", request, r.role)
		}
		for role, u := range map[pki.Role]user{pki.Store: store, pki.Reader: c.reader(), pki.Operator: c.operator()} {
			if status := u.call(request, "").Code; (status == http.StatusForbidden) == role.Includes(r.role) {
				t.Errorf("%s as %s got %d", request, role, status)
			}
		}
	}
}

func TestOnlyAnAdminKeepsLessByAnyCall(t *testing.T) {
	held := planText(1, "  - {name: kept, ladder: hd, start: 2030-01-01T00:00:00Z, archive_retention: 48h, holds: [{from: 2030-02-01T00:00:00Z}]}\n")
	for _, test := range []struct{ request, body string }{
		{"PATCH /v1/channels/kept", `{"holds": null}`},
		{"PATCH /v1/channels/kept", `{"archive_retention": null}`},
		{"PATCH /v1/channels/news", `{"archive_retention": "1h"}`},
		{"PATCH /v1/channels", `{"kept": {"holds": [{"from": "2030-03-01T00:00:00Z"}]}}`},
		{"PUT /v1/channels/kept", `{"ladder": "hd", "start": "2030-01-01T00:00:00Z"}`},
		{"PATCH /v1/sites/a", `{"input": {"loss": 1}}`},
		{"POST /v1/apply", strings.Replace(held, "48h", "47h", 1)},
		{"POST /v1/apply", strings.Replace(held, "24h", "23h", 1)},
		{"POST /v1/apply", held + "revoked: [watcher]\n"},
	} {
		c := newCluster(t, held)
		if test.request == "POST /v1/apply" {
			test.body = c.application(test.body, "")
		}
		c.operator().refused(403, "only an admin may", test.request, test.body, "If-Match", "*")
		c.admin().expect(200, test.request, test.body, "If-Match", "*")
	}
}

func TestARevokedUserIsRefusedAndEveryNodeHears(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.admin().refused(422, "only users can be revoked", "PUT /v1/revocations/a-store-0", "")
	c.admin().refused(422, "only users can be revoked", "PUT /v1/revocations/a-ingest", "")
	c.admin().refused(422, "cannot revoke itself", "PUT /v1/revocations/root", "")
	c.admin().expect(201, "PUT /v1/revocations/maria", "")
	c.admin().expect(200, "PUT /v1/revocations/maria", "")
	c.operator().refused(403, "has been revoked", "GET /v1/channels", "")
	// The second member has yet to hear of it.
	c.operator().elsewhere().refused(403, "has been revoked", "PUT /v1/channels/x", `{"ladder": "hd"}`)
	c.admin().expect(200, "POST /v1/apply", c.application(planText(1, "# with no revoked\n"), ""))
	for _, node := range []string{"a-store-0", "north-0", "source"} {
		if got := c.shareOf(node).Cluster(&config.Cluster{}).Revoked; fmt.Sprint(got) != "[maria]" {
			t.Errorf("%s has the revoked users %v", node, got)
		}
	}
}

func TestAReaderIsShownNoPassphrase(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.operator().expect(201, "PUT /v1/channels/x", `{"ladder": "hd", "feed": {"input": "srt://truck:9000?latency=200&passphrase=open-sesame"}}`)
	for _, path := range []string{"channels", "channels/x", "history", "export"} {
		for u, want := range map[user]bool{c.reader(): false, c.operator(): true} {
			if body := u.expect(200, "GET /v1/"+path, "").Body.String(); strings.Contains(body, "&passphrase=open-sesame") != want {
				t.Errorf("%s as %s: %s", path, u.name, body)
			}
		}
	}
}

func TestAHoldAndATakedownCannotRace(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	admin, erase := c.admin(), `{"start": `+c.in(-time.Hour)+`, "end": `+c.in(-30*time.Minute)+`}`
	admin.refused(422, "older than the live window", "POST /v1/channels/news/takedowns", `{"start": `+c.in(-time.Hour)+`, "end": `+c.in(-20*time.Second)+`}`)
	c.beforeCommit = func() {
		c.operator().elsewhere().expect(200, "POST /v1/channels/news/holds", `{"from": `+c.in(-40*time.Minute)+`}`)
	}
	admin.expect(422, "POST /v1/channels/news/takedowns", erase)
	if held := c.shareOf("north-0").Catalog().Channels["news"].Holds; len(held) != 1 || len(c.shareOf("north-0").Takedowns()) != 0 {
		t.Fatalf("the packager has the holds %v, and the takedowns %v", held, c.shareOf("north-0").Takedowns())
	}
	admin.expect(200, "PATCH /v1/channels/news", `{"holds": null}`)
	admin.expect(201, "POST /v1/channels/news/takedowns?dry_run=true", erase)
	admin.expect(201, "POST /v1/channels/news/takedowns", erase)
	admin.expect(200, "POST /v1/channels/news/takedowns", erase)
	if got := c.shareOf("a-store-0").Takedowns(); len(got) != 1 || got[0].To-got[0].From != 900 {
		t.Errorf("the store has the takedowns %v", got)
	}
}

func TestAShorterRetentionWaitsForAnAdminsWord(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	share, at := c.shareOf("north-0"), c.plan().Revision()
	keeps := func() time.Duration {
		c.must(share.Apply(c.plan().Changes("north-0", at)))
		at = c.plan().Revision()
		duty, _ := share.Catalog().Terms("news").Of("north")
		return duty.Keeps
	}
	c.admin().expect(200, "PATCH /v1/channels/news", `{"archive_retention": "1h"}`)
	if got := keeps(); got != 24*time.Hour {
		t.Errorf("before the notice has ended it is kept for %s", got)
	}
	var serial uint64
	c.plan().ReadCatalog(func(s *catalog.State) { serial = s.Serial })
	c.admin().expect(200, "POST /v1/catalog", fmt.Sprintf(`{"confirm": {"region": "north", "channel": "news", "serial": %d}}`, serial))
	if got := keeps(); got != time.Hour {
		t.Errorf("once it is confirmed it is kept for %s", got)
	}
}

func TestAFiredCueIsABreakOnAStoresBoard(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	maria, etag := c.operator(), c.reader().expect(200, "GET /v1/channels/news", "").etag()
	breaks := func() []cue.Break {
		share, board := c.shareOf("a-store-0"), new(cue.Board)
		ch := share.Cluster(&config.Cluster{}).Channel("news")
		for _, fired := range share.Channels[state.ChannelKey("news")].Cues {
			for _, signal := range cue.Fired(ch, fired) {
				board.Hear(signal)
			}
		}
		now := c.time().Sub(ch.Epoch)
		return cue.Unpack(board.Propose(now, now+time.Hour, cue.Neighbours{Settled: now}))
	}
	maria.refused(422, "must start in", "POST /v1/channels/news/cues", `{"in": "-1s", "duration": "30s"}`)
	path := "/v1/channels/news/cues/" + document.Text(maria.expect(201, "POST /v1/channels/news/cues", `{"duration": "30s"}`).keys["event"])
	second := document.Text(maria.expect(201, "POST /v1/channels/news/cues", `{"in": "1m", "duration": "30s"}`).keys["event"])
	if got := breaks(); len(got) != 2 || got[0].End-got[0].Start != 30*time.Second {
		t.Fatalf("the board has %+v", got)
	}
	c.wait(time.Second)
	maria.expect(200, "DELETE /v1/channels/news/cues/"+second, "")
	maria.refused(409, "cannot be made longer", "DELETE "+path+"?at=2030-06-01T18:00:50Z", "")
	maria.expect(200, "DELETE "+path+"?at=2030-06-01T18:00:14Z", "")
	maria.expect(200, "DELETE "+path+"?at=2030-06-01T19:00:14%2B0100", "")
	maria.expect(200, "DELETE /v1/channels/news/cues/"+second+"?at=2030-06-01T18:00:20Z", "")
	for _, other := range []string{"", "?at=2030-06-01T18:00:10Z", "?at=2030-06-01T18:00:20Z"} {
		maria.refused(409, "cannot be moved", "DELETE "+path+other, "")
	}
	if got := breaks(); len(got) != 1 || got[0].End-got[0].Start != 10*time.Second {
		t.Errorf("after a cancel and a return the board has %+v", got)
	}
	if got := c.reader().expect(200, "GET /v1/channels/news", "").etag(); got != etag {
		t.Error("a cue changed the channel's ETag")
	}
}

func TestOneUsersFloodShutsOutNoOther(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	own := c.members[0].limits.of("maria")
	for range MaxCalls {
		own.calls <- struct{}{}
	}
	c.operator().refused(429, "under way", "GET /v1/channels", "")
	own.rate = rate.NewLimiter(0, 0)
	c.operator().refused(429, "calls a second", "GET /v1/channels", "")
	c.admin().expect(200, "GET /v1/channels", "")
}

func TestABlackoutIsEndedByTheTimesThatMadeIt(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.operator().expect(200, "POST /v1/channels/news/blackouts", `{"from": "2030-06-01T18:00:11+0000", "until": "2030-06-01T18:10:01Z"}`)
	c.wait(20 * time.Second)
	const end = "DELETE /v1/channels/news/blackouts?until=2030-06-01T18:10:01Z&from="
	c.operator().refused(404, "no running blackout", end+"2030-06-01T18:00:13Z", "")
	c.operator().expect(200, end+"2030-06-01T18:00:11%2B0000", "")
}
