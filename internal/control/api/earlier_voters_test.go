package api

import (
	"context"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
)

// cutOff has some stores neither report nor answer. The others have the newest plan, and if tookOver, the voter set that it wants for the match.
func (c *cluster) cutOff(tookOver bool, stores ...string) {
	c.outlive(stores...)
	c.endingsAre(func(store string, says *voterset.Ending) bool {
		if !tookOver {
			says.Voters = [outcome.Sites]uint64{}
		}
		return !slices.Contains(stores, store)
	})
}

// endingsAre has each store answer, if edit returns true, with what that makes of the word of a store which is up to date.
func (c *cluster) endingsAre(edit func(store string, says *voterset.Ending) bool) {
	var mu sync.Mutex
	c.members[0].AskEnds = func(_ context.Context, store string, _ []string) map[string]voterset.Ending {
		mu.Lock()
		defer mu.Unlock()
		says, s := voterset.Ending{Edition: math.MaxUint64}, c.members[0].state
		if record := s.Channel("match"); record.Exists() {
			nodes, _ := s.Topology().Parsed()
			ch, _ := record.Read(nodes)
			for site := range outcome.Site(outcome.Sites) {
				says.Voters[site] = config.NameID(nodes.Nodes().Tenures(site, ch).At(ch.First).Store)
			}
		}
		if !edit(store, &says) {
			return nil
		}
		return map[string]voterset.Ending{"match": says}
	}
}

func TestAMatchDoesNotLeaveTwoStoresThatMayAirIt(t *testing.T) {
	const mayAir = "[a-store-1 b-store-1], which do not answer"
	c := newCluster(t, planText(2, ""))
	start, later := `"start": `+c.in(time.Hour), `"start": `+c.in(time.Hour+time.Minute)
	c.operator().create("match", `, "group": "g1", `+start)
	c.cutOff(false, "a-store-1", "b-store-1")

	c.operator().refused(409, mayAir, "PATCH /v1/channels/match", `{`+later+`}`)
	c.operator().refused(409, mayAir, "PATCH /v1/channels/match", `{"segment": 4}`)
	c.operator().expect(200, "DELETE /v1/channels/match", "")
	for _, keys := range []string{`"group": "g1", ` + start, `"group": "g1", ` + later, `"group": "default", ` + later} {
		c.operator().refused(409, mayAir, "PUT /v1/channels/match", `{"ladder": "hd", `+keys+`}`)
	}
	c.operator().create("other", `, "group": "g1", `+start)

	c.cutOff(false, "a-store-1")
	c.operator().create("match", `, "group": "g1", `+start)
	if got := c.plan().Channel("match").FirstVoters; got != (config.VoterSet{"a-store-0", "b-store-1", "c-store-1"}) {
		t.Errorf("its first voters are %v", got)
	}
}

func TestAMatchLeavesTwoStoresThatAnOperatorCallsDead(t *testing.T) {
	for _, released := range [][]string{{"a-store-1"}, {"a-store-1", "b-store-1"}} {
		c := newCluster(t, planText(2, ""))
		keys := `, "group": "g1", "start": ` + c.in(time.Hour)
		c.operator().create("match", keys)
		c.cutOff(false, "a-store-1", "b-store-1")
		c.operator().expect(200, "DELETE /v1/channels/match", "")
		for _, store := range released {
			c.admin().expect(200, "POST /v1/nodes/"+store+"/release", "")
		}
		c.operator().create("match", keys)
		if _, ch := c.planned("match"); ch.Rebooked != 1 || ch.Creation.Voters != (config.VoterSet{"a-store-0", "b-store-0", "c-store-1"}) {
			t.Errorf("it is rebooked %d times, on %v", ch.Rebooked, ch.Creation.Voters)
		}
	}
}

func TestStoresThatHaveTakenABookingOverSpeakForItsFirst(t *testing.T) {
	for _, tookOver := range []bool{true, false} {
		c := newCluster(t, planText(2, ""))
		c.operator().create("match", `, "group": "g1", "start": `+c.in(time.Hour))
		c.reassign(draft.Reassignment{Channel: "match", Store: "a-store-0"})
		c.wait(time.Minute)
		c.reassign(draft.Reassignment{Channel: "match", Site: 1, Store: "b-store-0"})
		c.cutOff(tookOver, "a-store-1", "b-store-1")
		c.operator().expect(map[bool]int{true: 200, false: 409}[tookOver], "PATCH /v1/channels/match", `{"start": `+c.in(2*time.Hour)+`}`)
	}
}

