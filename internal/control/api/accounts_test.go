package api

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/voterset"
)

func (c *cluster) news() *config.Channel {
	nodes, err := c.plan().Topology().Parsed()
	c.must(err)
	ch, err := c.plan().Channel("news").Read(nodes)
	c.must(err)
	return ch
}

// accountIs has some stores give one account of the channel news, and the leader take it. They have decided every slot that
// has ended, unless it says otherwise, and have only just heard of the newest plan.
func (c *cluster) accountIs(account presentation.Account, stores ...string) {
	present := c.news().Present(c.time())
	account.Edition, account.BoundBelow = c.plan().Topology().EditionAt(c.plan().Revision()), present
	if account.Decided == nil {
		account.Decided = span.Range(0, present)
	}
	c.members[0].AskAccounts = func(_ context.Context, store string, _ map[string]timeline.Slot) map[string]presentation.Account {
		if !slices.Contains(stores, store) {
			return nil
		}
		return map[string]presentation.Account{"news": account}
	}
	c.members[0].catchUp()
	c.must(c.members[0].NoteAccounts(c.Context(), draft.Compared{}))
}

func (c *cluster) storesHaveHeard() { c.accountIs(presentation.Account{}, "a-store-0", "b-store-0") }

func (c *cluster) eventsOf(action string) []*state.Event {
	return slices.DeleteFunc(slices.Clone(c.plan().History(document.Channel, "news", 0)), func(e *state.Event) bool { return e.Action != action })
}

func (c *cluster) expectDeparture(words string) {
	c.Helper()
	if all := draft.Departures(c.news(), c.time()); len(all) != min(len(words), 1) || words != "" && !strings.Contains(all[0], words) {
		c.Errorf("expected %q, got %q", words, all)
	}
}

func TestASlateThatComesDownLateIsListedWithItsTrueEnd(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.operator().expect(200, "POST"+newsBlackouts, `{}`)
	c.reportStart(1, 1)
	c.wait(20 * time.Second)
	asked := c.time()
	c.operator().expect(200, "DELETE"+newsBlackouts, "")
	c.wait(40 * time.Second)
	aired := presentation.Account{Blackouts: c.news().Blackouts}
	aired.Blackouts[0].To = c.slotIn(-4 * time.Second)

	c.accountIs(aired, "a-store-0") // the others may still go by the old plan
	c.expectBlackouts(draft.BlackoutEnding)
	aired.Decided = span.Range(0, c.slotIn(-30*time.Second)).Union(span.Range(c.slotIn(-20*time.Second), c.slotIn(0)))
	c.accountIs(aired, "a-store-0", "b-store-0") // a slot between is undecided
	c.expectBlackouts(draft.BlackoutEnding)
	aired.Decided = nil
	c.accountIs(aired, "a-store-0", "b-store-0")
	c.accountIs(aired, "a-store-0", "b-store-0")
	b := c.expectBlackouts(draft.BlackoutEnded)[0]
	if !b.EndedLate || b.CalledOff || !b.AskedUntil.Equal(asked) || b.Until.Sub(asked) != 36*time.Second || len(c.eventsOf("blackout-overran")) != 1 {
		t.Errorf("it is listed as %+v, with the events %v", b, c.eventsOf("blackout-overran"))
	}
	c.expectDeparture("ended only at")
	c.wait(time.Hour)
	c.expectDeparture("")
}

func TestAnUntilThatHasPassedIsNotListedAsTheEnd(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	from := c.in(0)
	c.operator().expect(200, "POST"+newsBlackouts, `{"from": `+from+`}`)
	c.reportStart(1, 1)
	c.wait(time.Minute)
	made := c.time()
	c.operator().expect(200, "PATCH /v1/channels/news", `{"blackouts": [{"from": `+from+`, "until": `+c.in(-30*time.Second)+`}]}`)
	c.wait(4 * time.Second)
	c.storesHaveHeard()
	if b := c.expectBlackouts(draft.BlackoutEnded)[0]; !b.Until.Equal(made) || !b.EndedLate {
		t.Errorf("it is listed as %+v", b)
	}
}

func TestABlackoutThatIsCalledOffIsListedOnlyIfItHasAiredOrMayHave(t *testing.T) {
	for _, airs := range []bool{false, true} {
		c := newCluster(t, planText(1, ""))
		c.operator().expect(200, "POST"+newsBlackouts, `{"from": `+c.in(10*time.Second)+`, "until": `+c.in(30*time.Second)+`}`)
		planned := c.news().Blackouts
		c.operator().expect(200, "PATCH /v1/channels/news", `{"blackouts": []}`)
		c.expectBlackouts()
		c.wait(time.Minute)
		c.expectBlackouts(draft.BlackoutEnding)
		if !airs {
			c.storesHaveHeard()
			c.expectBlackouts()
			c.expectDeparture("")
			continue
		}
		c.accountIs(presentation.Account{Blackouts: planned}, "a-store-0", "c-store-0")
		if b := c.expectBlackouts(draft.BlackoutEnded)[0]; !b.CalledOff || !b.EndedLate || b.Until.Sub(b.From) != 20*time.Second {
			t.Errorf("it is listed as %+v", b)
		}
		c.expectDeparture("called off too late")
	}
}

