package api

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/inputs"
	"lockstep/internal/control/load"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/protocol/voterset"
)

const (
	hookSecret = "whsec_MDEyMzQ1Njc4OTAxMjM0NTY3ODkwMTIz"
	hooks      = `{"webhooks": {"scheduler": {"url": "https://scheduler.example.net/in?token=t0ken", "secret": "` + hookSecret + `"}}}`
	byItself   = `{"ladder": "hd", "feed": {"input": "push"}, "start_with_push": true, "end_after_silence": "1m"`
)

// words are those of the encoders that report, by site.
type words map[string]inputs.Input

var (
	up      = inputs.Input{Up: true, For: time.Second}
	allUp   = words{"a": up, "b": up, "c": up}
	longAgo = inputs.Input{For: time.Hour, Trouble: "the sender closed it"}
	allGone = words{"a": longAgo, "b": longAgo, "c": longAgo}
)

// withFinal returns a cluster that has a webhook, and a channel named final.
func withFinal(t *testing.T, keys string) *cluster {
	c := newCluster(t, withGateways(planText(1, "")))
	c.admin().expect(200, "PATCH /v1/settings", hooks)
	c.operator().expect(201, "PUT /v1/channels/final", keys)
	c.wait(10 * time.Second)
	return c
}

// hears has a member lead for so many seconds, in each of which all stores and some encoders report.
func (m *member) hears(said words, seconds int) {
	m.Helper()
	for range seconds {
		m.wait(time.Second)
		m.catchUp()
		for _, site := range []string{"a", "b", "c"} {
			m.Loads.Hear(site+"-store-0", load.Report{Cores: 64})
			if input, reports := said[site]; reports {
				m.Loads.Hear(site+"-encoder-0", load.Report{Cores: 64})
				m.Inputs.Hear(site+"-encoder-0", inputs.Report{"final": input}, m.time())
			}
		}
		m.Loads.Tick(m.time().Add(-time.Second / 2))
		m.Loads.Tick(m.time())
		m.must(m.FollowInputs(m.Context()))
	}
}

func (c *cluster) stateOf(channel string) (s ChannelState) {
	c.Helper()
	c.must(json.Unmarshal(c.reader().expect(200, "GET /v1/channels/"+channel+"/state", "").Body.Bytes(), &s))
	return s
}

func (c *cluster) expectStory(want string) {
	c.Helper()
	var turns []string
	for _, m := range c.plan().Backlogs()["scheduler"].Waiting {
		if m.Channel == "final" {
			turns = append(turns, string(m.Type))
		}
	}
	if got := strings.Join(turns, " "); got != want {
		c.Errorf("the webhook is owed %q, want %q", got, want)
	}
}

func TestAnEventRunsFromItsPushToItsRecordingUnderTwoLeaders(t *testing.T) {
	for _, more := range []string{"", `, "part": "1/2"`, `, "end": "2030-06-01T21:00:00Z", "protect": {"keys": "built-in"}, "blackouts": [{"from": "2030-06-01T18:00:00Z"}]`} {
		c := withFinal(t, byItself+more+"}")
		first, second := c.members[0], c.members[1]
		first.hears(allGone, 101)
		if s := c.stateOf("final"); s.State != Waiting || !s.Start.IsZero() || s.Health != Well {
			t.Errorf("before its push it is %+v", s)
		}
		first.hears(words{"b": {Up: true, For: 500 * time.Millisecond}}, 1)
		c.expectKeys("final", `{"start": `+c.in(-2*time.Second)+`, "start_with_push": null}`)
		c.operator().expect(200, "PUT /v1/channels/final", byItself+more+"}")

		ch := c.shareOf("a-store-0").Cluster(&config.Cluster{}).Channel("final")
		says := voterset.Ending{Aired: ch.Fingerprint()}
		second.AskEnds = func(context.Context, string, []string) map[string]voterset.Ending {
			return map[string]voterset.Ending{"final": says}
		}
		second.hears(allUp, 5)
		c.must(second.NoteProgress(t.Context()))
		if s := c.stateOf("final"); s.State != "on_air" || s.Input != "up" {
			t.Errorf("with its push it is %+v", s)
		}
		second.hears(allGone, 2)
		c.expectKeys("final", `{"end": `+c.in(5*time.Second)+`}`)
		says.Decided = ch.SlotAt(c.time().Add(5 * time.Second))
		c.must(second.NoteProgress(t.Context()))
		c.expectStory("input_up on_air input_down")
		second.hears(allGone, 10)
		c.must(second.NoteProgress(t.Context()))
		c.expectStory("input_up on_air input_down ended")

		c.wait(time.Hour)
		c.recordedToNow()
		c.must(first.ArchiveEnded(t.Context()))
		c.expectStory("input_up on_air input_down ended recorded")
		restored := state.New()
		c.must(restored.Restore(strings.NewReader(string(c.snapshot(second)))))
		if s := c.stateOf("final"); s.State != "recorded" || document.Of(restored.Backlogs()) != document.Of(c.plan().Backlogs()) {
			t.Errorf("in the end it is %+v, and a snapshot has %s", s, document.Of(restored.Backlogs()))
		}
	}
}

