package api

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

const match = `{"ladder": "hd", "feed": {"input": "udp://:5000"}}`

func TestAMatchsLife(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	maria, admin := c.operator(), c.admin()
	created := maria.expect(201, "PUT /v1/channels/final", match)
	c.expectKeys("final", `{"start": "2030-06-01T18:00:02Z", "group": "g1", "end": null}`)
	record := c.shareOf("b-store-1").Channels[state.ChannelKey("final")]
	if record.FirstVoters != (config.VoterSet{"a-store-1", "b-store-1", "c-store-1"}) {
		t.Errorf("its first voters are %v", record.FirstVoters)
	}
	if ch := c.shareOf("c-encoder-1").Cluster(&config.Cluster{}).Channel("final"); !ch.Feed.FindOffset {
		t.Error("its encoder is not told to find the offset")
	}

	c.wait(time.Minute)
	if again := maria.elsewhere().expect(200, "PUT /v1/channels/final", match); again.etag() != created.etag() || again.Body.String() != created.Body.String() {
		t.Errorf("the same body again gave %s %s", again.etag(), again.Body)
	}
	maria.refused(409, "exists, with other keys", "PUT /v1/channels/final", `{"ladder": "hd"}`)
	ending := maria.expect(200, "PATCH /v1/channels/final", `{"end": `+c.in(time.Hour)+`}`, "If-Match", created.etag())
	maria.refused(412, "it has changed", "PATCH /v1/channels/final", `{"end": `+c.in(2*time.Hour)+`}`, "If-Match", created.etag())
	maria.elsewhere().expect(200, "PATCH /v1/channels/final", `{"end": null}`, "If-Match", ending.etag())
	maria.expect(200, "PUT /v1/channels/final", match)
	maria.expect(200, "POST /v1/channels/final/end", "")
	c.expectKeys("final", `{"end": "2030-06-01T18:01:06Z"}`)

	c.wait(time.Hour)
	maria.refused(422, "cannot start again", "PATCH /v1/channels/final", `{"end": `+c.in(time.Hour)+`}`)
	stage := func() string { return c.reader().expect(200, "GET /v1/channels/final", "").Header().Get(StageHeader) }
	c.must(admin.ArchiveEnded(t.Context()))
	if stage() != "active" {
		t.Error("it left the stores before the archives had it")
	}
	admin.refused(422, "stores still hold it", "DELETE /v1/channels/final", "")
	c.recordedToNow()
	c.must(admin.ArchiveEnded(t.Context()))
	for _, node := range []string{"a-store-1", "a-encoder-1", "north-1"} {
		if n := len(c.shareOf(node).Channels); n != 0 || stage() != "archived" {
			t.Errorf("it is %s, and %s has %d channels", stage(), node, n)
		}
	}

	// Its recording outlasts its ladder's tracks and its whole group.
	admin.expect(200, "PATCH /v1/nodes", `{"a-store-1": null, "b-store-1": null, "c-store-1": null, "a-encoder-1": null, "b-encoder-1": null,
		"c-encoder-1": null, "north-1": null, "south-1": null}`)
	maria.expect(200, "POST /v1/channels/final/holds", `{"from": "2030-06-01T18:00:00Z"}`)
	var found state.Items
	for _, item := range c.plan().Lookup("final") {
		c.must(found.Put(item))
	}
	nodes, _ := c.plan().Topology().Parsed()
	ch, err := found.Channels[state.ChannelKey("final")].Read(nodes)
	c.must(err)
	if ch.End-ch.First != 32 || len(ch.Tracks) != 2 || nodes.With(ch).Owners("north", ch)[0] != "north-0" || len(found.Catalog().Channels["final"].Holds) != 1 {
		t.Errorf("a packager that looks it up finds %+v", ch)
	}

	admin.refused(422, "has a hold", "DELETE /v1/channels/final", "")
	admin.expect(200, "DELETE /v1/channels/final/holds?from=2030-06-01T18:00:00Z", "")
	maria.refused(403, "only an admin may remove channel final", "DELETE /v1/channels/final", "")
	admin.refused(422, "notice", "DELETE /v1/channels/final", "")
	c.confirmNotices("north")
	c.confirmNotices("south")
	admin.expect(200, "DELETE /v1/channels/final", "")
	maria.refused(404, "no channel", "GET /v1/channels/final", "")
	maria.refused(422, "choose a new name", "PUT /v1/channels/final", match)
	maria.refused(422, "differs only in letter case", "PUT /v1/channels/Final", match)

	asItWas := `{"ladder": "hd", "external": true, "start": "2030-06-01T18:00:02Z", "end": "2030-06-01T18:01:06Z"}`
	maria.refused(403, "only an admin may put back", "PUT /v1/channels/final", asItWas)
	admin.expect(201, "PUT /v1/channels/final?dry_run", asItWas)

	var told []string
	for _, change := range c.reader().expect(200, "GET /v1/history?channel=final", "").keys["changes"].([]any) {
		told = append(told, fmt.Sprint(change.(document.Keys)["who"], " ", change.(document.Keys)["action"]))
	}
	want := "maria create, maria change, maria change, maria change, (cluster) archive, maria change, root change, root delete"
	if got := strings.Join(told, ", "); got != want {
		t.Errorf("its history is %s", got)
	}
	whole := c.reader().expect(200, "GET /v1/history", "").keys["changes"].([]any)
	last := c.reader().expect(200, "GET /v1/history?last=2", "").keys["changes"]
	if document.Of(last) != document.Of(whole[len(whole)-2:]) {
		t.Errorf("the last two changes are %v", last)
	}
	if !bytes.Equal(c.snapshot(c.members[0]), c.snapshot(c.members[1])) {
		t.Error("the members' states differ")
	}
}

