package api

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
)

func TestAnExportAppliesWithNoBaseThoughAnArchivedChannelsLadderHasChangedOrGone(t *testing.T) {
	for request, body := range map[string]string{"DELETE": "", "PUT": `[{"name": "audio", "kind": "audio", "bitrate": "32k"}]`} {
		t.Run(request, func(t *testing.T) {
			c := newCluster(t, planText(1, ""))
			maria := c.operator()
			maria.expect(201, "PUT /v1/ladders/radio", `[{"name": "audio", "kind": "audio", "bitrate": "64k"}]`)
			maria.expect(201, "PUT /v1/channels/talk", `{"ladder": "radio", "start": `+c.in(time.Minute)+`, "end": `+c.in(time.Hour)+`}`)
			c.wait(2 * time.Hour)
			c.recordedToNow()
			c.must(maria.ArchiveEnded(t.Context()))
			maria.expect(200, request+" /v1/ladders/radio", body)

			exported, err := draft.Export(c.plan().View(), true)
			c.must(err)
			for range 2 {
				maria.expect(200, "POST /v1/apply", c.application(string(Exported{File: exported}.Text(nil)), ""))
				c.expectKeys("talk", `{"ladder": "radio"}`)
			}
		})
	}
}

func TestAGroupLeavesTheFileThoughAnArchivedChannelWasMadeThere(t *testing.T) {
	const match = "  - {name: match, ladder: hd, start: 2030-01-01T00:00:00Z, end: 2030-01-02T00:00:00Z, group: %s}\n"
	c := newCluster(t, planText(2, fmt.Sprintf(match, "g1")))
	c.wait(72 * time.Hour)
	c.recordedToNow()
	c.must(c.members[0].ArchiveEnded(t.Context()))
	if stage := c.plan().Channel("match").Stage; stage != state.Archived {
		t.Fatalf("it is %s", stage)
	}
	text := planText(2, fmt.Sprintf(match, "g1"))
	for _, site := range []string{"a", "b", "c"} {
		text = regexp.MustCompile(`, \{name: `+site+`-encoder-1,.*?\}`).ReplaceAllString(text, "")
		c.admin().expect(200, "POST /v1/apply", c.application(text, ""))
		c.wait(time.Hour)
	}
	c.admin().expect(200, "POST /v1/apply", c.application(planText(1, fmt.Sprintf(match, "default")), ""))
	if record := c.plan().Channel("match"); record.Stage != state.Archived {
		t.Errorf("it is %s", record.Stage)
	}
}
