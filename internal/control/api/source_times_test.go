package api

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/plan/config"
)

// withSources runs a test with the source of "news" on time, late and early.
func withSources(t *testing.T, test func(c *cluster, ahead time.Duration)) {
	for _, ahead := range []time.Duration{0, -40 * time.Second, 40 * time.Second} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			c := newCluster(t, planText(2, ""))
			c.measure(ahead, ahead)
			test(c, ahead)
		})
	}
}

func (c *cluster) measure(ahead, last time.Duration) {
	c.members[0].catchUp()
	c.must(c.members[0].NoteSourceTimes(c.Context(), SourceTimes{"news": ahead}, SourceTimes{"news": last}))
}

func TestABlackoutStartsAndEndsByTheChannelsTime(t *testing.T) {
	withSources(t, func(c *cluster, ahead time.Duration) {
		c.operator().refused(422, "already over", "POST"+newsBlackouts, `{"from": `+c.in(ahead-20*time.Second)+`, "until": `+c.in(ahead-10*time.Second)+`}`)
		from := c.in(ahead)
		c.operator().expect(200, "POST"+newsBlackouts, `{}`)
		c.reportStart(1, 1)
		c.wait(12 * time.Second)
		c.operator().expect(200, "POST"+newsBlackouts, `{}`)
		c.expectBlackouts(draft.BlackoutBegun)
		c.operator().expect(200, "DELETE"+newsBlackouts, "")
		c.expectKeys("news", `{"blackouts": [{"from": `+from+`, "until": `+c.in(ahead)+`}]}`)
		c.storesHaveHeard()
		c.expectBlackouts(draft.BlackoutEnded)
	})
}

func TestABreakIsFiredAndRecalledByTheChannelsTime(t *testing.T) {
	withSources(t, func(c *cluster, ahead time.Duration) {
		c.operator().expect(201, "POST /v1/channels/news/cues", `{"duration": "30s"}`)
		c.wait(10 * time.Second)
		c.operator().expect(200, fmt.Sprint("DELETE /v1/channels/news/cues/", c.plan().Channel("news").Cues[0].Event), "")
		cue, now := c.plan().Channel("news").Cues[0], c.time().Add(ahead)
		if !cue.Start.Equal(now.Add(DefaultCueNotice-10*time.Second)) || !cue.Return.Equal(now) {
			c.Errorf("at %s the break is %+v", now, cue)
		}
	})
}

func TestAChannelIsMovedAndEndedByItsOwnTime(t *testing.T) {
	withSources(t, func(c *cluster, ahead time.Duration) {
		move := func(in time.Duration) string { return `{"moves": [{"from": ` + c.in(ahead+in) + `, "to": "g1"}]}` }
		c.operator().refused(422, "must take effect", "PATCH /v1/channels/news", move(2*time.Second))
		c.operator().expect(200, "PATCH /v1/channels/news?dry_run=true", move(10*time.Second))
		c.operator().expect(200, "POST /v1/channels/news/end", "")
		c.expectKeys("news", `{"end": `+c.in(ahead+6*time.Second)+`}`)
		c.wait(time.Minute)
		c.measure(ahead+10*time.Second, ahead+10*time.Second)
		if got := c.plan().Channel("news").Ahead; got != ahead {
			c.Errorf("after its end its source came to be %s ahead", got)
		}
	})
}

func TestOnlyASourceThatHasMovedChangesThePlan(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	etag := c.reader().expect(200, "GET /v1/channels/news", "").etag()
	c.measure(900*time.Millisecond, 900*time.Millisecond)
	c.measure(-2*time.Second, 0)
	c.measure(AgreedSourceTimes([]SourceTimes{{"news": time.Minute}, {"news": 0}, {"news": -time.Minute}}, config.DefaultMaxSourceSkew)["news"], 0)
	if c.plan().Revision() != 1 {
		t.Errorf("the plan has it %s ahead", c.plan().Channel("news").Ahead)
	}
	c.measure(-2*time.Second, -2*time.Second)
	c.operator().expect(200, "PATCH /v1/channels/news", `{"priority": 1}`, "If-Match", etag)
	if got := c.plan().Channel("news").Ahead; got != -2*time.Second {
		t.Errorf("the plan has it %s ahead", got)
	}
}