func TestAChannelThatHasNotStartedCanBeMovedOrDeleted(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	maria, booking := c.operator(), `{"ladder": "hd", "start": `+c.in(time.Hour)+`}`
	maria.expect(201, "PUT /v1/channels/final", booking)
	maria.refused(422, "has not started", "POST /v1/channels/final/end", "")
	maria.refused(409, "letter case", "PUT /v1/channels/FINAL", booking)
	maria.expect(200, "PATCH /v1/channels/final", `{"start": `+c.in(2*time.Hour)+`, "segment": 4}`)
	maria.expect(200, "DELETE /v1/channels/final", "")
	maria.expect(201, "PUT /v1/channels/final", booking)
}

func TestMistakesAreNamedAndChangeNothing(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	for _, test := range []struct {
		status               int
		cause, request, body string
	}{
		{400, "not valid JSON", "PUT /v1/channels/x", `{"ladder": `},
		{400, "not valid JSON", "PUT /v1/channels/x", ``},
		{400, "more follows", "PUT /v1/channels/x", `{} {}`},
		{400, "expected a JSON object", "PATCH /v1/channels/news", `[1]`},
		{400, "comes twice", "PUT /v1/channels/x", `{"ladder": "hd", "ladder": "sd"}`},
		{400, "merge key", "PUT /v1/channels/x", `{"<<": {"ladder": "hd"}}`},
		{400, "nested more than", "PUT /v1/channels/x", strings.Repeat("[", 1000)},
		{400, `unknown parameter "dryrun"`, "PUT /v1/channels/x?dryrun=1", `{"ladder": "hd"}`},
		{400, "limit: expected", "GET /v1/channels?limit=0", ``},
		{400, "unknown field", "POST /v1/channels/news/cues", `{"length": "30s"}`},
		{404, "no channel", "PATCH /v1/channels/x", `{}`},
		{404, "no channel", "GET /v1/channels/NEWS", ``},
		{404, "no such call", "GET /v1/nothing", ``},
		{405, "takes only", "POST /v1/channels/news", ``},
		{413, "256 KiB", "PUT /v1/channels/x", strings.Repeat(" ", MaxBody+1)},
		{422, "ladder: is required", "PUT /v1/channels/x", `{}`},
		{422, `no ladder "sd"; the plan has [hd]`, "PUT /v1/channels/x", `{"ladder": "sd"}`},
		{422, "colour: unknown key", "PUT /v1/channels/x", `{"ladder": "hd", "colour": 1}`},
		{422, "expected a name", "PUT /v1/channels/a%2Fb", `{"ladder": "hd"}`},
		{422, "must be left out", "PATCH /v1/channels/news", `{"name": "other"}`},
		{422, "there is no group elsewhere", "PUT /v1/channels/x", `{"ladder": "hd", "group": "elsewhere"}`},
		{422, "at least 5s ahead", "PUT /v1/channels/x", `{"ladder": "hd", "start": ` + c.in(-time.Minute) + `}`},
		{422, "at least 5s ahead", "PATCH /v1/channels/news", `{"end": ` + c.in(time.Second) + `}`},
		{422, "end: expected a time", "PATCH /v1/channels/news", `{"end": "tomorrow"}`},
		{422, "it has started", "PATCH /v1/channels/news", `{"segment": 4}`},
		{422, "start: is required", "PATCH /v1/channels/news", `{"start": null}`},
		{422, "kind: is required", "PUT /v1/ladders/sd", `[{"name": "v"}]`},
		{422, "it has started", "PUT /v1/ladders/hd", `[{"name": "audio", "kind": "audio", "bitrate": "96k"}]`},
		{409, "channel news uses ladder hd", "DELETE /v1/ladders/hd", ``},
		{422, "must cover two live windows", "PATCH /v1/settings", `{"retention": "30s"}`},
		{422, "window cannot change", "PATCH /v1/settings", `{"window": 20}`},
		{422, "no key of the settings", "PATCH /v1/settings", `{"channels": []}`},
		{422, "a host's own setting", "PATCH /v1/nodes/a-store-0", `{"data": "/elsewhere"}`},
		{422, "a host's own setting", "PATCH /v1/regions/north", `{"archive": {"dir": "/elsewhere"}}`},
		{422, "role: expected", "PUT /v1/nodes/x", `{"role": "king"}`},
		{422, "already used", "PUT /v1/nodes/x", `{"role": "store", "site": "a", "address": "b0:1"}`},
		{422, "needs at least 1", "DELETE /v1/nodes/a-store-0", ``},
		{422, "news has nothing to feed it", "DELETE /v1/nodes/source", ``},
		{422, "makes 0", "POST /v1/catalog", `{}`},
		{400, "unknown field", "POST /v1/catalog", `{"advance": {"mark": 1}}`},
		{422, "the file's topology", "POST /v1/apply", `{"file": {"topology": {"sites": 3}}}`},
	} {
		c.admin().refused(test.status, test.cause, test.request, test.body)
	}
}