func TestOnlyASilenceThatTheEncodersHaveCountedEndsAnEvent(t *testing.T) {
	short := inputs.Input{For: 59 * time.Second}
	for name, c := range map[string]struct {
		said    words
		seconds int
		ends    bool
	}{
		"all three":                            {allGone, 2, true},
		"no reports":                           {nil, 1000, false},
		"one site":                             {words{"a": longAgo}, 1000, false},
		"two, while the third is waited for":   {words{"a": longAgo, "b": longAgo}, 290, false},
		"two, once the third is given up":      {words{"a": longAgo, "b": longAgo}, 310, true},
		"two, while the third gets it":         {words{"a": longAgo, "b": longAgo, "c": up}, 1000, false},
		"two, while the third has not as long": {words{"a": longAgo, "b": longAgo, "c": short}, 1000, false},
	} {
		cluster := withFinal(t, byItself+"}")
		cluster.members[0].hears(allUp, 10)
		cluster.members[1].hears(c.said, c.seconds)
		if s := cluster.stateOf("final"); s.End.IsZero() == c.ends {
			t.Errorf("on the word of %s, it is %+v", name, s)
		}
	}
}

func TestAnEventWaitsForAVenueThatIsLateButNotForEver(t *testing.T) {
	for _, keys := range []string{byItself + "}", strings.Replace(byItself, "true", "false", 1) + "}"} {
		c := withFinal(t, keys)
		c.wait(time.Hour)
		if c.members[0].hears(allGone, 3); !c.stateOf("final").End.IsZero() {
			t.Errorf("%s ends after an hour", keys)
		}
		c.wait(11 * time.Hour)
		never := inputs.Input{For: config.LongestWait}
		if c.members[0].hears(words{"a": never, "b": never, "c": never}, 3); c.stateOf("final").End.IsZero() {
			t.Errorf("%s never ends", keys)
		}
		c.expectStory("")
	}
}

func TestATestBeforeItsStartDoesNotStartAnEvent(t *testing.T) {
	c := withFinal(t, byItself+`, "start": "2030-06-01T18:01:00Z"}`)
	if c.members[0].hears(allUp, 49); c.stateOf("final").State != Booked {
		t.Errorf("it is %+v", c.stateOf("final"))
	}
	c.members[0].hears(words{"a": {Up: true, For: time.Hour}}, 1)
	c.expectKeys("final", `{"start": "2030-06-01T18:01:00Z", "start_with_push": null}`)
}

func TestRightsCanBeSetWhileAnEventWaitsAndDoNotKeepItFromStarting(t *testing.T) {
	c := withFinal(t, byItself+"}")
	c.operator().expect(200, "POST /v1/channels/final/blackouts", `{"until": `+c.in(time.Minute)+`}`)
	c.operator().expect(200, "POST /v1/channels/final/holds", `{"from": `+c.in(0)+`, "until": `+c.in(time.Minute)+`}`)
	c.operator().expect(200, "POST /v1/channels/final/holds", `{"from": `+c.in(time.Minute)+`, "until": `+c.in(time.Hour)+`}`)
	c.operator().refused(422, "would hide nothing", "PATCH /v1/channels/final", `{"start": `+c.in(24*time.Hour)+`}`)
	c.wait(10 * time.Minute)
	c.members[0].hears(allUp, 2)
	c.expectKeys("final", `{"start": `+c.in(-2*time.Second)+`, "start_with_push": null}`)
	if held := c.reader().expect(200, "GET /v1/catalog?channel=final", "").Body.String(); !strings.Contains(held, "holds") {
		t.Errorf("the catalog has %s", held)
	}
}

