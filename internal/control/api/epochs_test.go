package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

const unixEpoch = `"1970-01-01T00:00:00Z"`

func spreadPlan(more string) string { return "spread_epochs: true\n" + planText(1, more) }

func matches(count int, keys string) (lines string) {
	for i := range count {
		lines += fmt.Sprintf("  - {name: match-%d, ladder: hd, %s}\n", i, keys)
	}
	return lines
}

// epochOf returns the channel's as JSON, or "" if its keys have none.
func (c *cluster) epochOf(channel string) string {
	return string(document.Of(c.plan().Channel(channel).Keys.Keys()["epoch"]))
}

func (c *cluster) read(channel string) *config.Channel {
	nodes, err := c.plan().Topology().Parsed()
	c.must(err)
	ch, err := c.plan().Channel(channel).Read(nodes)
	c.must(err)
	return ch
}

// expectEven checks that the matches and news have every epoch equally often.
func (c *cluster) expectEven(count int) {
	c.Helper()
	counts := map[string]int{c.epochOf("news"): 1}
	for i := range count {
		counts[c.epochOf(fmt.Sprint("match-", i))]++
	}
	if each := slices.Collect(maps.Values(counts)); len(each) != config.Epochs || slices.Max(each)-slices.Min(each) > 2 || counts[""] > 0 {
		c.Errorf("the epochs have %v channels", counts)
	}
}

// bookOff1970 books a match that is dealt another epoch than the default, and returns that.
func (c *cluster) bookOff1970(name, keys string) (epoch string) {
	c.Helper()
	c.admin().create(name+"-outside", `, "external": true, "start": `+c.in(time.Minute))
	c.admin().expect(201, "PUT /v1/channels/"+name, keys)
	if epoch = c.epochOf(name); epoch == "" || epoch == unixEpoch {
		c.Fatalf("%s has the epoch %q", name, epoch)
	}
	return epoch
}

func TestEpochsAreDealtEvenlyFromFilesAndTheAPI(t *testing.T) {
	const count = 5*config.Epochs - 1
	t.Run("format", func(t *testing.T) {
		newCluster(t, spreadPlan(matches(count, "start: 2030-01-01T00:00:00Z"))).expectEven(count)
	})
	t.Run("apply", func(t *testing.T) {
		c := newCluster(t, spreadPlan(""))
		c.admin().expect(200, "POST /v1/apply", c.application(spreadPlan(matches(count, "start: "+c.in(time.Hour))), ""))
		c.expectEven(count)
	})
	t.Run("at once", func(t *testing.T) {
		c := newCluster(t, spreadPlan(""))
		var booking sync.WaitGroup
		for i := range count {
			booking.Go(func() { c.operator().create(fmt.Sprint("match-", i), "") })
		}
		booking.Wait()
		c.expectEven(count)
	})
	t.Run("among refusals", func(t *testing.T) {
		c := newCluster(t, spreadPlan(""))
		for i := range count {
			c.operator().expect(201, "PUT /v1/channels/trial?dry_run=true", `{"ladder": "hd"}`)
			c.operator().expect(422, fmt.Sprint("PUT /v1/channels/too-soon-", i), `{"ladder": "hd", "start": `+c.in(2*time.Second)+`}`)
			c.operator().create(fmt.Sprint("match-", i), "")
		}
		c.expectEven(count)
	})
}

