package api

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/catalog"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
)

func TestPackagersAreToldOfADeletedChannelsRecording(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.admin().expect(200, "PATCH /v1/channels/news", `{"archive_retention": "2000h", "end": `+c.in(time.Minute)+`}`)
	c.wait(time.Hour)
	c.recordedToNow()
	c.admin().expect(200, "DELETE /v1/channels/news", "")

	listed := c.plan().ArchivedChannels("north-0", catalog.Cursor{})
	if len(listed.Channels) > 0 || len(listed.Expiring) != 1 || len(c.plan().Lookup("news")) > 0 {
		t.Fatalf("it should only expire, and packagers are told %+v", listed)
	}
	var found state.Items
	for _, item := range c.plan().LookupDeleted("news") {
		c.must(found.Put(item))
	}
	nodes, _ := c.plan().Topology().Parsed()
	ch, err := found.Channels[state.ChannelKey("news")].Recorded.Read(nodes)
	c.must(err)
	if ch.End == config.Forever || found.Catalog().Channels["news"].Retention.Planned != 2000*time.Hour {
		t.Errorf("a packager finds %+v and %+v", ch, found.Catalog())
	}
	for _, item := range c.plan().Changes("a-encoder-0", 0).Items {
		if strings.Contains(string(item.Value), `"recorded"`) {
			t.Errorf("an encoder is given its keys: %s", item.Value)
		}
	}
}

func TestADeletedChannelStaysDeletedAndExpiringThroughTheLossOfEveryDisk(t *testing.T) {
	c, _ := withPastMatches(t)
	c.admin().expect(200, "DELETE /v1/channels/friendly", "")
	noShares := c.loseLog(func() { c.admin().expect(200, "DELETE /v1/channels/replay", "") }) // only the archives' image is left
	c.recoverFrom(noShares)

	c.admin().expect(404, "GET /v1/channels/friendly", "")
	c.admin().refused(422, "choose a new name", "PUT /v1/channels/friendly", `{"ladder": "hd"}`)
	if expiring := c.plan().ArchivedChannels("north-0", catalog.Cursor{}).Expiring; len(expiring) != 1 {
		t.Errorf("packagers are to let %+v expire", expiring)
	}
}