func TestHealthNamesWhatIsWrong(t *testing.T) {
	misfit := inputs.Input{Up: true, Trouble: "track 720p is copied, and the feed's pictures are 640x360; send 1280x720"}
	for _, c := range []struct {
		said   words
		health Health
		says   string
	}{
		{allUp, Well, "[]"},
		{words{"a": up, "c": up}, Degraded, "b-encoder-0 has not reported"},
		{words{"a": misfit, "b": misfit, "c": misfit}, Failing, "b: track 720p is copied"},
		{words{"a": longAgo, "b": longAgo}, Failing, "a: the sender closed it"},
	} {
		cluster := withFinal(t, pushed)
		cluster.members[0].hears(c.said, 5)
		if s := cluster.stateOf("final"); s.Health != c.health || !strings.Contains(fmt.Sprint(s.Problems), c.says) {
			t.Errorf("with %v it is %+v", c.said, s)
		}
	}
}

func TestTriggersAndWebhooksThatCouldNotWorkAreRefused(t *testing.T) {
	c := withFinal(t, pushed)
	for keys, cause := range map[string]string{
		`"end_after_silence": "1m"`:                                                     "needs a feed",
		`"feed": {"input": "push"}, "end_after_silence": "1s"`:                          "10s",
		`"feed": {"input": "push"}, "start_with_push": true`:                            "in case nobody pushes",
		`"feed": {"input": "udp://:5000"}, "start_with_push": true`:                     "input: push",
		`"feed": {"input": "push", "backup": "udp://:5000"}, "start_with_push": "true"`: "must be a push too",
	} {
		c.operator().refused(422, cause, "PUT /v1/channels/semi", `{"ladder": "hd", `+keys+`}`)
	}
	c.operator().refused(422, "start", "PATCH /v1/channels/final", `{"start_with_push": true, "end_after_silence": "1m"}`)
	c.admin().refused(422, "https://", "PATCH /v1/settings", strings.Replace(hooks, "https", "http", 1))
	c.admin().refused(422, "base64", "PATCH /v1/settings", strings.Replace(hooks, "MDEy", "", 1))
	c.admin().refused(422, "reader", "PATCH /v1/settings", `{"webhooks": {"other": {"url": "https://example.net", "secret": "whsec_hidden-from-readers"}}}`)

	c = newCluster(t, planText(1, ""))
	c.commit(&state.Change{Topology: &state.Topology{Document: c.plan().Topology().Document}})
	c.admin().refused(409, "upgraded", "PATCH /v1/settings", hooks)
	c.admin().refused(409, "upgraded", "PUT /v1/channels/final", `{"ladder": "hd", "feed": {"input": "udp://:5000"}, "end_after_silence": "1m"}`)
}

func TestAReaderSeesNoSecretOfAWebhook(t *testing.T) {
	c := withFinal(t, pushed)
	shown := map[string]string{"a share": string(config.Marshal(c.shareOf("a-store-0").Cluster(&config.Cluster{}).WithoutSecrets()))}
	for _, path := range []string{"settings", "export", "history", "webhooks"} {
		shown[path] = c.reader().expect(200, "GET /v1/"+path, "").Body.String()
	}
	for _, where := range slices.Sorted(maps.Keys(shown)) {
		if said := shown[where]; strings.Contains(said, hookSecret) || strings.Contains(said, "t0ken") || !strings.Contains(said, "scheduler") {
			t.Errorf("%s shows %s", where, said)
		}
	}
}

func TestAnEventStartsWithAPushThatCameWhileNoMemberLed(t *testing.T) {
	const ago = 8 * time.Second
	c := withFinal(t, byItself+"}")
	c.members[0].hears(allGone, 100)
	came := inputs.Input{Up: true, For: ago}
	c.members[1].hears(words{"a": came, "b": came, "c": came}, 1)
	start := c.stateOf("final").Start
	if start.IsZero() {
		t.Fatal("it has not started")
	}
	if late := start.Sub(c.time().Add(-ago)); late > 0 {
		t.Errorf("it starts %v after its push", late)
	}
}