func TestOnlyAChannelThatLeavesItsEpochToTheClusterIsDealtOne(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.operator().create("before", "")
	c.admin().expect(200, "PATCH /v1/settings", `{"spread_epochs": true}`)
	c.operator().expect(200, "PATCH /v1/channels/before", `{"priority": 1}`)
	c.operator().create("outside", `, "external": true`)
	c.operator().create("measured", `, "feed": {"input": "udp://:5000", "offset": 90000}`)
	for _, name := range []string{"news", "before", "outside", "measured"} {
		if epoch := c.epochOf(name); epoch != "" {
			t.Errorf("%s has the epoch %s", name, epoch)
		}
	}
	c.operator().create("named", `, "epoch": "2020-01-01T00:00:00Z"`)
	c.expectKeys("named", `{"epoch": "2020-01-01T00:00:00Z"}`)
	c.bookOff1970("fed", `{"ladder": "hd", "feed": {"input": "udp://:5002"}}`)
	fed := c.read("fed")
	c.expectKeys("fed", fmt.Sprintf(`{"start": %q}`, fed.Start(fed.First).Format(time.RFC3339Nano)))
	if wait := fed.Start(fed.First).Sub(c.time()); wait < draft.StartNotice || wait >= draft.StartNotice+fed.SegmentDuration() {
		t.Errorf("a channel with no start waits %s", wait)
	}
}

func TestADealtEpochOutlastsEveryWayOfSayingTheChannelAgain(t *testing.T) {
	file := spreadPlan(matches(config.Epochs, "start: 2030-01-01T00:00:00Z"))
	c := newCluster(t, file)
	booking := `{"ladder": "hd", "start": ` + c.in(time.Hour) + `}`
	c.bookOff1970("final", booking)
	epochs := func() (all []string) {
		for _, name := range []string{"final", "news", "match-0", "match-1"} {
			all = append(all, c.epochOf(name))
		}
		return all
	}
	want := epochs()
	c.admin().expect(200, "DELETE /v1/channels/final", "")
	for i := range config.Epochs { // so that its epoch would not be the next one dealt
		c.admin().create(fmt.Sprint("filler-", i), `, "epoch": `+want[0])
	}
	c.admin().expect(201, "PUT /v1/channels/final", booking)
	c.wait(2 * time.Hour)
	etag := c.admin().expect(200, "PUT /v1/channels/final", booking).etag()
	c.admin().expect(200, "PUT /v1/channels/final", strings.Replace(booking, "{", `{"priority": 2, `, 1), "If-Match", etag)
	for _, text := range []string{file, strings.ReplaceAll(file, "ladder: hd,", "ladder: hd, priority: 1,"), c.admin().exportText("")} {
		if drift := c.admin().expect(200, "POST /v1/apply", c.application(text, "")).keys["drift"]; drift != nil {
			t.Errorf("the plan drifts in %v", drift)
		}
	}
	c.admin().refused(422, "it has started", "PATCH /v1/channels/final", `{"epoch": `+unixEpoch+`}`)
	if got := epochs(); !slices.Equal(got, want) {
		t.Errorf("the epochs are %v, and were %v", got, want)
	}
}

func TestADeletedRecordingIsPutBackUnderItsEpoch(t *testing.T) {
	c := newCluster(t, spreadPlan(""))
	booking := `{"ladder": "hd", "start": ` + c.in(time.Minute+time.Second) + `, "end": ` + c.in(time.Hour) + `}`
	epoch := c.bookOff1970("final", booking)
	c.wait(3 * time.Hour)
	c.recordedToNow()
	c.must(c.members[0].ArchiveEnded(t.Context()))
	c.admin().expect(200, "DELETE /v1/channels/final", "")
	c.admin().expect(201, "PUT /v1/channels/final", booking)
	c.expectKeys("final", `{"epoch": `+epoch+`}`)
}

