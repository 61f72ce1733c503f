package api

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/protocol/voterset"
)

func TestThePlanGoesBackToABookingThatStoresAiredBeforeTheyHeardOfItsChange(t *testing.T) {
	for name, change := range map[string]func(c *cluster){
		"put off twice": func(c *cluster) {
			c.admin().expect(200, "PATCH /v1/channels/match", `{"start": `+c.in(70*time.Minute)+`}`)
			c.admin().expect(200, "PATCH /v1/channels/match", `{"start": `+c.in(80*time.Minute)+`, "end": `+c.in(3*time.Hour)+`, "holds": [{"from": `+c.in(0)+`}]}`)
		},
		"given another ladder": func(c *cluster) {
			c.admin().expect(201, "PUT /v1/ladders/radio", `[{"name": "audio", "kind": "audio", "bitrate": "32k"}]`)
			c.admin().expect(200, "PATCH /v1/channels/match", `{"ladder": "radio"}`)
		},
		"cancelled": func(c *cluster) { c.admin().expect(200, "DELETE /v1/channels/match", "") },
		"cancelled and booked again": func(c *cluster) {
			c.admin().expect(200, "DELETE /v1/channels/match", "")
			c.admin().create("match", `, "start": `+c.in(90*time.Minute)+`, "end": `+c.in(2*time.Hour))
		},
	} {
		for _, late := range []bool{true, false} {
			c := newCluster(t, planText(1, ""))
			match := func() *config.Channel { return c.shareOf("a-store-0").Cluster(&config.Cluster{}).Channel("match") }
			c.book("match", `"end": `+c.in(2*time.Hour))
			booked := match()
			change(c)
			changed, revision := match(), c.plan().Revision()
			if changed == nil && !slices.Contains(c.shareOf("a-store-0").Cluster(&config.Cluster{}).Cancelled, booked.Fingerprint()) {
				t.Error("its stores are not told that it was cancelled")
			}
			var questions atomic.Int64
			c.members[0].AskEnds = func(context.Context, string, []string) map[string]voterset.Ending {
				questions.Add(1)
				return map[string]voterset.Ending{"match": {Edition: revision, Aired: map[bool]uint64{true: booked.Fingerprint()}[late]}}
			}
			var heard Heard
			for _, wait := range []time.Duration{0, 61 * time.Minute, 0} {
				c.wait(wait)
				var err error
				_, heard, err = c.members[0].NoteAired(c.Context(), heard)
				c.must(err)
			}
			if questions.Load() != 3 || !late && c.plan().Revision() != revision {
				t.Errorf("%s: there were %d questions and %d changes", name, questions.Load(), c.plan().Revision()-revision)
			}
			if !late {
				continue
			}
			if changed == nil {
				changed = &config.Channel{End: booked.SlotFrom(c.time().Add(config.MinNotice))}
			}
			got := match()
			if got == nil || got.Fingerprint() != booked.Fingerprint() || got.Creation != booked.Creation || got.End != changed.End || len(got.Holds) != len(changed.Holds) {
				t.Errorf("%s: the channel is %+v", name, got)
			}
		}
	}
}

func TestABookingThatAiredAsBookedKeepsItsPicture(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.book("match", `"slate_picture": `+pictureOf("x"))
	booked := c.shareOf("a-store-0").Cluster(&config.Cluster{}).Channel("match").Fingerprint()
	c.admin().expect(200, "PATCH /v1/channels/match", `{"start": `+c.in(70*time.Minute)+`}`)
	c.members[0].AskEnds = func(context.Context, string, []string) map[string]voterset.Ending {
		return map[string]voterset.Ending{"match": {Aired: booked}}
	}
	c.wait(61 * time.Minute)
	if names, _, err := c.members[0].NoteAired(c.Context(), nil); len(names) != 1 || err != nil {
		t.Fatalf("it takes back %v: %v", names, err)
	}
	c.expectKeys("match", `{"slate_picture": `+pictureOf("x")+`}`)
}

func TestABookingCanDropAChangeThatAddsATrack(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	admin, audio := c.admin(), `{"name": "audio", "kind": "audio", "bitrate": "32k"}`
	admin.expect(201, "PUT /v1/ladders/one", `[`+audio+`]`)
	adds := map[string]string{}
	for _, language := range []string{"es", "fr"} {
		admin.expect(201, "PUT /v1/ladders/"+language, `[`+audio+`, {"name": "`+language+`", "kind": "audio", "bitrate": "32k", "language": "`+language+`"}]`)
		adds[language] = `"changes": [{"from": ` + c.in(2*time.Hour) + `, "ladder": "` + language + `"}]`
	}
	admin.expect(201, "PUT /v1/channels/final", `{"ladder": "one", "start": `+c.in(time.Hour)+`, `+adds["es"]+`}`)
	for _, patch := range []string{`"changes": null`, adds["es"], `"changes": null`} {
		admin.expect(200, "PATCH /v1/channels/final", "{"+patch+"}")
	}
	admin.expect(200, "PATCH /v1/channels/final", "{"+adds["fr"]+"}")
	admin.expect(200, "PATCH /v1/channels/final", `{"start": `+c.in(59*time.Minute)+`, `+adds["fr"]+`}`)
	c.wait(time.Hour)
	admin.expect(422, "PATCH /v1/channels/final", `{"changes": null}`)
}

