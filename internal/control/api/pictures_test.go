package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/media/slate"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

func TestPicturesWaitForTheGateAndKeepThePlanWithinAFile(t *testing.T) {
	text := config.PictureText(slate.NewPicture([]slate.Rendition{{Frames: []string{strings.Repeat("x", slate.MaxPictureBytes-100)}}}))
	change, fit := `{"slate_picture": "`+text+`", "thumbnails": true}`, draft.MaxPicturesBytes/(len(text)+200)
	var channels string
	for i := range fit + 1 {
		channels += fmt.Sprintf("  - {name: c%d, ladder: hd, start: 2020-01-01T00:00:00Z, external: true}\n", i)
	}
	c := newCluster(t, planText(1, channels))
	c.commit(&state.Change{Topology: &state.Topology{Document: c.plan().Topology().Document}})
	c.admin().refused(409, "upgraded", "PATCH /v1/channels/c0", change)
	c.upgradeAllBut("a-encoder-0")
	for i := range fit {
		c.admin().expect(200, fmt.Sprint("PATCH /v1/channels/c", i), change)
	}
	last := fmt.Sprint("PATCH /v1/channels/c", fit)
	c.admin().refused(422, "24 MiB together", last, change)
	c.admin().expect(200, "PATCH /v1/channels/c0", `{"slate_picture": null}`)
	c.admin().expect(200, last, change)
}

func pictureOf(filling string) string {
	return `"` + config.PictureText(slate.NewPicture([]slate.Rendition{{Frames: []string{strings.Repeat(filling, 50_000)}}})) + `"`
}

func TestTheLogKeepsAPictureOnlyInItsChannelsRecord(t *testing.T) {
	c, picture := newCluster(t, planText(1, "")), pictureOf("x")
	kept := func() (bytes int) {
		for _, e := range c.plan().History("", "", 0) {
			bytes += len(e.Change)
		}
		for i := range 3 {
			if receipt := c.plan().Receipt(fmt.Sprint("root ", i)); receipt != nil {
				bytes += len(receipt.Answer)
			}
		}
		return bytes + c.plan().ChannelBytes()
	}
	book := func() answer {
		return c.admin().call("PUT /v1/channels/match", `{"ladder": "hd", "start": `+c.in(time.Hour)+`, "slate_picture": `+picture+`}`, "Idempotency-Key", "0")
	}
	first := book()
	c.admin().expect(200, "PATCH /v1/channels/match", `{"priority": 2}`, "Idempotency-Key", "1")
	if again := book(); first.Code != 201 || again.Body.String() != first.Body.String() {
		t.Errorf("the booking got %d, and its repeat %d %.200s", first.Code, again.Code, again.Body)
	}
	if size := kept(); size > len(picture)*3/2 {
		t.Errorf("the log keeps %d bytes for a picture of %d", size, len(picture))
	}
	c.admin().expect(200, "DELETE /v1/channels/match", "", "Idempotency-Key", "2")
	if size := kept(); size > len(picture)/2 {
		t.Errorf("it keeps %d bytes once the booking is cancelled", size)
	}
}

func TestAnExportWithAPictureThatHasChangedSinceIsStillMerged(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.book("match", `"priority": 7, "slate_picture": `+pictureOf("x"))
	export := c.admin().exportText("")
	c.admin().expect(200, "PATCH /v1/channels/match", `{"slate_picture": `+pictureOf("y")+`}`)
	c.admin().expect(200, "POST /v1/apply", c.application(strings.Replace(export, "priority: 7", "priority: 8", 1), ""))
	c.expectKeys("match", `{"priority": 8, "slate_picture": `+pictureOf("y")+`}`)
}

func TestARepeatOfACallWhoseAnswerIsForgottenChangesNothing(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	fire := func(status int) {
		c.admin().expect(status, "POST /v1/channels/news/cues", `{"in": "10m", "duration": "30s"}`, "Idempotency-Key", "old")
		c.wait(time.Minute)
	}
	fire(201)
	c.commit(&state.Change{Receipt: &state.Receipt{Key: "large", Answer: document.Of(strings.Repeat("x", state.MaxAnswerBytes))}})
	fire(409)
	if cues := c.plan().Channel("news").Cues; len(cues) != 1 {
		t.Errorf("the breaks are %v", cues)
	}
}
