package api

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/protocol/voterset"
)

// endsAre has some stores give one word on the channel news, and the others stay silent. With no edition, they have the newest.
func (c *cluster) endsAre(ending voterset.Ending, stores ...string) {
	for _, m := range c.members {
		m.AskEnds = func(_ context.Context, store string, _ []string) map[string]voterset.Ending {
			if !slices.Contains(stores, store) {
				return nil
			}
			word := ending
			word.Edition = cmp.Or(word.Edition, m.state.Revision())
			return map[string]voterset.Ending{"news": word}
		}
	}
}

func (c *cluster) slotIn(d time.Duration) timeline.Slot {
	return c.shareOf("a-store-0").Cluster(new(config.Cluster)).Channel("news").SlotFrom(c.time().Add(d))
}

// forEachWayToExtend runs a test with a call that moves the end of news from in a minute to in an hour.
func forEachWayToExtend(t *testing.T, test func(c *cluster, extend func(u user, status int))) {
	for _, way := range []string{"patch", "patch with a key", "patch of many", "apply"} {
		t.Run(way, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, planText(1, ""))
				file := func(end time.Duration) string {
					return c.application(strings.Replace(planText(1, ""), "name: news,", "name: news, end: "+c.in(end)+",", 1), "")
				}
				c.admin().expect(200, "POST /v1/apply", file(time.Minute))
				request, body, headers := "PATCH /v1/channels/news", `{"end": `+c.in(time.Hour)+`}`, []string(nil)
				switch way {
				case "patch with a key":
					headers = []string{"Idempotency-Key", "extra-time"}
				case "patch of many":
					request, body = "PATCH /v1/channels", `{"news": `+body+`}`
				case "apply":
					request, body = "POST /v1/apply", file(time.Hour)
				}
				test(c, func(u user, status int) {
					t.Helper()
					got := u.call(request, body, headers...)
					if got.Code != status && (got.Code/100 != 4 || status/100 != 4) { // with no key, a repeat is a new change and gets 422
						t.Fatalf("got %d %s, want %d", got.Code, got.Body, status)
					}
				})
			})
		})
	}
}

func TestAnExtensionIsDoneOnlyOnceTwoSitesHaveTakenIt(t *testing.T) {
	forEachWayToExtend(t, func(c *cluster, extend func(user, int)) {
		c.endsAre(voterset.Ending{})
		extend(c.admin(), 503)
		c.endsAre(voterset.Ending{NotBefore: c.slotIn(time.Minute)}, "a-store-0", "b-store-0", "c-store-0")
		extend(c.admin().elsewhere(), 503)
		c.endsAre(voterset.Ending{NotBefore: config.Forever, Edition: 1}, "a-store-0", "b-store-0", "c-store-0") // the first end has yet to reach them
		extend(c.admin(), 503)
		taken := voterset.Ending{NotBefore: c.slotIn(time.Hour)}
		c.endsAre(taken, "b-store-0")
		extend(c.admin(), 503)
		c.admin().expect(200, "PATCH /v1/channels/news", `{"holds": [{"from": `+c.in(0)+`}]}`) // which needs no store
		c.endsAre(taken, "b-store-0", "c-store-0")
		extend(c.admin(), 200)
	})
}

func TestAnExtensionThatCameTooLateIsRefusedAndThePlanSaysSo(t *testing.T) {
	for _, repeated := range []bool{false, true} {
		forEachWayToExtend(t, func(c *cluster, extend func(user, int)) {
			old, decided := c.in(time.Minute), voterset.Ending{Decided: c.slotIn(time.Minute)}
			c.endsAre(voterset.Ending{})
			extend(c.admin(), 503)
			c.wait(2 * time.Minute)
			c.endsAre(decided, "c-store-0")
			if repeated {
				extend(c.admin(), 409)
			} else {
				c.must(c.members[0].NoteEarlyEnds(c.Context()))
			}
			c.expectKeys("news", `{"end": `+old+`}`)
			events := c.plan().History(document.Channel, "news", 0)
			last := events[len(events)-1]
			if last.Who != Cluster || string(last.Change) != `{"end":`+old+`}` {
				c.Errorf("the history ends with %+v", last)
			}
			c.endsAre(voterset.Ending{})
			extend(c.admin().elsewhere(), 409)
		})
	}
}

