package api

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

const (
	newsBlackouts = " /v1/channels/news/blackouts"
	withAbroad    = "outputs: {abroad: {window: 1h}}\n"
)

func (c *cluster) expectBlackouts(states ...draft.BlackoutState) []draft.Blackout {
	c.Helper()
	var listed Blackouts
	c.must(json.Unmarshal(c.reader().expect(200, "GET"+newsBlackouts, "").Body.Bytes(), &listed))
	var got []draft.BlackoutState
	for _, b := range listed.Blackouts {
		got = append(got, b.State)
	}
	if fmt.Sprint(got) != fmt.Sprint(states) {
		c.Fatalf("expected %v, got %+v", states, listed)
	}
	return listed.Blackouts
}

// reportStart has stores say that the channel's last blackout began, each a segment later than the one before.
func (c *cluster) reportStart(voterSets ...uint64) { c.reportStartAfter(0, voterSets...) }

// reportStartAfter is reportStart for a blackout that some of its first slots lack.
func (c *cluster) reportStartAfter(slots int64, voterSets ...uint64) {
	c.hearReports(c.reportsOfStart(slots, voterSets...))
}

func (c *cluster) reportsOfStart(slots int64, voterSets ...uint64) map[string][]presentation.BlackoutReport {
	edition := c.plan().Topology().EditionAt(c.plan().Revision())
	nodes, err := c.plan().Topology().Parsed()
	c.must(err)
	ch, err := c.plan().Channel("news").Read(nodes)
	c.must(err)
	b, reports := ch.Blackouts[len(ch.Blackouts)-1], map[string][]presentation.BlackoutReport{}
	for i, set := range voterSets {
		reports[fmt.Sprint(i)] = []presentation.BlackoutReport{{Channel: "news", VoterSet: set, Edition: edition, Starts: []config.BlackoutStart{{Blackout: b, First: b.From + slots + int64(i)}}}}
	}
	return reports
}

func (c *cluster) hearReports(reports map[string][]presentation.BlackoutReport) {
	c.members[0].catchUp()
	c.must(c.members[0].NoteBlackoutStarts(c.Context(), presentation.AgreedStarts(reports)))
}

func TestABlackoutIsPendingUntilTwoVotersHaveFixedItsFirstSegment(t *testing.T) {
	c := newCluster(t, planText(1, withAbroad))
	etag := c.operator().expect(200, "POST"+newsBlackouts, `{"outputs": ["abroad"]}`).etag()
	c.wait(10 * time.Second)
	c.operator().expect(200, "POST"+newsBlackouts, `{"outputs": ["abroad"]}`)
	c.reportStart(1)
	c.reportStart(1, 2)
	c.expectBlackouts(draft.BlackoutPending)
	c.reportStart(2, 2, 2)
	history := c.reader().expect(200, "GET /v1/history?channel=news", "").Body.String()
	if strings.Count(history, "first_segment") != 1 {
		t.Errorf("the history is %s", history)
	}
	begun := c.expectBlackouts(draft.BlackoutBegun)[0]
	if begun.Began.Sub(begun.From) != 2*time.Second || *begun.FirstSegment != begun.Began.Unix()/2 {
		t.Errorf("it began as %+v", begun)
	}

	c.operator().expect(200, "PATCH /v1/channels/news", `{"blackouts": [{"outputs": ["abroad"], "until": `+c.in(time.Minute)+`}]}`, "If-Match", etag)
	c.wait(2 * time.Minute)
	c.expectBlackouts(draft.BlackoutEnding)
	c.storesHaveHeard()
	ended := c.expectBlackouts(draft.BlackoutEnded)[0]
	if !ended.Began.Equal(begun.Began) {
		t.Errorf("an end made it %+v", ended)
	}
}

