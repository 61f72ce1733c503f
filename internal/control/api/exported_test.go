package api

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

// exportText is `lockstep export`.
func (u user) exportText(query string) string {
	u.Helper()
	var exported Exported
	u.must(json.Unmarshal(u.expect(200, "GET /v1/export"+query, "").Body.Bytes(), &exported))
	return string(exported.Text(nil))
}

// with gives a channel of an export more keys.
func with(text, channel, keys string) string {
	return strings.Replace(text, "{name: "+channel+",", "{name: "+channel+", "+keys+",", 1)
}

func without(text, channel string) string {
	return regexp.MustCompile(`(?m)^ *- \{name: `+channel+`,.*\n`).ReplaceAllString(text, "")
}

func withoutFirstLine(text string) string {
	_, rest, _ := strings.Cut(text, "\n")
	return rest
}

const secretFeed = `"feed": {"input": "srt://head-end:9000?passphrase=open-sesame-1&latency=200"}`

func TestAnEditedExportUndoesNothingThatTheAPIDidMeanwhile(t *testing.T) {
	for name, change := range map[string]func(string) string{"whole": strings.Clone, "without its first line": withoutFirstLine} {
		t.Run(name, func(t *testing.T) {
			own := planText(1, "")
			c := newCluster(t, own)
			c.book("semi", `"end": `+c.in(2*time.Hour))
			c.book("friendly", `"priority": 1`)
			edited := change(with(c.admin().exportText(""), "news", "priority: 3"))
			c.admin().expect(200, "PATCH /v1/channels/semi", `{"end": null}`)
			c.admin().expect(200, "DELETE /v1/channels/friendly", "")
			if name == "whole" {
				c.admin().expect(200, "POST /v1/apply", c.application(edited, own))
				// The operator goes on editing it, in place.
				c.admin().expect(200, "POST /v1/apply", c.application(strings.Replace(withoutFirstLine(edited), "priority: 3", "priority: 4", 1), ""))
				c.expectKeys("news", `{"priority": 4}`)
			} else {
				c.admin().refused(409, "the API has changed it", "POST /v1/apply", c.application(edited, own))
			}
			c.expectKeys("semi", `{"end": null}`)
			c.admin().expect(404, "GET /v1/channels/friendly", "")
		})
	}
}

func TestOnlyAnExportThatHadARecordingCanDeleteIt(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	admin := c.admin()
	c.book("final", `"end": `+c.in(2*time.Hour))
	booked := admin.exportText("")
	c.archiveAfter(3 * time.Hour)
	later := admin.exportText("")
	admin.expect(200, "POST /v1/apply", c.application(later, booked))
	admin.refused(409, "deletes its recording", "POST /v1/apply", c.application(withoutFirstLine(later), booked))
	admin.refused(409, "deletes its recording", "POST /v1/apply", c.application(without(booked, "final"), booked))
	admin.expect(200, "POST /v1/apply", c.application(with(later, "news", "priority: 3"), booked))
	admin.expect(200, "GET /v1/channels/final", "")

	admin.expect(200, "POST /v1/apply", c.application(without(admin.exportText("?archived"), "final"), booked))
	admin.expect(404, "GET /v1/channels/final", "")
}

func TestTwoEditsOfOneExportDoNotUndoEachOther(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	exported := c.admin().exportText("")
	first := exported + booking("first", "")
	c.admin().expect(200, "POST /v1/apply", c.application(first, ""))
	c.admin().refused(409, "another edit of the same export", "POST /v1/apply", c.application(exported+booking("second", ""), ""))
	c.admin().expect(200, "DELETE /v1/channels/first", "")
	c.admin().expect(200, "POST /v1/apply", c.application(first+booking("second", ""), ""))
	c.admin().expect(404, "GET /v1/channels/first", "")
	c.admin().expect(200, "GET /v1/channels/second", "")
}

func TestAHiddenPassphraseNeverBecomesARealOne(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	maria := c.operator()
	c.book("final", secretFeed)
	shown := c.reader().expect(200, "GET /v1/channels/final", "")
	maria.expect(200, "PUT /v1/channels/final", shown.Body.String(), "If-Match", shown.etag())
	maria.expect(200, "PATCH /v1/channels/final", shown.Body.String())
	exported := c.reader().exportText("")
	maria.refused(422, "in place of a passphrase", "POST /v1/apply", c.application(strings.Replace(exported, "head-end", "elsewhere", 1), ""))
	maria.expect(200, "POST /v1/apply", c.application(with(exported, "final", "priority: 2"), ""))
	c.expectKeys("final", `{"priority": 2}`)
	if keys := c.plan().Channel("final").Keys; !strings.Contains(string(keys), "open-sesame-1") {
		t.Errorf("the plan has %s", keys)
	}
	maria.refused(422, "in place of a passphrase", "PUT /v1/channels/copy", strings.Replace(shown.Body.String(), "final", "copy", 1))
}