func TestAStoreIsReplacedUntilTheChannelsOwnEnd(t *testing.T) {
	withSources(t, func(c *cluster, ahead time.Duration) {
		c.operator().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(ahead+30*time.Second)+`}`)
		c.reassign(draft.Reassignment{Channel: "news", Store: "a-store-1", Encoder: "a-encoder-1"})
		plan := c.shareOf("a-store-1").Cluster(&config.Cluster{})
		ch := plan.Channel("news")
		if ch == nil || plan.Tenures(0, ch).At(min(ch.AssignedAtOnce(0), ch.End-1)).Store != "a-store-1" || plan.EncoderOf(0, ch) != "a-encoder-1" {
			c.Errorf("the channel is %+v", ch)
		}
	})
}

func TestAFailedStoreIsReplacedAtOnceThoughItWasToHandOverAnyway(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.measure(-time.Minute, -time.Minute)
	c.reassign(draft.Reassignment{Channel: "news", Store: "a-store-1", From: c.time().Add(config.MinNotice)})
	c.wait(20 * time.Second)
	for _, want := range []string{"a-store-0", "a-store-1"} {
		plan := c.shareOf("a-store-1").Cluster(&config.Cluster{})
		ch := plan.Channel("news")
		voting := plan.Tenures(0, ch).At(ch.VotingSlot(0, c.time()))
		if voting.Store != want || want == "a-store-1" && voting.From != ch.AssignedAtOnce(0) {
			t.Errorf("%+v votes in place of %s, with the assignments %+v", voting, want, ch.Assigned.Stores)
		}
		c.reassign(draft.Reassignment{Channel: "news", Store: "a-store-1"})
	}
}

func TestEndingAMatchDoesNotUndoAMend(t *testing.T) {
	withSources(t, func(c *cluster, _ time.Duration) {
		c.reassign(draft.Reassignment{Channel: "news", Store: "a-store-1"})
		c.wait(12 * time.Second)
		c.operator().expect(200, "POST /v1/channels/news/end", "")
		plan := c.shareOf("a-store-1").Cluster(&config.Cluster{})
		if ch := plan.Channel("news"); plan.Tenures(0, ch).At(ch.End-1).Store != "a-store-1" {
			c.Errorf("its last slot has gone back to the failed store: %+v", plan.Tenures(0, ch))
		}
	})
}

func TestAFailedStoreIsReplacedInTheLastSlotBeforeAMoveToIt(t *testing.T) {
	for _, ahead := range []time.Duration{0, -40 * time.Second} {
		c := newCluster(t, planText(3, ""))
		c.measure(ahead, ahead)
		c.operator().expect(200, "PATCH /v1/channels/news", `{"moves": [{"from": `+c.in(time.Minute)+`, "to": "g1"}]}`)
		c.wait(time.Minute - 300*time.Millisecond)
		c.reassign(draft.Reassignment{Channel: "news", Store: "a-store-2"})
		plan := c.shareOf("a-store-2").Cluster(&config.Cluster{})
		ch := plan.Channel("news")
		if all := plan.Tenures(0, ch); len(all) != 2 || all[1].Store != "a-store-2" || all[1].From != ch.AssignedAtOnce(0) {
			t.Errorf("with a source %s ahead, the tenures are %+v", ahead, all)
		}
	}
}

func TestAChannelIsFarFromTheClocksOnlyOnTheWordOfTwoSites(t *testing.T) {
	const skew = config.DefaultMaxSourceSkew
	if got := AgreedSourceTimes([]SourceTimes{{"news": -time.Hour}, {"news": 0}}, skew); len(got) != 0 {
		t.Errorf("one host's clock has given %v", got)
	}
	c := newCluster(t, planText(1, ""))
	agreed := AgreedSourceTimes([]SourceTimes{{"news": -time.Hour}, {"news": -time.Hour}}, skew)["news"]
	c.measure(agreed, agreed)
	c.operator().expect(200, "POST /v1/channels/news/end", "")
	if in := c.plan().Channel("news").End.Sub(c.time()); in > time.Minute-time.Hour {
		t.Errorf("a channel that is an hour behind is to end in %v by the hosts' clocks", in)
	}
}
