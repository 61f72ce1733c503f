package api

import (
	"testing"

	"lockstep/internal/control/state"
)

func TestAFeedGetsNoColourOrDelayUntilTheGateOpens(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.commit(&state.Change{Topology: &state.Topology{Document: c.plan().Topology().Document}})
	const booking = `{"ladder": "hd", "feed": {"input": "udp://:5000", "colour": "hlg"}}`
	c.admin().refused(409, "upgraded", "PUT /v1/channels/final", booking)
	c.admin().refused(409, "upgraded", "PUT /v1/channels/final", `{"ladder": "hd", "feed": {"input": "udp://:5000", "delay": {"a": "2s"}}}`)
	c.upgradeAllBut("a-encoder-0")
	c.admin().expect(201, "PUT /v1/channels/final", booking)
}

func TestNothingIsPushedOrConcealedUntilTheGateOpens(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.commit(&state.Change{Topology: &state.Topology{Document: c.plan().Topology().Document}})
	const gateway = `{"push": "a.example.net:1935"}`
	c.admin().refused(409, "upgraded", "PATCH /v1/nodes/a-encoder-0", gateway)
	c.admin().refused(409, "upgraded", "PUT /v1/channels/final", pushed)
	c.admin().refused(409, "upgraded", "PUT /v1/channels/final", `{"ladder": "hd", "feed": {"input": "udp://:5000", "conceal": false}}`)
	c.upgradeAllBut("a-encoder-0")
	c.admin().expect(200, "PATCH /v1/nodes/a-encoder-0", gateway)
	c.admin().expect(201, "PUT /v1/channels/final", pushed)
}

func TestSubtitlesGetNoWaitUntilTheGateOpens(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.commit(&state.Change{Topology: &state.Topology{Document: c.plan().Topology().Document}})
	const ladder = `[{"name": "audio", "kind": "audio", "bitrate": "96k"}, {"name": "en", "kind": "text", "codec": "wvtt", "language": "en", "wait": "300ms"}]`
	c.admin().refused(409, "upgraded", "PUT /v1/ladders/talk", ladder)
	c.upgradeAllBut("a-encoder-0")
	c.admin().expect(201, "PUT /v1/ladders/talk", ladder)
	c.admin().expect(201, "PUT /v1/channels/radio", `{"ladder": "talk"}`)
}
