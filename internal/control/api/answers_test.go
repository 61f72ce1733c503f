package api

import (
	"strings"
	"testing"
)

func TestTimesComeBackInRFC3339(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	const booking = `{"ladder": "hd", "start": "2090-06-01T18:00:00+0100", "blackouts": [{"from": "2090-06-01 19:00:00Z"}]}`
	c.operator().expect(201, "PUT /v1/channels/final", booking)
	c.operator().expect(200, "PUT /v1/channels/final", booking)
	for _, call := range []string{"GET /v1/channels/final", "GET /v1/channels"} {
		if got := c.reader().expect(200, call, "").Body.String(); !strings.Contains(got, "T18:00:00+01:00") || !strings.Contains(got, "01T19:00:00Z") {
			t.Errorf("%s gives %s", call, got)
		}
	}
}

func TestNumbersAndFlagsComeBackInTheirOwnTypes(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.operator().expect(201, "PUT /v1/channels/final", `{"ladder": "hd", "priority": "5", "slate": "True"}`)
	got := strings.Join(strings.Fields(c.reader().expect(200, "GET /v1/channels/final", "").Body.String()), "")
	if !strings.Contains(got, `"priority":5`) || !strings.Contains(got, `"slate":true`) {
		t.Errorf("it gives %s", got)
	}
}

func TestARemovedOutputComesBackOnlyAsItWas(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	free := func(settings string) string { return `{"outputs": {"free": ` + settings + `}}` }
	c.admin().expect(200, "PATCH /v1/settings", free(`{"delay": "2s"}`))
	c.admin().expect(200, "PATCH /v1/settings", free("null"))
	c.admin().expect(200, "PATCH /v1/settings", `{"manual_placement": true}`)
	for _, other := range []string{`{"delay": "20s"}`, `{"delay": "2s", "window": "1h"}`, `{"delay": "2s", "filter": "video_height:1"}`} {
		c.admin().elsewhere().refused(422, "only as it was", "PATCH /v1/settings", free(other))
	}
	c.admin().expect(200, "PATCH /v1/settings", free(`{"delay": "2000ms"}`))
}
