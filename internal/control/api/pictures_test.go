package api

import (
	"fmt"
	"strings"
	"testing"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/media/slate"
	"lockstep/internal/plan/config"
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