func TestALaterUntilIsDoneOnlyOnceTwoVotersHaveConfirmedIt(t *testing.T) {
	for _, way := range []string{"patch", "patch with a key", "post", "apply"} {
		t.Run(way, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, planText(1, ""))
				from := c.in(0)
				blackout := func(d time.Duration) string { return `{"from": ` + from + `, "until": ` + c.in(d) + `}` }
				file := func(d time.Duration) string {
					return c.application(strings.Replace(planText(1, ""), "name: news,", "name: news, blackouts: ["+blackout(d)+"],", 1), "")
				}
				c.admin().expect(200, "POST /v1/apply", file(2*time.Hour))
				c.reportStart(1, 1)
				c.admin().expect(200, "POST /v1/apply", file(time.Minute)) // which undoes their word on the rest
				request, body, headers := "PATCH /v1/channels/news", `{"blackouts": [`+blackout(time.Hour)+`]}`, []string(nil)
				states := []draft.BlackoutState{draft.BlackoutBegun}
				switch way {
				case "patch with a key":
					headers = []string{"Idempotency-Key", "extra-time"}
				case "post":
					request, body, states = "POST"+newsBlackouts, blackout(time.Hour), append(states, draft.BlackoutBegun)
				case "apply":
					request, body = "POST /v1/apply", file(time.Hour)
				}
				c.admin().expect(503, request, body, headers...)
				c.reportStart(1)
				c.admin().elsewhere().expect(503, request, body, headers...)
				c.admin().expect(200, "PATCH /v1/channels/news", `{"holds": [{"from": `+from+`}]}`) // which needs no store
				before := c.expectBlackouts(states...)[len(states)-1]
				c.reportStartAfter(5, 1, 1) // as voters say that no longer have the first slots
				c.admin().expect(200, request, body, headers...)
				after := c.expectBlackouts(states...)[len(states)-1]
				if before.ConfirmedUntil.Sub(before.From).Round(time.Minute) != time.Minute ||
					!after.ConfirmedUntil.IsZero() || !after.LapsedAt.IsZero() || !after.Began.Equal(before.Began) {
					t.Errorf("it went from %+v to %+v", before, after)
				}
			})
		})
	}
}

func TestALaterUntilThatTheVotersHeardTooLateIsListedAsALapse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, planText(1, ""))
		c.operator().expect(200, "POST"+newsBlackouts, `{"until": `+c.in(time.Minute)+`}`)
		c.reportStart(1, 1)
		planned := c.expectBlackouts(draft.BlackoutBegun)[0]
		c.operator().expect(503, "PATCH /v1/channels/news", `{"blackouts": [{"until": `+c.in(time.Hour)+`}]}`)
		c.wait(2 * time.Minute)
		c.reportStartAfter(50, 1, 1)
		got := c.expectBlackouts(draft.BlackoutBegun)[0]
		if !got.LapsedAt.Equal(planned.Until) || *got.FirstSegment != *planned.FirstSegment+50 {
			t.Errorf("it went from %+v to %+v", planned, got)
		}
	})
}

func TestVotersWordFromBeforeABlackoutWasChangedAndChangedBackDoesNotCount(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	from := c.in(0)
	until := func(d time.Duration) string {
		return `{"blackouts": [{"from": ` + from + `, "until": ` + c.in(d) + `}]}`
	}
	long := until(time.Hour)
	c.operator().expect(200, "PATCH /v1/channels/news", long)
	for _, between := range []string{until(time.Minute), `{"blackouts": null}`} {
		old := c.reportsOfStart(0, 1, 1)
		c.operator().expect(200, "PATCH /v1/channels/news", between)
		c.operator().expect(200, "PATCH /v1/channels/news", long)
		c.hearReports(old)
		old["1"] = c.reportsOfStart(0, 1, 1)["1"]
		c.hearReports(old)
		c.expectBlackouts(draft.BlackoutPending)
	}
	current := c.reportsOfStart(0, 1, 1)
	c.admin().expect(200, "PATCH /v1/channels/news", `{"holds": [{"from": `+from+`}]}`)
	c.hearReports(current)
	c.expectBlackouts(draft.BlackoutBegun)
}

