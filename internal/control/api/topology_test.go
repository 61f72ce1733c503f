package api

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
)

const secondGroup = `{
	"a-2": {"role": "store", "site": "a", "group": "two", "address": "a2:1"}, "b-2": {"role": "store", "site": "b", "group": "two", "address": "b2:1"},
	"c-2": {"role": "store", "site": "c", "group": "two", "address": "c2:1"},
	"n-2": {"role": "packager", "region": "north", "group": "two", "address": "n2:1", "viewers": ":80"},
	"s-2": {"role": "packager", "region": "south", "group": "two", "address": "s2:1", "viewers": ":80"}}`

const withoutSecondGroup = `{"a-2": null, "b-2": null, "c-2": null, "n-2": null, "s-2": null}`

func TestAStoreStaysUntilItsSlotsAreArchived(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	admin := c.admin()
	admin.refused(422, "slots that have begun", "PUT /v1/nodes/a-new", `{"role": "store", "site": "a", "address": "new:1"}`)
	admin.expect(200, "PATCH /v1/nodes", `{"a-new": {"role": "store", "site": "a", "address": "new:1", "from": `+c.in(time.Minute)+`},
		"a-store-0": {"until": `+c.in(time.Minute)+`}}`)
	removal := `{"a-store-0": null, "a-new": {"from": null}}`
	admin.refused(422, "still holds slots", "PATCH /v1/nodes", removal)
	c.wait(time.Hour)
	admin.refused(422, "too few archives", "PATCH /v1/nodes", removal)
	c.recordedToNow()
	admin.expect(200, "PATCH /v1/nodes", removal)
	if got := c.plan().Members()[0]; got != (state.Member{Name: "a-new", Site: "a", Address: "new:1"}) {
		t.Errorf("the site's member is %+v", got)
	}
}

func TestAGroupCannotGoWhileAChannelIsCreatedInIt(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.admin().expect(200, "PATCH /v1/nodes", secondGroup)
	c.beforeCommit = func() { c.operator().elsewhere().expect(201, "PUT /v1/channels/final", `{"ladder": "hd"}`) }
	c.admin().expect(422, "PATCH /v1/nodes", withoutSecondGroup)
	c.expectKeys("final", `{"group": "two"}`)
}

func TestAChannelIsNotCreatedInAGroupThatHasJustGone(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.admin().expect(200, "PATCH /v1/nodes", secondGroup)
	c.beforeCommit = func() { c.admin().elsewhere().expect(200, "PATCH /v1/nodes", withoutSecondGroup) }
	c.operator().expect(201, "PUT /v1/channels/final", `{"ladder": "hd"}`)
	c.expectKeys("final", `{"group": "default"}`)
}

func TestAChangeOfNodesGetsItsTurnAmongOthers(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	// Another member changes a channel before each commit, unless it has been asked to hold back.
	var rival func()
	hours := time.Duration(0)
	rival = func() {
		if hours++; !c.plan().PausedUntil().After(c.time()) {
			c.operator().elsewhere().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(hours*time.Hour)+`}`)
		}
		c.beforeCommit = rival
	}
	c.beforeCommit = rival
	c.admin().expect(201, "PUT /v1/nodes/a-new", `{"role": "store", "site": "a", "address": "new:1", "from": `+c.in(time.Minute)+`}`)
	if c.plan().PausedUntil().After(c.time()) {
		t.Error("the pause outlasts the change")
	}
}