func TestAnExtensionWaitsForTheStoresThatAChannelMovesTo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, planText(2, ""))
		c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Hour)+`, "moves": [{"to": "g1", "from": `+c.in(time.Minute)+`}]}`)
		open := voterset.Ending{NotBefore: config.Forever}
		c.endsAre(open, "a-store-0", "b-store-0", "c-store-0", "a-store-1")
		c.admin().expect(503, "PATCH /v1/channels/news", `{"end": null}`)
		c.endsAre(open, "a-store-0", "b-store-0", "a-store-1", "b-store-1")
		c.admin().expect(200, "PATCH /v1/channels/news", `{"end": null}`)
		c.wait(10 * time.Minute)
		c.endsAre(open, "a-store-1", "b-store-1")
		c.admin().expect(200, "PATCH /v1/channels/news", `{"end": null}`)
	})
}

func TestAFileWithAnUnheardExtensionIsNotDoneWhateverElseItChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, planText(1, ""))
		apply := func(status int, end, revoked string) {
			t.Helper()
			file := strings.Replace(planText(1, ""), "name: news,", "name: news, end: "+end+",", 1)
			c.admin().expect(status, "POST /v1/apply", c.application("revoked: ["+revoked+"]\n"+file, ""))
			c.must(c.members[0].NoteEarlyEnds(c.Context()))
		}
		later, latest := c.in(time.Hour), c.in(2*time.Hour)
		apply(200, c.in(time.Minute), "")
		c.endsAre(voterset.Ending{})
		apply(503, later, "")
		apply(503, later, "ann")
		taken := voterset.Ending{NotBefore: c.slotIn(time.Hour)}
		c.endsAre(taken, "b-store-0")
		apply(503, later, "ann, bo")
		c.endsAre(taken, "b-store-0", "c-store-0")
		apply(200, later, "ann, bo, cy")
		c.endsAre(voterset.Ending{})
		apply(200, later, "ann, bo, cy, di") // the plan has recorded their word
		apply(503, latest, "ann, bo, cy, di")
		apply(503, latest, "ann, bo, cy, di, ed")
	})
}

func TestACallWhoseExtensionCameTooLateChangesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		body   string
		status int
	}{
		"only the end":     {`{"news": {"end": LATER}}`, 409},
		"an open end":      {`{"news": {"end": null}}`, 409},
		"an unaltered key": {`{"news": {"end": LATER, "priority": 3}}`, 409},
		"another key":      {`{"news": {"end": LATER, "priority": 7}}`, 422},
		"another channel":  {`{"news": {"end": LATER}, "match": {"priority": 7}}`, 422},
		"another's end":    {`{"news": {"end": LATER}, "match": {"end": LATER}}`, 422},
	} {
		t.Run(name, func(t *testing.T) {
			for _, unheardAtFirst := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					c := newCluster(t, planText(1, ""))
					c.admin().expect(201, "PUT /v1/channels/match", `{"ladder": "hd"}`)
					c.admin().expect(200, "PATCH /v1/channels/news", `{"priority": 3, "end": `+c.in(time.Minute)+`}`)
					keys := func() string { return string(c.plan().Channel("news").Keys + c.plan().Channel("match").Keys) }
					before, decided := keys(), voterset.Ending{Decided: c.slotIn(time.Minute)}
					body := strings.ReplaceAll(test.body, "LATER", c.in(time.Hour))
					if unheardAtFirst && test.status == 409 {
						c.endsAre(voterset.Ending{})
						c.admin().expect(503, "PATCH /v1/channels", body, "Idempotency-Key", "extra-time")
					}
					c.endsAre(decided, "c-store-0")
					for _, u := range []user{c.admin(), c.admin().elsewhere()} {
						u.expect(test.status, "PATCH /v1/channels", body, "Idempotency-Key", "extra-time")
						if after := keys(); after != before {
							t.Errorf("the keys were %s, and are %s", before, after)
						}
					}
				})
			}
		})
	}
}

func TestACallThatRepeatsAnUnconfirmedExtensionChangesNothingElseUntilThatIsTaken(t *testing.T) {
	for status, word := range map[int]func(*cluster) voterset.Ending{
		503: func(*cluster) voterset.Ending { return voterset.Ending{} },
		409: func(c *cluster) voterset.Ending { return voterset.Ending{Decided: c.slotIn(time.Minute)} },
		200: func(*cluster) voterset.Ending { return voterset.Ending{NotBefore: config.Forever} },
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, planText(1, ""))
			later := c.in(time.Hour)
			c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Minute)+`}`)
			c.endsAre(voterset.Ending{})
			c.admin().expect(503, "PATCH /v1/channels/news", `{"end": `+later+`}`)
			c.endsAre(word(c), "a-store-0", "b-store-0")
			c.admin().expect(status, "PATCH /v1/channels/news", `{"priority": 7, "end": `+later+`}`)
			if changed := c.plan().Channel("news").Keys.Keys()["priority"] != nil; changed != (status == 200) {
				t.Errorf("the answer is %d, and the priority has changed: %t", status, changed)
			}
		})
	}
}
