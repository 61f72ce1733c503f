package api

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

const pushed = `{"ladder": "hd", "feed": {"input": "push"}}`

// withGateways has every encoder take pushes.
func withGateways(plan string) string {
	return regexp.MustCompile(`address: '(\w+):2'`).ReplaceAllString(plan, "$0, push: '$1.example.net:1935'")
}

func (c *cluster) pushOf(channel string) (p Push) {
	c.Helper()
	c.must(json.Unmarshal(c.operator().expect(200, "GET /v1/channels/"+channel+"/push", "").Body.Bytes(), &p))
	return p
}

func TestABookingGetsAKeyThatLastsUntilItIsRotated(t *testing.T) {
	c := newCluster(t, withGateways(planText(1, "")))
	maria := c.operator()
	maria.expect(201, "PUT /v1/channels/final", pushed)
	first := c.pushOf("final")
	for i, site := range []string{"a", "b", "c"} {
		if first.RTMP[i] != fmt.Sprintf("rtmp://%s0.example.net:1935/live/%s", site, first.Key) || first.SRT[i] != fmt.Sprintf("srt://%s0.example.net:1935?streamid=%s", site, first.Key) {
			t.Errorf("site %s has %s and %s", site, first.RTMP[i], first.SRT[i])
		}
	}
	maria.expect(200, "PUT /v1/channels/final", pushed)
	c.wait(time.Minute)
	maria.expect(200, "PATCH /v1/channels/final", `{"feed": {"backup": "push"}}`)
	if both := c.pushOf("final"); both.Key != first.Key || both.Backup.Key == first.Key || len(both.Backup.SRT) != 3 {
		t.Errorf("with a backup it has %+v and %+v", both, both.Backup)
	}
	maria.expect(200, "POST /v1/channels/final/push/rotate", "")
	told := c.shareOf("b-encoder-0").Cluster(&config.Cluster{}).Channel("final").Feed
	if key := c.pushOf("final").Key; key == first.Key || told.Key != key || !told.Conceal {
		t.Errorf("after %s the key is %s, and an encoder is told %+v", first.Key, key, told)
	}
	maria.expect(200, "PATCH /v1/channels/final", `{"feed": {"input": "udp://:5000", "backup": null}}`)
	maria.refused(404, "takes no push", "GET /v1/channels/final/push", "")
}

func TestAReaderSeesNoStreamKey(t *testing.T) {
	c := newCluster(t, withGateways(planText(1, "")))
	c.operator().expect(201, "PUT /v1/channels/final", pushed)
	keys := []string{c.pushOf("final").Key}
	c.operator().expect(200, "POST /v1/channels/final/push/rotate", "")
	keys = append(keys, c.pushOf("final").Key)
	for _, path := range []string{"channels", "channels/final", "channels/final/push", "export", "history"} {
		if said := c.reader().call("GET /v1/"+path, "").Body.String(); slices.ContainsFunc(keys, func(key string) bool { return strings.Contains(said, key) }) {
			t.Errorf("%s shows a reader %s", path, said)
		}
	}
	for _, url := range slices.Concat(c.pushOf("final").RTMP, c.pushOf("final").SRT) { // the console hides them from everyone
		if strings.Contains(config.WithoutSecrets(url), keys[1]) {
			t.Errorf("%s keeps its key", url)
		}
	}
	// What a reader was shown can be written back, and never becomes a key.
	shown := c.reader().expect(200, "GET /v1/channels/final", "")
	c.operator().expect(200, "PUT /v1/channels/final", shown.Body.String(), "If-Match", shown.etag())
	if key := c.pushOf("final").Key; key != keys[1] {
		t.Errorf("the key has become %s", key)
	}
	c.operator().refused(422, "what a reader sees", "PUT /v1/channels/copy", `{"ladder": "hd", "feed": {"input": "push", "key": "streamkey-hidden-from-readers"}}`)
}

func TestAFileThatNamesNoKeyLeavesTheChannelsAlone(t *testing.T) {
	const channel = "  - {name: final, ladder: hd, start: 2031-01-01T00:00:00Z, feed: {input: push}%s}\n"
	c := newCluster(t, withGateways(planText(1, fmt.Sprintf(channel, ""))))
	key := c.pushOf("final").Key
	applied := c.admin().expect(200, "POST /v1/apply", c.application(withGateways(planText(1, fmt.Sprintf(channel, ", priority: 1"))), ""))
	if now := c.pushOf("final").Key; key == "" || now != key || strings.Contains(applied.Body.String(), "drift") {
		t.Errorf("the key was %q and is %q, after %s", key, now, applied.Body)
	}
}

func TestAPushThatCouldNotWorkIsRefused(t *testing.T) {
	newCluster(t, planText(1, "")).operator().refused(422, "no encoder takes pushes", "PUT /v1/channels/final", pushed)
	maria := newCluster(t, withGateways(planText(1, ""))).operator()
	for feed, cause := range map[string]string{
		`"input": "push", "key": "password"`:                          "16 to 64 letters",
		`"input": "push", "program": 2`:                               "is not for a push",
		`"input": "udp://:5000", "key": "streamkey-0123456789abcdef"`: "is only for an input",
	} {
		maria.refused(422, cause, "PUT /v1/channels/final", `{"ladder": "hd", "feed": {`+feed+`}}`)
	}
}

func TestAFileLeavesAStreamKeyToTheClusterUnlessItEditsThat(t *testing.T) {
	const named, edited = ", key: streamkey-0123456789abcdef", "streamkey-fedcba9876543210"
	file := func(feed string) string {
		return withGateways(planText(1, "  - {name: final, ladder: hd, start: 2031-01-01T00:00:00Z, feed: {input: push"+feed+"}}\n"))
	}
	for _, key := range []string{"", named} {
		for _, base := range []string{"", file(key)} {
			c := newCluster(t, file(key))
			c.operator().expect(200, "POST /v1/channels/final/push/rotate", "")
			rotated := c.pushOf("final").Key
			c.admin().expect(200, "POST /v1/apply", forced(c.application(file(key), base)))
			c.admin().expect(200, "POST /v1/apply", c.application(file(key+", backup: push"), base))
			if now := c.pushOf("final"); now.Key != rotated || now.Backup.Key == "" {
				t.Errorf("the key was rotated to %s, and the channel now has %+v", rotated, now)
			}
			c.admin().expect(200, "POST /v1/apply", forced(c.application(file(", key: "+edited), base)))
			if now := c.pushOf("final").Key; now != edited {
				t.Errorf("an edit of the key has left %s", now)
			}
		}
	}
}