func TestALadderChangesWithTheChannelsThatHaveYetToStart(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	maria := c.operator()
	radio := func(bitrate string) string {
		return `[{"name": "audio", "kind": "audio", "bitrate": "` + bitrate + `"}]`
	}
	first := maria.expect(201, "PUT /v1/ladders/radio", radio("64k"))
	maria.expect(201, "PUT /v1/channels/talk", `{"ladder": "radio", "start": `+c.in(time.Minute)+`, "end": `+c.in(time.Hour)+`}`)
	maria.expect(200, "PUT /v1/ladders/radio", radio("96k"), "If-Match", first.etag())
	maria.refused(412, "has changed", "PUT /v1/ladders/radio", radio("32k"), "If-Match", first.etag())
	if got := c.shareOf("a-store-0").Cluster(&config.Cluster{}).Channel("talk").Tracks[0].Bitrate; got != 96000 {
		t.Errorf("the channel's bitrate is %d", got)
	}
	c.wait(2 * time.Hour)
	c.recordedToNow()
	c.must(maria.ArchiveEnded(t.Context()))
	maria.expect(200, "PUT /v1/ladders/radio", radio("32k"))

	// The export has the archived channel as it was recorded, and applying it changes no node's share.
	exported, err := draft.Export(c.plan().View(), true)
	c.must(err)
	text := string(Exported{File: exported}.Text(nil))
	parsed, err := config.Parse([]byte(text), "/")
	c.must(err)
	if got := parsed.Channel("talk").Tracks[0].Bitrate; got != 96000 {
		t.Errorf("the archived channel is exported with the bitrate %d", got)
	}
	before := c.plan().Revision()
	maria.expect(200, "POST /v1/apply", c.application(text, text))
	if changes := c.plan().Changes("a-store-0", before); len(changes.Items) > 0 {
		t.Errorf("applying the export changed %s", changes.Items[0].Key)
	}
}

func TestAHostKeepsItsOwnWayToANodeUntilThatIsMerelyOld(t *testing.T) {
	text := planText(1, "")
	c := newCluster(t, text)
	host, err := config.Parse([]byte(text), "/srv")
	c.must(err)
	host.Sites[1].Stores[0].Address = "tunnel:1"
	c.admin().expect(200, "PATCH /v1/nodes/a-store-0", `{"address": "moved:1"}`)
	got := c.shareOf("a-store-0").Cluster(host)
	if s := got.Store("a-store-0"); s.Address != "moved:1" || s.Listen != "moved:1" || s.Data != "/srv/d" || got.Store("b-store-0").Address != "tunnel:1" {
		t.Errorf("the host has %+v, and reaches b at %s", s, got.Store("b-store-0").Address)
	}
}

func TestMembersCanBeStoresThatCarryNoChannels(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.admin().expect(201, "PUT /v1/nodes/b-control", `{"role": "store", "site": "b", "group": "control", "member": true, "address": "control:1"}`)
	if got := fmt.Sprint(c.plan().Members()); got != "[{a-store-0 a a0:1} {b-control b control:1} {c-store-0 c c0:1}]" {
		t.Errorf("the members are %s", got)
	}
	c.admin().refused(422, "b has one member", "PATCH /v1/nodes/b-store-0", `{"member": true}`)
	c.admin().refused(422, "there is no group control", "PUT /v1/channels/final", `{"ladder": "hd", "group": "control"}`)
	c.admin().expect(201, "PUT /v1/channels/final", `{"ladder": "hd"}`)
	if channels := c.shareOf("b-control").Channels; len(channels) > 0 {
		t.Errorf("the member carries %d channels", len(channels))
	}
}

func TestAChangeOfNodesSendsAChannelToNoNodeThatHasIt(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	before := c.plan().Revision()
	c.admin().expect(200, "PATCH /v1/nodes", secondGroup)
	c.operator().expect(200, "PATCH /v1/sites/a", `{"drain_from": `+c.in(time.Minute)+`}`)
	if got := c.plan().Changes("a-store-0", before); got.Whole || len(got.Items) != 1 {
		t.Errorf("a store is sent %d items", len(got.Items))
	}
}

func TestAChangeOfEncodersIsHeldToTheChannelsThatTheyCut(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.operator().expect(201, "PUT /v1/channels/first", `{"ladder": "hd", "group": "default", "feed": {"input": "udp://:5000"}}`)
	c.operator().expect(201, "PUT /v1/channels/second", `{"ladder": "hd", "group": "g1", "feed": {"input": "udp://:5000"}}`)
	c.admin().refused(409, "has the input", "PATCH /v1/nodes/a-encoder-1", `{"address": "a0:3"}`)
	c.admin().refused(409, "has the input", "DELETE /v1/nodes/a-encoder-1", "")
}