func TestThePlanStaysWithABookingThatHasAiredOrHasOtherStores(t *testing.T) {
	for _, group := range []string{"default", "g1"} {
		c := newCluster(t, planText(2, ""))
		fingerprint := func(node string) uint64 {
			return c.shareOf(node).Cluster(&config.Cluster{}).Channel("match").Fingerprint()
		}
		c.book("match", `"group": "g1"`)
		aired := map[string]uint64{"a-store-1": fingerprint("a-store-1")}
		c.admin().expect(200, "DELETE /v1/channels/match", "")
		c.admin().create("match", `, "group": "`+group+`", "start": `+c.in(70*time.Minute))
		if group == "g1" {
			aired["b-store-1"] = fingerprint("b-store-1")
		}
		c.members[0].AskEnds = func(_ context.Context, store string, _ []string) map[string]voterset.Ending {
			return map[string]voterset.Ending{"match": {Aired: aired[store]}}
		}
		c.wait(2 * time.Hour)
		if names, _, err := c.members[0].NoteAired(c.Context(), nil); len(names) > 0 || err != nil {
			t.Errorf("in %s it takes back %v: %v", group, names, err)
		}
	}
}

// bookedAfterAiring books an hour's match, changes it, and has the stores say that they have aired it as it was booked.
func bookedAfterAiring(t *testing.T, change func(c *cluster)) (booked, now *config.Channel) {
	c := newCluster(t, planText(1, ""))
	match := func() *config.Channel { return c.shareOf("a-store-0").Cluster(&config.Cluster{}).Channel("match") }
	c.book("match", `"end": `+c.in(2*time.Hour))
	booked = match()
	change(c)
	c.members[0].AskEnds = func(context.Context, string, []string) map[string]voterset.Ending {
		return map[string]voterset.Ending{"match": {Aired: booked.Fingerprint()}}
	}
	c.wait(61 * time.Minute)
	_, _, err := c.members[0].NoteAired(c.Context(), nil)
	c.must(err)
	return booked, match()
}

func TestThePlanGoesBackOverManyUnheardChanges(t *testing.T) {
	goesBack := func(changes time.Duration) bool {
		booked, now := bookedAfterAiring(t, func(c *cluster) {
			for i := range changes {
				c.admin().expect(200, "PATCH /v1/channels/match", `{"start": `+c.in(62*time.Minute+i*10*time.Second)+`}`)
			}
		})
		return now.Fingerprint() == booked.Fingerprint()
	}
	for _, changes := range []time.Duration{5, 32, 33, 150} {
		if !goesBack(changes) {
			t.Errorf("the booking that has aired is forgotten after %d changes", changes)
		}
	}
}

func TestARecordDropsOnlyTheBookingsThatAllItsStoresHaveGivenUp(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.book("match", `"priority": 1`)
	plan := func() *config.Cluster { return c.shareOf("a-store-0").Cluster(&config.Cluster{}) }
	plans := []*config.Cluster{plan()}
	for i := range time.Duration(50) {
		c.admin().expect(200, "PATCH /v1/channels/match", `{"start": `+c.in((62+i)*time.Minute)+`}`)
		plans = append(plans, plan())
	}
	first := plans[0].Channel("match").Fingerprint()
	for _, step := range []struct {
		third voterset.Ending
		kept  int
	}{
		{voterset.Ending{}, 50},
		{voterset.Ending{Edition: plans[0].Edition}, 50},
		{voterset.Ending{Edition: plans[10].Edition, Aired: first}, 41},
		{voterset.Ending{Edition: plans[10].Edition}, 40},
		{voterset.Ending{Edition: plans[50].Edition}, 32},
	} {
		c.members[0].AskEnds = func(_ context.Context, store string, _ []string) map[string]voterset.Ending {
			if store == "c-store-0" {
				return map[string]voterset.Ending{"match": step.third}
			}
			return map[string]voterset.Ending{"match": {Edition: plans[50].Edition}}
		}
		c.members[0].catchUp()
		c.must(c.members[0].DropGivenUpBookings(c.Context()))
		if kept := len(c.members[0].state.Channel("match").Earlier); kept != step.kept {
			t.Errorf("once the third store says %+v, the record has %d earlier bookings, not %d", step.third, kept, step.kept)
		}
	}
}

