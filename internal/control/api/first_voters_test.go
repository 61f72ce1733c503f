package api

import (
	"bytes"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestFirstVotersAreNamedAnewOnlyWithANewFingerprint(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	maria, start := c.operator(), `"start": `+c.in(time.Hour)
	var last config.Creation
	expect := func(anew bool, status int, call, body string) {
		t.Helper()
		maria.expect(status, call+" /v1/channels/final", body)
		now := c.shareOf("a-store-0").Cluster(new(config.Cluster)).Channel("final").Creation
		if (now.Edition > last.Edition) != anew || now.Voters != (config.VoterSet{"a-store-0", "b-store-0", "c-store-0"}) {
			t.Errorf("%s %s took it from %+v to %+v", call, body, last, now)
		}
		last = now
	}
	expect(true, 201, "PUT", `{"ladder": "hd", "group": "default", `+start+`}`)
	expect(false, 200, "PATCH", `{"end": `+c.in(3*time.Hour)+`}`)
	expect(true, 200, "PATCH", `{"start": `+c.in(2*time.Hour)+`}`)
	expect(true, 200, "PATCH", `{`+start+`}`)
	maria.expect(200, "DELETE /v1/channels/final", "")
	maria.refused(422, "its stores have changed", "PUT /v1/channels/final", `{"ladder": "hd", "group": "g1", `+start+`}`)
	expect(true, 201, "PUT", `{"ladder": "hd", "group": "default", `+start+`}`)
}

func TestADeletedNameStaysTakenAtAMemberThatIsRefilled(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.operator().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Minute)+`}`)
	c.wait(time.Hour)
	c.recordedToNow()
	c.must(c.members[0].ArchiveEnded(t.Context()))
	c.admin().expect(200, "DELETE /v1/channels/news", "")
	c.must(c.members[1].state.Restore(bytes.NewReader(c.snapshot(c.members[0]))))
	c.operator().elsewhere().refused(422, "choose a new name", "PUT /v1/channels/news", `{"ladder": "hd"}`)
}
