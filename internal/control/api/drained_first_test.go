package api

import (
	"encoding/json"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/holdings"
)

// A site's drained store comes after its heir in the plan, and either could go.
func TestLoadFreesADrainedStoreBeforeAnHeirThatComesFirst(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.admin().expect(201, "PUT /v1/channels/final", `{"ladder": "hd", "group": "g1", "end": `+c.in(time.Minute)+`}`)
	c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Minute)+`}`)
	slot, kept := c.nextSlot(30*time.Second), map[string]holdings.Slots{}
	c.wait(time.Hour)
	var heirs []draft.Reassignment
	for site, name := range []string{"a", "b", "c"} {
		kept[name+"-store-0"], kept[name+"-store-1"] = slot, slot
		heirs = append(heirs, draft.Reassignment{Channel: "final", Site: outcome.Site(site), Store: name + "-store-0", Ended: true})
	}
	c.storesKeep("final", kept)
	_, err := c.members[0].ReassignEnded(t.Context(), heirs, func(string) bool { return true })
	c.must(err)
	c.admin().expect(200, "PATCH /v1/nodes/c-store-1", `{"drain": true}`)
	var answer Load
	c.must(json.Unmarshal(c.reader().expect(200, "GET /v1/load", "").Body.Bytes(), &answer))
	for _, n := range answer.Nodes {
		if n.Name == "c-store-1" && n.Channels > 0 {
			t.Errorf("the drained store shows %d channels", n.Channels)
		}
	}
}
