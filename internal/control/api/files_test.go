package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/plan/document"
)

func booking(name, more string) string {
	return "  - {name: " + name + ", ladder: hd, start: 2030-06-01T19:00:00Z" + more + "}\n"
}

func TestAFileLeavesAloneWhatTheAPIMade(t *testing.T) {
	c := newCluster(t, planText(1, booking("final", "")))
	maria, apply := c.operator(), func(more string) string { return c.application(planText(1, more), "") }
	maria.expect(201, "PUT /v1/channels/popup", match)
	maria.expect(201, "PUT /v1/ladders/radio", `[{"name": "audio", "kind": "audio", "bitrate": "64k"}]`)
	maria.expect(200, "PATCH /v1/channels/final", `{"end": "2030-06-01T22:00:00Z"}`)
	c.admin().expect(200, "PATCH /v1/nodes", secondGroup)

	applied := maria.expect(200, "POST /v1/apply", apply(booking("final", ", slate: true")))
	if got := document.Of(applied.keys["steps"]); got != `[{"action":"change","kind":"channel","name":"final"}]` {
		t.Errorf("the file made the steps %s", got)
	}
	c.expectKeys("final", `{"end": "2030-06-01T22:00:00Z", "slate": true}`)
	for _, path := range []string{"channels/popup", "ladders/radio", "nodes/a-2"} {
		maria.expect(200, "GET /v1/"+path, "")
	}

	both := apply(booking("final", ", end: 2030-06-01T21:00:00Z"))
	maria.refused(409, "channel final: end: the API has changed it", "POST /v1/apply", both)
	maria.expect(200, "POST /v1/apply", strings.Replace(both, "{", `{"force": true, `, 1))
	c.expectKeys("final", `{"end": "2030-06-01T21:00:00Z", "slate": null}`)

	maria.expect(200, "DELETE /v1/channels/final", "")
	maria.expect(200, "POST /v1/apply", both)
	maria.expect(404, "GET /v1/channels/final", "")
}

// Under editions, the check that one apply made of itself took the next one back.
func TestAppliesInARowAllStand(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	var more string
	for i := range 20 {
		base, u := planText(1, more), []user{c.operator(), c.operator().elsewhere()}[i%2]
		more += booking(fmt.Sprint("match-", i), "")
		u.expect(200, "POST /v1/apply", c.application(planText(1, more), base))
		if got := len(c.shareOf("a-store-0").Channels); got != i+2 {
			t.Fatalf("after %d applies a store has %d channels", i+1, got)
		}
	}
}

func TestTwoFilesFromOneCopyConflictOnlyOnOneKey(t *testing.T) {
	base := planText(1, booking("final", ""))
	c := newCluster(t, base)
	// The other operator's file commits while this one's is on its way.
	c.beforeCommit = func() {
		c.operator().elsewhere().expect(200, "POST /v1/apply", c.application(planText(1, booking("final", ", end: 2030-06-01T21:00:00Z")+booking("theirs", "")), base))
	}
	ours := planText(1, booking("final", ", slate: true")+booking("ours", ""))
	c.operator().expect(200, "POST /v1/apply", c.application(ours, base))
	// The next file is made from that one, which still lacks the other operator's changes.
	c.operator().expect(200, "POST /v1/apply", c.application(ours+booking("third", ""), ours))
	c.expectKeys("final", `{"end": "2030-06-01T21:00:00Z", "slate": true}`)
	c.expectKeys("theirs", `{}`)

	c.operator().refused(409, "end: another file has changed it", "POST /v1/apply", c.application(planText(1, booking("final", ", end: 2030-06-01T23:00:00Z")), base))
	// A copy that was never applied cannot show what its operator meant.
	unknown := base + booking("unheard-of", "")
	c.operator().refused(409, "another file has changed it", "POST /v1/apply", c.application(unknown, unknown))
}

func TestTwoFilesWithNoBaseAreAppliedOneAfterTheOther(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.beforeCommit = func() {
		c.operator().elsewhere().expect(200, "POST /v1/apply", c.application(planText(1, booking("theirs", "")), ""))
	}
	c.operator().expect(200, "POST /v1/apply", c.application(planText(1, booking("ours", "")), ""))
	c.reader().expect(200, "GET /v1/channels/ours", "")
	c.reader().expect(404, "GET /v1/channels/theirs", "")
}

// Under editions, a file that apply said it had taken back went on to end a channel.
func TestAFileIsRefusedForGoodOrElseItsFateIsUnknown(t *testing.T) {
	base := planText(1, "")
	c := newCluster(t, base)
	ending := c.application(strings.Replace(base, "00:00:00Z}", "00:00:00Z, end: 2030-06-01T18:00:20Z}", 1), base)
	c.beforeCommit = func() { c.lost = new(false) }
	lost := c.operator().expect(503, "POST /v1/apply", ending)
	if !strings.Contains(lost.Body.String(), "may or may not") {
		t.Errorf("with no quorum it said %s", lost.Body)
	}
	c.lost = nil
	c.wait(time.Minute)
	entries := len(c.entries)
	c.operator().refused(422, "at least 5s ahead", "POST /v1/apply", ending)
	if len(c.entries) != entries {
		t.Error("a file that was refused is in the log")
	}
	c.expectKeys("news", `{"end": null}`)
}

