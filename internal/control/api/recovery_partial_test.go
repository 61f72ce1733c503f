package api

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/follower"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

func (c *cluster) copyOf(node string) follower.Copy {
	share := c.plan().Changes(node, 0)
	if !strings.Contains(node, "encoder") { // the others also tell by what they lack
		share.Items = slices.DeleteFunc(share.Items, state.IsOnlyForRecovery)
	}
	return follower.Copy{Position: chain.Position{Revision: share.Revision}, Items: share.Items}
}

func (c *cluster) book(name, keys string) {
	c.admin().expect(201, "PUT /v1/channels/"+name, `{"ladder": "hd", "start": `+c.in(time.Hour)+`, `+keys+`}`)
}

func TestARecoveryTakesWhatOnlyEncodersHave(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.book("cancelled", `"group": "default"`)
	c.book("outside", `"group": "default", "external": true`)
	c.book("elsewhere", `"group": "g1"`)
	encoders := map[string]follower.Copy{}
	c.loseLog(func() {
		c.book("brief", `"group": "default"`)
		encoders["b-encoder-0"] = c.copyOf("b-encoder-0") // it hears no more
		c.book("added", `"group": "default"`)
		c.admin().expect(200, "DELETE /v1/channels/brief", "")
		c.admin().expect(200, "DELETE /v1/channels/cancelled", "")
		c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(2*time.Hour)+`, "holds": [{"from": `+c.in(0)+`}]}`)
		c.admin().expect(201, "PUT /v1/revocations/maria", "")
		encoders["a-encoder-0"] = c.copyOf("a-encoder-0")
	})
	c.recoverFrom(draft.Shares{Partial: encoders})

	for name, status := range map[string]int{"added": 200, "outside": 200, "elsewhere": 200, "cancelled": 404, "brief": 404} {
		c.admin().expect(status, "GET /v1/channels/"+name, "")
	}
	c.expectKeys("news", `{"end": `+c.in(2*time.Hour)+`}`)
	share := c.shareOf("north-0")
	if len(share.Revoked) != 1 || len(share.Catalog().Channels["news"].Holds) != 1 {
		t.Error("the revocation or the hold is lost")
	}
}

func TestAnEncoderThatIsBehindUndoesNothingInARecovery(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	var encoder, packager follower.Copy
	c.loseLog(func() {
		c.book("brief", `"group": "default"`)
		encoder = c.copyOf("a-encoder-0")
		c.admin().expect(200, "DELETE /v1/channels/brief", "")
		c.book("added", `"group": "default"`)
		packager = c.copyOf("north-0")
	})
	c.recoverFrom(draft.Shares{
		Items: packager.Items, Revisions: map[string]uint64{"north-0": packager.Position.Revision},
		Partial: map[string]follower.Copy{"a-encoder-0": encoder},
	})
	c.admin().expect(404, "GET /v1/channels/brief", "")
	c.admin().expect(200, "GET /v1/channels/added", "")
}

func TestABorrowedShareEndsAChannelThatHasStartedAndAnEncodersDoesNot(t *testing.T) {
	for node, want := range map[string]state.Stage{"north-0": state.Archived, "a-encoder-0": state.Active} {
		c := newCluster(t, planText(1, ""))
		c.admin().expect(201, "PUT /v1/channels/final", `{"ladder": "hd"}`)
		var share follower.Copy
		c.loseLog(func() {
			c.admin().expect(200, "PATCH /v1/channels/final", `{"end": `+c.in(time.Minute)+`}`)
			c.archiveAfter(time.Hour)
			share = c.copyOf(node)
		})
		borrowed := follower.Copy{Items: share.Items, Lent: map[string]chain.Position{"default": share.Position}}
		c.recoverFrom(draft.Shares{Partial: map[string]follower.Copy{node: borrowed}})
		got := c.plan().Channel("final").Stage
		if got != want || c.plan().Channel("news").Stage != state.Active {
			t.Errorf("by the share of %s, final is %s and news is %s", node, got, c.plan().Channel("news").Stage)
		}
	}
}

func TestARecoveryTakesAWebhookWhoseSecretNobodyHas(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	var encoder follower.Copy
	c.loseLog(func() {
		c.admin().expect(200, "PATCH /v1/settings", `{"webhooks": {"scheduler": {"url": "https://example.com/?token=t", "secret": "whsec_`+strings.Repeat("A", 32)+`"}}}`)
		encoder = c.copyOf("a-encoder-0")
	})
	for i, item := range encoder.Items {
		encoder.Items[i].Value = []byte(document.Of(document.WithText(document.Document(item.Value).Value(), config.WithoutSecrets)))
	}
	shares := draft.Shares{Partial: map[string]follower.Copy{"a-encoder-0": encoder}}
	doubtful := shares.JoinSecrets(c.plan(), nil)
	c.recoverFrom(shares)
	nodes, err := c.plan().Topology().Parsed()
	c.must(err)
	if nodes.Nodes().Webhooks["scheduler"].Key() == nil || !slices.Contains(doubtful, state.TopologyKey) {
		t.Errorf("the webhooks are %v, and the operator is told of %v", nodes.Nodes().Webhooks, doubtful)
	}
}