func TestChannelsAreListedInPages(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	want := []string{"news"}
	for i := range 25 {
		want = append(want, fmt.Sprintf("x%02d", i))
		c.operator().expect(201, "PUT /v1/channels/"+want[i+1], `{"ladder": "hd", "start": `+c.in(time.Hour)+`}`)
	}
	c.operator().expect(200, "DELETE /v1/channels/x09", "")
	list := func(query string) (names []string) {
		for after, more := "", true; more; {
			page := c.reader().elsewhere().expect(200, "GET /v1/channels?limit=5&after="+after+query, "").keys
			for _, ch := range page["channels"].([]any) {
				names = append(names, ch.(document.Keys)["name"].(string))
			}
			after, more = page["next"].(string)
		}
		return names
	}
	if got := list(""); !slices.Equal(got, slices.Delete(want, 10, 11)) {
		t.Errorf("the pages have %v", got)
	}
	if first, second := len(list("&group=default")), len(list("&group=g1")); first+second != 25 || min(first, second) != 12 {
		t.Errorf("the groups have %d and %d channels", first, second)
	}
}

func TestOneInputServesOneChannelAtATime(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	maria := c.operator()
	// The second member has not heard of the first channel when it validates the second.
	maria.elsewhere().expect(200, "GET /v1/channels", "")
	maria.expect(201, "PUT /v1/channels/first", match)
	maria.elsewhere().refused(409, "channel first has the input", "PUT /v1/channels/second", match)
	maria.expect(200, "PATCH /v1/channels/first", `{"end": `+c.in(time.Hour)+`}`)
	maria.expect(201, "PUT /v1/channels/second", `{"ladder": "hd", "feed": {"input": "udp://:5000"}, "start": `+c.in(time.Hour)+`}`)
	maria.refused(409, "channel second has the input", "PATCH /v1/channels/first", `{"end": null}`)
}