func TestABreakIsRecordedAsItAiredOnlyIfThatIsNotAsAsked(t *testing.T) {
	const second = time.Second
	for _, test := range []struct {
		what          string
		recall        time.Duration // after the start; negative to call it off
		opens, closes time.Duration // likewise; both 0 if it is not listed
		departure     string
	}{
		{"as fired", 0, 0, 30 * second, ""},
		{"ended early", 10 * second, 0, 10 * second, ""},
		{"called off", -second, 0, 0, ""},
		{"called off too late", -second, 0, 30 * second, "called off too late"},
		{"ended too late", 10 * second, 0, 30 * second, "began or ended late"},
		{"heard of late", 0, 12 * second, 30 * second, "began or ended late"},
		{"never heard of", 0, 0, 0, "never aired"},
	} {
		t.Run(test.what, func(t *testing.T) {
			c := newCluster(t, planText(1, ""))
			c.operator().expect(201, "POST /v1/channels/news/cues", `{"in": "10s", "duration": "30s"}`)
			fired := c.news().Cues[0]
			if test.recall != 0 {
				c.operator().expect(200, fmt.Sprintf("DELETE /v1/channels/news/cues/%d?at=%s", fired.Event, fired.Start.Add(test.recall).Format(time.RFC3339Nano)), "")
			}
			c.wait(time.Minute)
			var aired presentation.Account
			if start := fired.Start.Sub(c.news().Epoch); test.closes != 0 {
				aired.Breaks = []presentation.ListedBreak{{Event: fired.Event, Opens: start + test.opens, Closes: start + test.closes}}
			}
			c.accountIs(aired, "a-store-0")
			c.accountIs(aired, "a-store-0")
			c.expectDeparture(test.departure)
			var listed struct{ Cues []state.Cue }
			c.must(json.Unmarshal(c.reader().expect(200, "GET /v1/channels/news/cues", "").Body.Bytes(), &listed))
			differs := listed.Cues[0].Aired != config.AiredBreak{}
			if events := c.eventsOf("break-differed"); differs != (test.departure != "") || len(events) != min(len(test.departure), 1) {
				t.Errorf("it is listed as %+v, with the events %v", listed.Cues[0], events)
			}
		})
	}
}

func TestAMatchThatRanOnGetsItsTrueEndAtOnce(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	asked, decided := c.in(10*time.Second), c.in(40*time.Second)
	c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+asked+`}`)
	c.endsAre(voterset.Ending{Decided: c.slotIn(40 * time.Second)}, "a-store-0", "b-store-0")
	c.wait(44 * time.Second)
	var ended Ended
	for range 3 {
		c.members[0].catchUp()
		var err error
		ended, err = c.members[0].NoteLateEnds(c.Context(), ended)
		c.must(err)
	}
	c.expectKeys("news", `{"end": `+decided+`}`)
	if events := c.eventsOf("end-differed"); len(events) != 1 || string(events[0].Change) != `{"asked":`+asked+`,"end":`+decided+`}` || len(ended) != 1 {
		t.Errorf("the events are %v, and these need no more asking: %v", events, ended)
	}
}

func TestAnEndIsConfirmedFromWhatStoresRememberOnceTheirOutcomesAreGone(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.operator().expect(200, "POST"+newsBlackouts, `{}`)
	c.reportStart(1, 1)
	c.wait(20 * time.Second)
	aired := c.news().Blackouts[0]
	c.operator().expect(200, "DELETE"+newsBlackouts, "")
	aired.To = c.slotIn(30 * time.Second)
	c.wait(time.Hour)
	watermark := c.slotIn(-10 * time.Minute)
	account := presentation.Account{Remembered: span.Range(0, watermark), Decided: span.Range(watermark, c.slotIn(0)), Blackouts: []config.Blackout{aired}}
	c.accountIs(account, "a-store-0", "b-store-0")
	if b := c.expectBlackouts(draft.BlackoutEnded)[0]; !b.EndedLate || !b.Until.Equal(c.news().Start(aired.To)) {
		t.Errorf("it is listed as %+v", b)
	}
}

func TestAnEndThatNoStoreCanAccountForIsNeverCalledConfirmed(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.operator().expect(200, "POST"+newsBlackouts, `{}`)
	c.reportStart(1, 1)
	c.wait(20 * time.Second)
	c.operator().expect(200, "DELETE"+newsBlackouts, "")
	c.wait(time.Hour)
	c.accountIs(presentation.Account{Decided: span.Range(c.slotIn(-10*time.Minute), c.slotIn(0))}, "a-store-0", "b-store-0")
	c.expectBlackouts(draft.BlackoutEnding)
	c.operator().expect(200, "POST"+newsBlackouts, `{}`)
	c.expectBlackouts(draft.BlackoutEnding, draft.BlackoutPending)
}