func TestNoNodeTakesOneAddedTrackForAnother(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	admin, audio := c.admin(), `{"name": "audio", "kind": "audio", "bitrate": "32k"}`
	admin.expect(201, "PUT /v1/ladders/one", `[`+audio+`]`)
	keys := map[string]string{}
	for _, language := range []string{"es", "fr", "de", "it"} {
		admin.expect(201, "PUT /v1/ladders/"+language, `[`+audio+`, {"name": "`+language+`", "kind": "audio", "bitrate": "32k", "language": "`+language+`"}]`)
		keys[language] = `{"ladder": "one", "start": ` + c.in(time.Hour) + `, "changes": [{"from": ` + c.in(2*time.Hour) + `, "ladder": "` + language + `"}]}`
	}
	added := map[uint64]string{}
	expect := func(language string) uint64 {
		t.Helper()
		ch := c.shareOf("a-store-0").Cluster(&config.Cluster{}).Channel("final")
		if was, known := added[ch.Fingerprint()]; ch.Tracks[1].Name != language || known && was != language {
			t.Fatalf("it adds %s, not %s, and nodes know %q under its fingerprint", ch.Tracks[1].Name, language, was)
		}
		added[ch.Fingerprint()] = language
		return ch.Fingerprint()
	}
	admin.expect(201, "PUT /v1/channels/final", keys["es"])
	expect("es")
	admin.expect(200, "PATCH /v1/channels/final", keys["fr"])
	expect("fr")
	admin.expect(200, "PATCH /v1/channels/final", `{"changes": null, "start": `+c.in(time.Minute)+`}`)
	admin.expect(200, "PATCH /v1/channels/final", keys["de"])
	expect("de")
	admin.expect(200, "DELETE /v1/channels/final", "")
	admin.expect(201, "PUT /v1/channels/final", keys["it"])
	aired := expect("it")
	c.wait(61 * time.Minute)
	admin.expect(200, "PUT /v1/channels/final", keys["it"])
	admin.expect(200, "PUT /v1/channels/final", keys["it"], "If-Match", admin.expect(200, "GET /v1/channels/final", "").etag())
	admin.expect(422, "PATCH /v1/channels/final", keys["es"])
	admin.expect(422, "PATCH /v1/channels/final", `{"rebooked": 9}`)
	if expect("it") != aired {
		t.Error("its fingerprint has changed on air")
	}
}

func TestAMatchThatAiredThoughItWasPostponedKeepsItsOwnEnd(t *testing.T) {
	for _, endless := range []bool{false, true} {
		booked, now := bookedAfterAiring(t, func(c *cluster) {
			end := map[bool]string{false: c.in(26 * time.Hour), true: "null"}[endless]
			c.admin().expect(200, "PATCH /v1/channels/match", `{"start": `+c.in(25*time.Hour)+`, "end": `+end+`}`)
		})
		if now.First != booked.First || now.End != booked.End {
			t.Errorf("it runs from slot %d to %d, and was booked from %d to %d", now.First, now.End, booked.First, booked.End)
		}
	}
}

func TestARebookedChannelsKeysMayBeRepeatedWithoutTheCount(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	admin, audio := c.admin(), `{"name": "audio", "kind": "audio", "bitrate": "32k"}`
	admin.expect(201, "PUT /v1/ladders/one", `[`+audio+`]`)
	keys := map[string]string{}
	for _, language := range []string{"es", "fr"} {
		admin.expect(201, "PUT /v1/ladders/"+language, `[`+audio+`, {"name": "`+language+`", "kind": "audio", "bitrate": "32k", "language": "`+language+`"}]`)
		keys[language] = `{"ladder": "one", "start": ` + c.in(time.Hour) + `, "changes": [{"from": ` + c.in(2*time.Hour) + `, "ladder": "` + language + `"}]}`
	}
	admin.expect(201, "PUT /v1/channels/final", keys["es"])
	admin.expect(200, "PATCH /v1/channels/final", keys["fr"])
	current := c.members[0].state.Channel("final").Keys.Keys()
	if current["rebooked"] == nil {
		t.Fatalf("it is not rebooked: %v", current)
	}
	for count, status := range map[any]int{nil: 200, 1: 200, 2: 409} {
		current["rebooked"] = count
		admin.expect(status, "PUT /v1/channels/final", string(document.Of(document.WithoutNulls(current))))
	}
}
