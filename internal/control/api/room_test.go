package api

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/plan/document"
)

// diskFor is what so many channels of the ladder hd take of a store, and a little more.
func (c *cluster) diskFor(channels int64) (bytes int64) {
	c.plan()
	c.members[0].Loads.Look(c.time(), func(r *load.Room) {
		bytes = channels*load.StoreDemand(r.Nodes, r.Active["news"], 0).Disk + 1
	})
	return bytes
}

// report has a node say the same to both members for long enough to settle its average.
func (c *cluster) report(node string, r load.Report) {
	for _, m := range c.members {
		m.catchUp()
		for range 200 {
			m.Loads.Hear(node, r)
			m.Loads.Tick(c.time())
		}
	}
}

func (u user) create(name, moreKeys string) (group string) {
	u.Helper()
	return document.Text(u.expect(201, "PUT /v1/channels/"+name, `{"ladder": "hd"`+moreKeys+`}`).keys["group"])
}

func TestABurstOfChannelsIsSharedOutByCores(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	for _, site := range []string{"a", "b", "c"} {
		c.report(site+"-store-0", load.Report{Cores: 4})
		c.report(site+"-store-1", load.Report{Cores: 12})
	}
	placed := map[string]int{"default": 1}
	for i := range 39 {
		placed[c.operator().create(fmt.Sprint("match", i), `, "external": true`)]++
	}
	if placed["default"] != 10 || placed["g1"] != 30 {
		t.Errorf("they went to %v", placed)
	}
}

func TestAChannelAvoidsAStoreThatIsBusyOrInTroubleButNotOneThatIsNoisy(t *testing.T) {
	for want, reports := range map[string][]load.Report{
		"default": {{Cores: 4, Busy: 2}, {Cores: 4, Trouble: "its disk has failed"}, {Cores: 4, Disk: 1}},
		"g1":      {{Cores: 4, Busy: 0.4}},
	} {
		for _, r := range reports {
			c := newCluster(t, planText(2, ""))
			c.report("b-store-1", r)
			got := c.operator().create("match", "")
			if got != want {
				t.Errorf("with %+v from the empty group, it went to %s", r, got)
			}
		}
	}
}

func TestRoomIsCountedForTheTimesThatChannelsAreBookedFor(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.report("b-store-0", load.Report{Cores: 4, Disk: c.diskFor(2)})
	hours := func(from, to time.Duration) string {
		return `, "start": ` + c.in(from*time.Hour) + `, "end": ` + c.in(to*time.Hour)
	}
	c.operator().expect(201, "PUT /v1/channels/trial?dry_run=true", `{"ladder": "hd"}`)
	c.operator().create("early", hours(1, 3))
	c.operator().create("late", hours(3, 5))
	for _, keys := range []string{hours(2, 4), "", `, "group": "default"`} {
		c.operator().refused(422, "no room for channel more: b-store-0 would need", "PUT /v1/channels/more", `{"ladder": "hd"`+keys+`}`)
	}
	c.operator().refused(422, "no room for channel late", "PATCH /v1/channels/late", `{"start": `+c.in(2*time.Hour)+`}`)
	c.operator().create("last", hours(5, 6))

	c.wait(2 * time.Hour)
	c.operator().expect(200, "PATCH /v1/channels/early", `{"end": `+c.in(2*time.Hour)+`}`) // it is on air, and runs long
	c.operator().expect(200, "PATCH /v1/channels/late", `{"slate": true}`)
}

func TestAChangeThatIsNotYetCommittedHasItsRoom(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.report("a-store-0", load.Report{Cores: 4, Disk: c.diskFor(2)})
	c.beforeCommit = func() { c.operator().refused(422, "no room", "PUT /v1/channels/second", `{"ladder": "hd"}`) }
	c.operator().create("first", "")
}

func TestAMoveNeedsRoomWhereItGoes(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	move := `{"moves": [{"to": "g1", "from": ` + c.in(time.Minute) + `}]}`
	c.report("c-store-1", load.Report{Cores: 4, Busy: 3.9})
	c.admin().refused(422, "c-store-1 would need 3.40 of its 4 cores", "PATCH /v1/channels/news", move)
	c.report("c-store-1", load.Report{Cores: 4, Busy: 1})
	c.report("c-store-0", load.Report{Cores: 4, Disk: 1})
	c.admin().expect(200, "PATCH /v1/channels/news", move)
}

func TestOnlyAGroupThatAnOperatorGivesPinsAChannel(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	pins := map[string]bool{"": false, `, "pinned": true`: true, `, "group": "default"`: true, `, "group": "g1"`: true, `, "group": "g1", "pinned": false`: false}
	for keys, want := range pins {
		name := fmt.Sprint("match", c.plan().Revision())
		c.operator().create(name, keys)
		c.members[0].Loads.Look(c.time(), func(r *load.Room) {
			if r.Active[name].IsPinned() != want {
				t.Errorf("with %q, pinned is not %v", keys, want)
			}
		})
	}
}

func TestBookingsAtTwoMembersAtOnceDoNotShareTheLastRoom(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.report("a-store-0", load.Report{Cores: 4, Disk: c.diskFor(3)})
	c.operator().create("earlier", "")
	c.beforeCommit = func() { c.operator().elsewhere().create("theirs", "") }
	c.operator().expect(422, "PUT /v1/channels/ours", `{"ladder": "hd"}`)
}

func TestACancelledBookingIsMadeAgainWhereItWas(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	start := `, "start": ` + c.in(time.Hour)
	group := c.operator().create("final", start)
	c.operator().expect(200, "DELETE /v1/channels/final", "")
	for _, other := range []string{"one", "two"} {
		c.operator().create(other, start+`, "group": "`+group+`"`)
	}
	c.operator().create("final", start)
}

func TestManyBookingsAtTwoMembersTakeNoMoreRoomThanThereIs(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.report("a-store-0", load.Report{Cores: 64, Disk: c.diskFor(40)})
	var booking sync.WaitGroup
	for i := range 80 {
		booking.Go(func() {
			got := []user{c.operator(), c.operator().elsewhere()}[i%2].call(fmt.Sprint("PUT /v1/channels/match", i), `{"ladder": "hd"}`)
			if got.Code != 201 && got.Code != 422 {
				t.Errorf("got %d %s", got.Code, got.Body)
			}
		})
	}
	booking.Wait()
	if active, _ := c.plan().ChannelCount(); active > 40 {
		t.Errorf("%d channels are booked", active)
	}
}

func TestAStoreIsBookedForAThirdOfItsCores(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.report("b-store-0", load.Report{Cores: 12, Busy: 4})
	c.operator().create("early", "")
	c.report("b-store-0", load.Report{Cores: 12, Busy: 5})
	c.operator().refused(422, "of its 12 cores, and may be booked for 4.00", "PUT /v1/channels/match", `{"ladder": "hd"}`)
}

func TestADiskMustHoldSixSpansHoweverShortTheRetention(t *testing.T) {
	const spanOfBoth = 2 * 60 * 3_096_000 / 8 // news and the match
	c := newCluster(t, "retention: 3m\n"+planText(1, ""))
	c.report("b-store-0", load.Report{Cores: 4, Disk: 5 * spanOfBoth})
	c.operator().refused(422, "of disk", "PUT /v1/channels/match", `{"ladder": "hd"}`)
	c.report("b-store-0", load.Report{Cores: 4, Disk: 7 * spanOfBoth})
	c.operator().create("match", "")
}