func TestAMemberThatIsBehindGivesNoOldAnswer(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	here, there := c.operator(), c.operator().elsewhere()
	end := func(hours time.Duration) string { return `{"end": ` + c.in(hours*time.Hour) + `}` }
	first := here.expect(201, "PUT /v1/channels/final", match)
	second := there.expect(200, "PATCH /v1/channels/final", end(1), "If-Match", first.etag())
	here.expect(412, "PATCH /v1/channels/final", end(2), "If-Match", first.etag())
	here.expect(200, "PATCH /v1/channels/final", end(2), "If-Match", second.etag())
	// By the second member's state this changes nothing.
	there.expect(200, "PATCH /v1/channels/final", end(1))
	c.expectKeys("final", end(1))
	there.expect(200, "PATCH /v1/channels/final", `{"archive_retention": "48h"}`)
	here.expect(200, "PATCH /v1/channels/final", end(3))
	c.expectKeys("final", `{"archive_retention": "48h"}`)
}

func TestAChangeWhoseAnswerWasLostIsSafeToRepeat(t *testing.T) {
	for _, committed := range []bool{true, false} {
		c := newCluster(t, planText(1, ""))
		maria, etag := c.operator(), c.reader().expect(200, "GET /v1/channels/news", "").etag()
		request, body, headers := "PATCH /v1/channels/news", `{"end": `+c.in(time.Hour)+`}`, []string{"If-Match", etag, "Idempotency-Key", "k1"}
		c.lost = &committed
		maria.expect(503, request, body, headers...)
		maria.expect(503, "GET /v1/channels/news", "")
		c.lost = nil
		done := maria.elsewhere().expect(200, request, body, headers...)

		later := `{"end": ` + c.in(2*time.Hour) + `}`
		c.admin().expect(200, request, later)
		if again := maria.expect(200, request, body, headers...); again.etag() != done.etag() || again.Body.String() != done.Body.String() {
			t.Errorf("a repeat gave %s %s, and the first time %s %s", again.etag(), again.Body, done.etag(), done.Body)
		}
		c.expectKeys("news", later)
		maria.refused(422, "another request", request, later, headers...)
	}
}

func TestChangesToDifferentChannelsNeverConflict(t *testing.T) {
	c := newCluster(t, planText(3, ""))
	var all sync.WaitGroup
	for i := range 50 {
		all.Go(func() {
			u, path := []user{c.operator(), c.operator().elsewhere()}[i%2], fmt.Sprint(" /v1/channels/match-", i)
			created := u.call("PUT"+path, fmt.Sprintf(`{"ladder": "hd", "feed": {"input": "udp://:%d"}, "archive_retention": "48h"}`, 5000+i))
			extended := u.call("PATCH"+path, `{"end": `+c.in(time.Hour)+`}`, "If-Match", created.etag())
			if created.Code != http.StatusCreated || extended.Code != http.StatusOK {
				t.Errorf("got %d %s, and then %d %s", created.Code, created.Body, extended.Code, extended.Body)
			}
		})
	}
	all.Wait()
	// The second member's first attempts find no plan, and propose nothing.
	if entries := len(c.entries); entries != 1+2*50 {
		t.Errorf("100 changes took %d entries", entries-1)
	}
}

func TestSeveralChannelsChangeWholeOrNotAtAll(t *testing.T) {
	c := newCluster(t, planText(1, "  - {name: sport, ladder: hd, start: 2030-01-01T00:00:00Z}\n"))
	later := `{"end": ` + c.in(time.Hour) + `}`
	c.operator().refused(422, "channel sport", "PATCH /v1/channels", `{"news": `+later+`, "sport": {"segment": 4}}`)
	c.operator().expect(200, "PATCH /v1/channels?dry_run", `{"news": `+later+`}`)
	c.expectKeys("news", `{"end": null}`)
	c.operator().expect(200, "PATCH /v1/channels", `{"news": `+later+`, "sport": `+later+`}`)
	c.expectKeys("news", later)
	c.expectKeys("sport", later)
}

func TestAChannelIsPlacedWhereItsFeedIsSent(t *testing.T) {
	c := newCluster(t, planText(3, ""))
	for i := range 2 {
		name := fmt.Sprint("match-", i)
		c.operator().expect(201, "PUT /v1/channels/"+name, fmt.Sprintf(`{"ladder": "hd", "feed": {"input": {"a": "udp://a2:%d", "b": "udp://b2:%[1]d", "c": "udp://:%[1]d"}}}`, 5000+i))
		c.expectKeys(name, `{"group": "g2"}`)
	}
}
