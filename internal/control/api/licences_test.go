package api

import (
	"strings"
	"testing"
)

func TestRotatingBuiltInKeysNeedARegionsURL(t *testing.T) {
	const booking, advice = `{"ladder": "hd", "protect": {"keys": "built-in", "rotate": "1m"}}`, "give a region the `url`"
	without := planText(1, "")
	with := strings.Replace(without, "name: south,", "name: south, url: 'https://south.example',", 1)
	c := newCluster(t, without)
	c.operator().refused(422, advice, "PUT /v1/channels/match", booking)
	c.admin().refused(422, advice, "POST /v1/apply", c.application(without+"  - {name: match, ladder: hd, start: 2031-01-01T00:00:00Z, protect: {keys: built-in, rotate: 1m}}\n", ""))
	c.admin().expect(200, "POST /v1/apply", c.application(with, without))
	c.operator().expect(201, "PUT /v1/channels/match", booking)
	c.admin().refused(422, advice, "POST /v1/apply", c.application(without, with))
}
