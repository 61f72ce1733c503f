package api

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/plan/config"
)

// outlive has every other node report until these count as dead.
func (c *cluster) outlive(dead ...string) {
	for range 2 * (load.FailedAfter/load.ReportEvery + 1) {
		c.wait(load.ReportEvery / 2)
		for _, m := range c.members {
			m.catchUp()
			m.Loads.Look(c.time(), func(r *load.Room) {
				r.Tick(c.time())
				for _, node := range r.Nodes.Nodes() {
					if !slices.Contains(dead, node.Name) {
						r.Hear(node.Name, load.Report{Cores: 4})
					}
				}
			})
		}
	}
}

func TestAMatchIsNotBookedOnStoresThatAreDeadOrDrained(t *testing.T) {
	drained := strings.NewReplacer("name: a-store-1,", "name: a-store-1, drain: true,", "name: b-store-1,", "name: b-store-1, drain: true,")
	for _, isDrained := range []bool{false, true} {
		text, dead := planText(2, ""), []string{"a-store-1", "b-store-1"}
		if isDrained {
			text, dead = drained.Replace(text), nil
		}
		c := newCluster(t, text)
		c.outlive(dead...)
		start := c.in(time.Hour)
		for range 2 { // it can be booked again as it was
			c.operator().create("match", `, "group": "g1", "start": `+start)
			got, want := c.plan().Channel("match").FirstVoters, config.VoterSet{"a-store-0", "b-store-0", "c-store-1"}
			if got != want {
				t.Errorf("drained: %t; its first voters are %v, want %v", isDrained, got, want)
			}
			c.admin().expect(200, "DELETE /v1/channels/match", "")
		}
	}
}

func TestAMatchThatWouldHaveTwoDeadStoresIsRefused(t *testing.T) {
	c := newCluster(t, "manual_placement: true\n"+planText(2, ""))
	c.outlive("a-store-1")
	c.operator().create("early", `, "group": "g1"`)
	c.outlive("a-store-1", "b-store-1")
	c.operator().refused(409, "[a-store-1 b-store-1] are down", "PUT /v1/channels/match", `{"ladder": "hd", "group": "g1"}`)
}

func TestNewStoresThatVoteOnABookingAreCalledOffOneSiteAtATime(t *testing.T) {
	c := newCluster(t, planText(1, "  - {name: match, ladder: hd, start: 2031-01-01T00:00:00Z}\n"))
	replacing := func(sites ...string) string {
		text := planText(1, "  - {name: match, ladder: hd, start: 2031-01-01T00:00:00Z}\n")
		for i, site := range sites {
			at, old := c.in(time.Duration(i+1)*time.Hour), "address: '"+site+"0:1', data: d"
			text = strings.Replace(text, old, old+", until: "+at+"}, {name: "+site+"-new, address: '"+site+"9:1', data: d, from: "+at, 1)
		}
		return c.application(text, "")
	}
	c.admin().expect(200, "POST /v1/apply", replacing("a", "b"))
	c.admin().refused(422, "change one site at a time", "POST /v1/apply", replacing())
	c.admin().expect(200, "POST /v1/apply", replacing("a"))
	c.admin().expect(200, "POST /v1/apply", replacing())
}

func TestAMatchKeepsOffASlowHostUnlessNoOtherAdmitsIt(t *testing.T) {
	for busy, want := range map[float64]string{0: "a-store-0", 2.5: "a-store-1"} {
		c := newCluster(t, planText(2, ""))
		c.outlive()
		for _, m := range c.members {
			m.Loads.Look(c.time(), func(r *load.Room) {
				r.Shun("a-store-1", true)
				for range 5 * load.Smoothing {
					r.Hear("a-store-0", load.Report{Cores: 4, Busy: busy})
				}
			})
		}
		c.operator().create("match", `, "group": "g1", "start": `+c.in(time.Minute))
		if got := c.plan().Channel("match").FirstVoters; got != (config.VoterSet{want, "b-store-1", "c-store-1"}) {
			t.Errorf("with %v cores of the other in use, its first voters are %v", busy, got)
		}
	}
}