func TestEndingTheSlateLeavesATerritoryBlackedOut(t *testing.T) {
	c := newCluster(t, planText(1, withAbroad))
	c.operator().expect(200, "POST"+newsBlackouts, `{"outputs": ["abroad"]}`)
	c.operator().refused(404, "no blackout", "DELETE"+newsBlackouts, "")
	c.operator().expect(200, "POST"+newsBlackouts, `{}`)
	c.wait(time.Minute)
	end := c.time()
	for range 2 {
		c.operator().expect(200, "DELETE"+newsBlackouts, "")
		c.wait(time.Minute)
	}
	all := c.expectBlackouts(draft.BlackoutPending, draft.BlackoutEnding)
	if !all[0].Until.IsZero() || all[1].Until.Sub(end).Abs() > 2*time.Second {
		t.Errorf("got %+v", all)
	}
}

func TestOldBlackoutsDoNotPileUp(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	add := func() {
		c.operator().expect(200, "POST"+newsBlackouts, `{"until": `+c.in(10*time.Second)+`}`)
		c.reportStart(1, 1)
		c.wait(time.Minute)
	}
	for range config.MaxBlackouts + 1 {
		add()
	}
	c.wait(24 * time.Hour)
	add()
	c.expectBlackouts(draft.BlackoutEnded)
	if starts := c.plan().Channel("news").BlackoutStarts; len(starts) != 1 {
		t.Errorf("the record keeps %d starts", len(starts))
	}
}

func TestMistakesInBlackoutsAreRefused(t *testing.T) {
	c := newCluster(t, planText(1, withAbroad))
	for cause, body := range map[string]string{
		"no output":    `{"outputs": ["abraod"]}`,
		"at least 1":   `{"outputs": []}`,
		"unknown key":  `{"output": "abroad"}`,
		"after from":   `{"from": ` + c.in(time.Hour) + `, "until": ` + c.in(time.Minute) + `}`,
		"already over": `{"from": ` + c.in(-time.Minute) + `, "until": ` + c.in(-10*time.Second) + `}`,
	} {
		c.operator().refused(422, cause, "POST"+newsBlackouts, body)
	}
	from := c.in(0)
	c.operator().expect(200, "POST"+newsBlackouts, `{"outputs": ["abroad"], "from": `+from+`, "until": `+c.in(time.Minute)+`}`)
	c.admin().refused(422, "no output", "PATCH /v1/settings", `{"outputs": null}`)
	c.wait(time.Hour)
	c.operator().refused(422, "cannot be prolonged", "PATCH /v1/channels/news", `{"blackouts": [{"outputs": ["abroad"], "from": `+from+`}]}`)
}

func TestProtectionIsFixedAtCreation(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	const server = `{"key_servers": {"drm": {"speke": "https://keys.example/v2", "systems": ["widevine"]}}}`
	protected := `{"ladder": "hd", "start": ` + c.in(time.Hour) + `, "protect": {"keys": "drm", "rotate": "6s"}}`
	c.operator().refused(422, "no key server", "PUT /v1/channels/cup", protected)
	c.operator().expect(403, "PATCH /v1/settings", server)
	c.admin().refused(422, "loopback", "PATCH /v1/settings", strings.Replace(server, "https", "http", 1))
	c.admin().expect(200, "PATCH /v1/settings", server)
	c.operator().refused(422, "3 segments", "PUT /v1/channels/cup", strings.Replace(protected, "6s", "5s", 1))
	c.operator().expect(201, "PUT /v1/channels/cup", protected)
	c.admin().refused(422, "is fixed", "PATCH /v1/channels/cup", `{"protect": null}`)
	c.admin().refused(422, "is fixed", "PATCH /v1/channels/news", `{"protect": {"keys": "drm"}}`)
	c.admin().refused(422, "no key server", "PATCH /v1/settings", `{"key_servers": null}`)
}