func TestAnEditedExportChangesOnlyWhatWasEdited(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	maria := c.operator()
	maria.expect(201, "PUT /v1/channels/popup", `{"ladder": "hd", "start": "2030-06-01T19:00:00Z"}`)
	file, err := draft.Export(c.plan().View(), false)
	c.must(err)
	exported := string(Exported{File: file}.Text(nil))
	maria.expect(200, "PATCH /v1/channels/popup", `{"start": "2030-06-01T20:00:00Z"}`)
	maria.expect(200, "POST /v1/apply", c.application(exported+booking("final", ""), exported))
	c.expectKeys("popup", `{"start": "2030-06-01T20:00:00Z"}`)
	// The channel is still the API's, so a file that never had it does not delete it.
	maria.expect(200, "POST /v1/apply", c.application(planText(1, ""), ""))
	maria.expect(200, "GET /v1/channels/popup", "")
	maria.expect(404, "GET /v1/channels/final", "")
}

func TestAForcedFileWinsInEveryKeyThatItHasAndAnyFileSaysWhatStillDiffers(t *testing.T) {
	text := planText(1, booking("final", ", priority: 1")+booking("replay", "")+"outputs: {cdn2: {}}\n")
	for _, base := range []string{"", text} {
		c := newCluster(t, text)
		expect := func(application string, steps int, drift string) {
			t.Helper()
			applied := c.admin().expect(200, "POST /v1/apply", application)
			if got := document.Of(applied.keys["drift"]); string(got) != drift || fmt.Sprint(applied.keys["count"]) != fmt.Sprint(steps) {
				t.Errorf("the answer is %s", applied.Body)
			}
		}
		expect(c.application(text, base), 0, "")
		c.admin().expect(200, "PATCH /v1/settings", `{"outputs": {"cdn2": null}}`)
		c.admin().expect(200, "PATCH /v1/channels/final", `{"priority": 2, "slate": true}`)
		c.admin().expect(200, "DELETE /v1/channels/replay", "")
		c.admin().expect(201, "PUT /v1/channels/popup", match)
		expect(c.application(text, base), 0, `["channel final: priority","channel final: slate","channel replay","settings: outputs"]`)
		expect(strings.Replace(c.application(text, base), "{", `{"force": true, `, 1), 2, `["channel final: slate","channel replay"]`)
		c.expectKeys("final", `{"priority": 1, "slate": true}`)
		c.admin().expect(200, "GET /v1/channels/popup", "")
	}
}

func TestAForcedFileDoesNotUndoTheAPIsRightsOrTimesWhereItWasNotEdited(t *testing.T) {
	const (
		hold     = `{"from": "2030-06-01T19:00:00Z", "until": "2030-06-01T19:10:00Z"}`
		later    = `{"from": "2030-06-01T20:00:00Z", "until": "2030-06-01T20:10:00Z"}`
		inFile   = `, end: 2030-06-01T21:00:00Z, archive_retention: 48h, holds: [` + hold + `], blackouts: [` + hold + `]`
		added    = `"holds": [` + hold + `, ` + later + `], "blackouts": [` + hold + `, ` + later + `], "archive_retention": "720h"`
		expected = `["channel final: archive_retention","channel final: blackouts","channel final: end","channel final: holds","settings: outputs"]`
	)
	text := func(priority string) string {
		return planText(1, booking("final", inFile+", priority: "+priority)+"outputs: {cdn2: {}}\n")
	}
	for _, base := range []string{"", text("1")} {
		for _, end := range []string{`"end": "2030-06-01T22:00:00Z"`, `"end": "2030-06-01T20:30:00Z"`} {
			c := newCluster(t, text("1"))
			c.admin().expect(200, "PATCH /v1/channels/final", `{`+end+`}`)
			c.admin().expect(200, "PATCH /v1/channels/final", `{"priority": 2, `+added+`}`)
			c.admin().expect(200, "PATCH /v1/settings", `{"outputs": {"cdn2": null, "cdn3": {}}}`)

			applied := c.admin().expect(200, "POST /v1/apply", strings.Replace(c.application(text("3"), base), "{", `{"force": true, `, 1))
			if document.Of(applied.keys["drift"]) != expected {
				t.Errorf("the answer is %s", applied.Body)
			}
			c.expectKeys("final", `{"priority": 3, `+end+`, `+added+`}`)
			if got := document.Of(c.admin().expect(200, "GET /v1/settings", "").keys["outputs"]); got != `{"cdn2":{},"cdn3":{}}` {
				t.Errorf("the outputs are %s", got)
			}
		}
	}
}