// The stores answer, and are cut off before they hear of the deletion.
func TestAMatchGoesToOtherStoresOnlyOnceItsOwnHaveGivenItUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, planText(2, ""))
	c.operator().create("match", `, "group": "g1", "start": `+c.in(time.Hour))
	_, booked := c.planned("match")
	c.operator().expect(200, "DELETE /v1/channels/match", "")
	keys := `, "group": "default", "start": ` + c.in(time.Hour+time.Minute)
	for _, keeps := range []voterset.Ending{{Edition: booked.Creation.Edition}, {Edition: math.MaxUint64, Aired: booked.Fingerprint()}} {
		c.endingsAre(func(store string, says *voterset.Ending) bool {
			if store != "c-store-1" {
				*says = keeps
			}
			return true
		})
		c.operator().refused(409, "[a-store-1 b-store-1], which have not given it up", "PUT /v1/channels/match", `{"ladder": "hd"`+keys+`}`)
	}
	asked := 0
	c.endingsAre(func(store string, says *voterset.Ending) bool {
		if asked++; asked <= 9 || store == "a-store-1" { // the call waits for those that hear a moment later
			says.Edition = booked.Creation.Edition
		}
		return true
	})
	c.operator().create("match", keys)
}

// Two stores missed both the change and the deletion, and are back before the leader has seen what they aired.
func TestAMatchStaysWithStoresThatHaveAiredAnyOfItsEarlierBookings(t *testing.T) {
	t.Parallel()
	c := newCluster(t, planText(2, ""))
	c.operator().create("match", `, "group": "g1", "start": `+c.in(time.Minute))
	_, first := c.planned("match")
	c.operator().expect(200, "PATCH /v1/channels/match", `{"start": `+c.in(time.Hour)+`}`)
	c.operator().expect(200, "DELETE /v1/channels/match", "")
	c.wait(2 * time.Minute)
	c.endingsAre(func(store string, says *voterset.Ending) bool {
		if store != "c-store-1" {
			says.Aired = first.Fingerprint()
		}
		return true
	})
	c.operator().refused(409, "[a-store-1 b-store-1], which have not given it up", "PUT /v1/channels/match", `{"ladder": "hd", "group": "default", "start": `+c.in(time.Hour)+`}`)
}

func TestAChangedMatchBeginsWithItsVotersAndIsHandedOnByThem(t *testing.T) {
	later := func(c *cluster) string { return `"start": ` + c.in(2*time.Hour) }
	for name, change := range map[string]func(c *cluster){
		"dead store": func(c *cluster) {
			c.cutOff(true, "a-store-1")
			c.operator().expect(200, "PATCH /v1/channels/match", `{`+later(c)+`}`)
		},
		"drain": func(c *cluster) {
			c.cutOff(true)
			c.admin().expect(200, "PATCH /v1/nodes/a-store-1", `{"drain": true}`)
			c.operator().expect(200, "PATCH /v1/channels/match", `{`+later(c)+`}`)
		},
		"segment": func(c *cluster) {
			c.cutOff(true, "a-store-1")
			c.operator().expect(200, "PATCH /v1/channels/match", `{"segment": 4}`)
		},
	} {
		c := newCluster(t, planText(2, ""))
		c.operator().create("match", `, "group": "g1", "start": `+c.in(time.Hour))
		change(c)
		plan, ch := c.planned("match")
		if ch.Creation.Voters != (config.VoterSet{"a-store-1", "b-store-1", "c-store-1"}) || plan.Tenures(0, ch).At(ch.First).Store != "a-store-0" {
			t.Errorf("%s: its first voters are %v, and its tenures at one site %v", name, ch.Creation.Voters, plan.Tenures(0, ch))
		}
		for _, store := range ch.Creation.Voters {
			if !slices.Contains(plan.Voters(ch), store) || !slices.Contains(ch.Groups(), plan.Store(store).Group) {
				t.Errorf("%s: %s would not hear of it", name, store)
			}
		}
	}
}

// Either of the two voter sets may be in force, and each has a pair that the other lacks.
func TestAMatchThatIsBeingHandedOverIsNeitherChangedNorBookedAgainWithOneStoreOfEachSetAway(t *testing.T) {
	t.Parallel()
	c := newCluster(t, planText(2, ""))
	start := `, "group": "g1", "start": ` + c.in(time.Hour)
	c.operator().create("match", start)
	c.reassign(draft.Reassignment{Channel: "match", Store: "a-store-0"})
	c.cutOff(false, "a-store-0", "b-store-1")
	c.operator().refused(409, "[a-store-0 b-store-1], which do not answer", "PATCH /v1/channels/match", `{"segment": 4}`)
	c.cutOff(false)
	c.operator().refused(409, "is being handed to the stores", "PATCH /v1/channels/match", `{"segment": 4}`)
	c.cutOff(false, "a-store-0", "b-store-1")
	c.operator().expect(200, "DELETE /v1/channels/match", "")
	c.operator().refused(409, "[a-store-0 b-store-1], which do not answer", "PUT /v1/channels/match", `{"ladder": "hd", "group": "g1", "start": `+c.in(2*time.Hour)+`}`)
}