func TestAMatchThatThePlanHasLostFindsItsEpochInTheArchives(t *testing.T) {
	for n := range config.Epochs {
		c := newCluster(t, spreadPlan(""))
		times := `"start": ` + c.in(time.Minute+time.Second) + `, "end": ` + c.in(time.Hour)
		epoch := string(document.Of(c.read("news").NthEpoch(n)))
		lost := newCluster(t, spreadPlan("  - {name: final, ladder: hd, "+times+", epoch: "+epoch+"}\n"))
		recorded := map[string][]uint64{"final": {lost.read("final").Fingerprint()}}
		c.members[0].AskFingerprints = func(context.Context, []string) map[string][]uint64 { return recorded }
		c.wait(3 * time.Hour)
		c.beginGeneration()
		c.admin().expect(201, "PUT /v1/channels/final", `{"ladder": "hd", `+times+`}`)
		c.expectKeys("final", `{"epoch": `+epoch+`}`)

		fromFile := draft.Inheritance{File: c.split(spreadPlan("  - {name: final, ladder: hd, " + times + "}\n"))}
		fromFile.AskFingerprints = func([]string) map[string][]uint64 { return recorded }
		change, err := draft.Restart(fromFile, "root", c.time())
		c.must(err)
		restarted := newBlankCluster(t)
		restarted.commit(change)
		restarted.expectKeys("final", `{"epoch": `+epoch+`}`)
	}
}

func TestMatchesFollowEachOtherOnOneInputWithNoTimeBetween(t *testing.T) {
	c := newCluster(t, spreadPlan(""))
	turn := func(i int, port string) string {
		from := time.Duration(i+1) * time.Hour
		return `"feed": {"input": "udp://:` + port + `"}, "start": ` + c.in(from) + `, "end": ` + c.in(from+time.Hour)
	}
	var lines string
	for i := range config.Epochs {
		c.operator().create(fmt.Sprint("booked-", i), ", "+turn(i, "5000"))
		lines += fmt.Sprintf("  - {name: filed-%d, ladder: hd, %s}\n", i, turn(i, "5002"))
	}
	c.admin().expect(200, "POST /v1/apply", c.application(spreadPlan(lines), ""))
}

func TestABookingThatGetsAnOutsideEncoderGoesBackTo1970(t *testing.T) {
	c := newCluster(t, spreadPlan(""))
	booking := `{"ladder": "hd", "start": ` + c.in(time.Hour) + `}`
	c.bookOff1970("final", booking)
	c.operator().expect(200, "PATCH /v1/channels/final", `{"external": true}`)
	if epoch := c.epochOf("final"); epoch != "" {
		t.Errorf("it keeps the epoch %s", epoch)
	}
	epoch := c.bookOff1970("told", booking)
	c.operator().expect(200, "PATCH /v1/channels/told", `{"external": true, "epoch": `+epoch+`}`)
	c.expectKeys("told", `{"epoch": `+epoch+`}`)
}

func TestADealtEpochIsStillTheClustersOnceSpreadingIsOff(t *testing.T) {
	c := newCluster(t, spreadPlan(""))
	booking := `{"ladder": "hd", "start": ` + c.in(time.Hour) + `}`
	epoch := c.bookOff1970("final", booking)
	c.admin().expect(200, "PATCH /v1/settings", `{"spread_epochs": false}`)
	etag := c.admin().expect(200, "GET /v1/channels/final", "").etag()
	c.admin().expect(200, "PUT /v1/channels/final", strings.Replace(booking, "{", `{"priority": 2, `, 1), "If-Match", etag)
	c.expectKeys("final", `{"epoch": `+epoch+`}`)
	c.operator().expect(200, "PATCH /v1/channels/final", `{"external": true}`)
	if epoch := c.epochOf("final"); epoch != "" {
		t.Errorf("with an outside encoder, it keeps the epoch %s", epoch)
	}
}

func TestEpochsAreNotSpreadUntilTheGateOpens(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.commit(&state.Change{Topology: &state.Topology{Document: c.plan().Topology().Document}})
	c.admin().refused(409, "upgraded", "PATCH /v1/settings", `{"spread_epochs": false}`)
	c.admin().refused(409, "upgraded", "PATCH /v1/settings", `{"spread_epochs": true}`)
	c.upgradeAllBut("a-encoder-0")
	c.admin().expect(200, "PATCH /v1/settings", `{"spread_epochs": true}`)
}