func TestOneOfSeveralBlackoutsOnTheSameOutputsIsEndedByItsTimes(t *testing.T) {
	c := newCluster(t, planText(1, withAbroad))
	c.operator().expect(200, "POST"+newsBlackouts, `{"outputs": ["abroad"], "until": `+c.in(time.Hour)+`}`)
	c.wait(10 * time.Second)
	c.operator().expect(200, "POST"+newsBlackouts, `{"outputs": ["abroad"]}`)
	c.wait(10 * time.Second)
	before := c.expectBlackouts(draft.BlackoutPending, draft.BlackoutPending)
	rights, open := before[0], before[1]

	const end = "DELETE" + newsBlackouts + "?outputs=abroad"
	from, until := "&from="+rights.From.Format(time.RFC3339), "&until="+rights.Until.Format(time.RFC3339)
	c.operator().refused(400, "give `at`", end+until, "")
	c.operator().refused(400, "from: expected a time", end+"&from=noon", "")
	c.operator().refused(404, "ended or changed", end+from, "")

	c.operator().expect(200, end+"&from="+open.From.Format(time.RFC3339), "")
	after := c.expectBlackouts(draft.BlackoutPending, draft.BlackoutEnding)
	if !after[0].Until.Equal(rights.Until) || after[1].Until.IsZero() {
		t.Fatalf("ending the second left %+v", after)
	}
	c.operator().expect(200, end+from+until, "")
	after = c.expectBlackouts(draft.BlackoutEnding, draft.BlackoutEnding)
	if !after[0].Until.Before(rights.Until) {
		t.Errorf("ending the first left %+v", after)
	}
}

func TestABlackoutThatCanHideNothingIsRefusedOrCancelled(t *testing.T) {
	c, day := newCluster(t, planText(1, "")), 24*time.Hour
	during := func(from time.Duration) string {
		return `{"from": ` + c.in(from) + `, "until": ` + c.in(from+time.Hour) + `}`
	}
	match := `{"ladder": "hd", "start": ` + c.in(day) + `, "end": ` + c.in(day+time.Hour)
	c.operator().refused(422, "hide nothing", "PUT /v1/channels/match", match+`, "blackouts": [`+during(time.Hour)+`]}`)
	c.operator().expect(201, "PUT /v1/channels/match", match+`, "blackouts": [`+during(day)+`]}`)
	c.operator().refused(422, "hide nothing", "POST /v1/channels/match/blackouts", during(time.Hour))
	c.operator().refused(422, "hide nothing", "POST /v1/channels/match/blackouts", during(2*day))
	c.operator().refused(422, "hide nothing", "PATCH /v1/channels/match", `{"start": `+c.in(2*day)+`, "end": `+c.in(3*day)+`}`)

	c.operator().expect(200, "POST"+newsBlackouts, during(day))
	c.operator().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Hour)+`}`)
	c.operator().refused(422, "hide nothing", "POST"+newsBlackouts, during(2*day))
	c.expectBlackouts(draft.BlackoutCancelled)
}

func TestABlackoutThatBeganLateSaysSo(t *testing.T) {
	for slots, late := range map[int64]bool{1: false, 2: true} {
		c := newCluster(t, planText(1, ""))
		c.operator().expect(200, "POST"+newsBlackouts, `{}`)
		c.reportStartAfter(slots, 1, 1)
		if got := c.expectBlackouts(draft.BlackoutBegun)[0]; got.Late != late {
			t.Errorf("it is listed as %+v", got)
		}
	}
}

func TestAFileWithAnUnheardUntilIsNotDoneWhateverElseItChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, planText(1, ""))
		from, later := c.in(0), c.in(time.Hour)
		apply := func(status int, until, revoked string) {
			t.Helper()
			file := strings.Replace(planText(1, ""), "name: news,", `name: news, blackouts: [{"from": `+from+`, "until": `+until+`}],`, 1)
			c.admin().expect(status, "POST /v1/apply", c.application("revoked: ["+revoked+"]\n"+file, ""))
		}
		apply(200, c.in(time.Minute), "")
		c.reportStart(1, 1)
		apply(503, later, "")
		apply(503, later, "ann")
		c.reportStart(1, 1)
		apply(200, later, "ann, bo")
	})
}