func TestAnExportIsReadBackWhateverItsArchivedChannelsHaveOutlived(t *testing.T) {
	for name, test := range map[string]struct{ settings, keys, request, body string }{
		"output":     {"outputs: {abroad: {}}\n", `blackouts: [{from: 2030-06-01T19:10:00Z, until: 2030-06-01T19:20:00Z, outputs: [abroad]}]`, "PATCH /v1/settings", `{"outputs": {"abroad": null}}`},
		"key server": {"key_servers: {vendor: {cpix: /keys.xml, systems: [widevine]}}\n", "protect: {keys: vendor}", "PATCH /v1/settings", `{"key_servers": null}`},
		"retention":  {"", "segment: 6", "PATCH /v1/settings", `{"retention": "1m"}`},
		"source":     {"", "priority: 1", "DELETE /v1/nodes/source", ""},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, test.settings+with(planText(1, booking("final", ", end: 2030-06-01T20:00:00Z, "+test.keys)), "news", "external: true"))
			c.archiveAfter(3 * time.Hour)
			c.admin().expect(200, test.request, test.body)
			recorded, exported := c.plan().Channel("final"), c.admin().exportText("")
			for _, text := range []string{exported, with(exported, "news", "priority: 3"), withoutFirstLine(exported)} {
				c.admin().expect(200, "POST /v1/apply", c.application(text, ""))
			}
			if c.plan().Channel("final") != recorded {
				t.Errorf("the export has changed the channel to %s", c.plan().Channel("final").Keys)
			}
			rebuilt, err := draft.Restart(draft.Inheritance{File: c.split(exported)}, "root", c.time())
			c.must(err)
			if got := rebuilt.Channels[0]; got.Stage != state.Archived || got.Keys != recorded.Keys {
				t.Errorf("a rebuild from the export has %s", document.Of(got))
			}
			c.admin().refused(422, "only for a channel that the cluster has archived", "PATCH /v1/channels/news", `{"archived": true}`)
		})
	}
}

func TestOnlyWhoeverEditedAKeyOfAnExportCanEditItAgain(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	exported := c.admin().exportText("")
	c.admin().expect(200, "POST /v1/apply", c.application(with(exported, "news", "priority: 1"), ""))
	again := c.application(with(exported, "news", "priority: 2"), "")
	c.operator().refused(409, "changed since", "POST /v1/apply", again)
	c.admin().expect(200, "POST /v1/apply", again)
	c.expectKeys("news", `{"priority": 2}`)
}

func TestTakingAnExportsOnlyEditBackIsNotPassedOver(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	exported := c.admin().exportText("")
	c.admin().expect(200, "POST /v1/apply", c.application(with(exported, "news", "end: "+c.in(time.Hour)), ""))
	c.book("final", `"priority": 1`)
	c.admin().refused(409, "another edit of the same export", "POST /v1/apply", c.application(exported, ""))
	c.admin().expect(200, "POST /v1/apply", strings.Replace(c.application(exported, ""), "{", `{"force": true, `, 1))
	c.expectKeys("news", `{"end": null}`)
	c.admin().expect(200, "GET /v1/channels/final", "")
}

func TestTakingOutWhatAnExportBroughtIsNotPassedOver(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	admin := c.admin()
	c.book("semi", `"end": `+c.in(2*time.Hour))
	edited := with(admin.exportText(""), "news", "priority: 3")
	admin.expect(200, "POST /v1/apply", c.application(edited, ""))
	own := withoutFirstLine(edited)
	endless := regexp.MustCompile(`, end: [^,}]*`).ReplaceAllString(own, "")
	admin.expect(200, "PATCH /v1/channels/semi", `{"end": `+c.in(3*time.Hour)+`}`)
	for _, base := range []string{own, ""} {
		admin.refused(409, "semi: end: the API has changed it", "POST /v1/apply", c.application(endless, base))
		admin.refused(409, "channel semi", "POST /v1/apply", c.application(without(own, "semi"), base))
	}
	admin.expect(200, "POST /v1/apply", forced(c.application(without(own, "semi"), "")))
	admin.expect(200, "POST /v1/apply", forced(c.application(endless, own)))
	c.expectKeys("semi", `{"end": null}`)
	admin.expect(200, "POST /v1/apply", forced(c.application(without(endless, "semi"), endless)))
	admin.expect(404, "GET /v1/channels/semi", "")
}

func forced(application string) string {
	return strings.Replace(application, "{", `{"force": true, `, 1)
}

func TestAnEditOfAnExportIsNotTakenForAnotherFiles(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	admin := c.admin()
	exported := admin.exportText("")
	first := with(exported, "news", "priority: 1")
	admin.expect(200, "POST /v1/apply", c.application(first, ""))
	second := with(exported, "news", "priority: 2")
	admin.expect(200, "POST /v1/apply", c.application(withoutFirstLine(second), withoutFirstLine(first)))
	admin.expect(200, "PATCH /v1/channels/news", `{"priority": 3}`)
	admin.refused(409, "changed since", "POST /v1/apply", c.application(second, ""))
}

func TestAnExportThatIsEditedInPlaceBringsBackNoLadderOfADeletedRecording(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	admin := c.admin()
	admin.expect(201, "PUT /v1/ladders/radio", `[{"name": "audio", "kind": "audio", "bitrate": "32k"}]`)
	admin.expect(201, "PUT /v1/channels/final", `{"ladder": "radio", "end": `+c.in(time.Minute)+`}`)
	c.archiveAfter(time.Hour)
	admin.expect(200, "DELETE /v1/ladders/radio", "")
	edited := with(admin.exportText("?archived"), "news", "priority: 3")
	admin.expect(200, "POST /v1/apply", c.application(edited, ""))
	admin.expect(200, "DELETE /v1/channels/final", "")
	ladders := len(c.plan().View().Ladders)
	own := withoutFirstLine(edited)
	for _, base := range []string{own, ""} {
		admin.expect(200, "POST /v1/apply", c.application(own, base))
	}
	if got := c.plan().View().Ladders; len(got) != ladders {
		t.Errorf("the plan has the ladders %v", got)
	}
}
