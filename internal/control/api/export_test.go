package api

import (
	"testing"
	"time"

	"lockstep/internal/control/draft"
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
