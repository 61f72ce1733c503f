package api

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/load"
)

// withRoomForOneFeed returns a cluster whose encoder at b can make one channel of the ladder hd, which takes 0.454 cores.
func withRoomForOneFeed(t *testing.T) *cluster {
	c := newCluster(t, withGateways(planText(1, "")))
	c.report("b-encoder-0", load.Report{Cores: 1})
	return c
}

func (c *cluster) forecast() []load.Shortfall {
	var answer Load
	c.must(json.Unmarshal(c.reader().expect(200, "GET /v1/load", "").Body.Bytes(), &answer))
	return answer.Forecast
}

func (c *cluster) pushedIn(d time.Duration, more string) string {
	return `{"ladder": "hd", "feed": {"input": "push"}, "start": ` + c.in(d) + more + `}`
}

func TestAThousandEventsAreBookedForFridayWithAForecast(t *testing.T) {
	c := withRoomForOneFeed(t)
	const friday = 72 * time.Hour
	for i := range 1000 {
		start := friday + time.Duration(i%2)*time.Hour
		said := c.operator().expect(201, fmt.Sprint("PUT /v1/channels/match", i), c.pushedIn(start, `, "end": `+c.in(start+2*time.Hour))).Header().Get(ForecastHeader)
		if strings.Contains(said, "b-encoder-0 would need") != (i > 0) {
			t.Fatalf("booking %d is told %q", i, said)
		}
	}
	got := c.forecast()
	if len(got) != 1 || got[0].Place != "b" || got[0].Role != "encoder" || got[0].Has != 1 || got[0].Needs != 606 ||
		got[0].From.Sub(c.time()) != friday || got[0].Peak.Sub(c.time()) != friday+time.Hour {
		t.Errorf("the forecast is %+v", got)
	}
	c.wait(friday - time.Hour)
	c.operator().expect(200, "POST /v1/channels/match0/push/rotate", "")
	c.operator().refused(422, "no room", "PUT /v1/channels/more", c.pushedIn(time.Hour, ""))
	if c.wait(5 * time.Hour); len(c.forecast()) > 0 {
		t.Errorf("afterwards the forecast is %+v", c.forecast())
	}
}

func TestAnEventWithNoEndHoldsItsRoomOnlyWhileItMayRun(t *testing.T) {
	c := withRoomForOneFeed(t)
	for day := range time.Duration(50) {
		c.operator().expect(201, fmt.Sprint("PUT /v1/channels/day", int(day)), c.pushedIn(day*24*time.Hour+time.Minute, ""))
	}
	if len(c.forecast()) > 0 {
		t.Errorf("the forecast is %+v", c.forecast())
	}
	c.wait(7 * time.Hour)
	c.report("b-encoder-0", load.Report{Cores: 1})
	if got := c.forecast(); len(got) < 49 {
		t.Errorf("with the first still running, the forecast is %+v", got)
	}
}

func TestAnEventHasItsRoomWhileItWaitsForItsPush(t *testing.T) {
	c := withRoomForOneFeed(t)
	c.operator().expect(201, "PUT /v1/channels/final", byItself+"}")
	c.operator().refused(422, "no room", "PUT /v1/channels/semi", c.pushedIn(time.Minute, `, "end": `+c.in(time.Hour)))
}

func TestACopiedTrackIsBookedForTheSegmentsThatMustBeEncoded(t *testing.T) {
	c := withRoomForOneFeed(t)
	c.operator().expect(201, "PUT /v1/ladders/copied", `[{"name": "720p", "kind": "video", "rate": 25, "bitrate": "3M", "width": 1280, "height": 720, "copy": true}]`)
	const copied = `{"ladder": "copied", "feed": {"input": "push"}}`
	for i := range 8 {
		c.operator().expect(201, fmt.Sprint("PUT /v1/channels/match", i), copied)
	}
	c.operator().refused(422, "no room", "PUT /v1/channels/more", copied)
	c.operator().expect(201, "PUT /v1/channels/more", strings.Replace(copied, `"push"`, `"push", "conceal": false`, 1))
}
