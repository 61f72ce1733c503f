package api

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/catalog"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/follower"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

// loseLog makes some changes, and takes the log back to before them. It returns the shares of some nodes that had followed them.
func (c *cluster) loseLog(changes func(), survivors ...string) draft.Shares {
	kept, entries := c.snapshot(c.members[0]), len(c.entries)
	changes()
	restarted := state.New() // the member that the nodes follow
	c.must(restarted.Restore(bytes.NewReader(c.snapshot(c.members[0]))))
	shares := draft.Shares{Revisions: map[string]uint64{}}
	for _, node := range survivors {
		share := restarted.Changes(node, 0)
		shares.Items, shares.Revisions[node] = append(shares.Items, share.Items...), share.Revision
	}
	c.entries = c.entries[:entries]
	c.must(c.members[0].state.Restore(bytes.NewReader(kept)))
	return shares
}

func (c *cluster) recoverFrom(shares draft.Shares) {
	change, err := draft.Recover(c.plan(), shares, c.plan().Revision(), "recover", c.time())
	c.must(err)
	if change != nil {
		c.commit(change)
	}
}

func (c *cluster) archiveAfter(d time.Duration) {
	c.wait(d)
	c.recordedToNow()
	c.must(c.members[0].ArchiveEnded(c.Context()))
}

func (c *cluster) expectHeldRecording(name string) {
	c.Helper()
	record, holds := c.plan().Channel(name), 0
	c.plan().ReadCatalog(func(archives *catalog.State) { holds = len(archives.Channels[name].Holds) })
	if record == nil || record.Stage != state.Archived || record.Keys.Keys()["holds"] == nil || holds != 1 {
		c.Errorf("%s has %d holds in the catalog, and the record %s", name, holds, document.Of(record))
	}
}

// withPastMatches returns a cluster of two groups, with two archived matches and a booking that starts in an hour.
func withPastMatches(t *testing.T) (c *cluster, hold string) {
	c = newCluster(t, planText(2, ""))
	hold = `{"from": ` + c.in(0) + `}`
	for _, name := range []string{"final", "friendly"} {
		c.admin().expect(201, "PUT /v1/channels/"+name, `{"ladder": "hd", "group": "default", "end": `+c.in(time.Minute)+`}`)
	}
	c.archiveAfter(time.Hour)
	c.admin().expect(201, "PUT /v1/channels/replay", `{"ladder": "hd", "group": "default", "start": `+c.in(time.Hour)+`}`)
	return c, hold
}

func TestARecoveryKeepsChangesToChannelsThatNoNodeRuns(t *testing.T) {
	for _, survivor := range []string{"north-0", "b-store-0", "south-1"} {
		c, hold := withPastMatches(t)
		c.recoverFrom(c.loseLog(func() {
			c.admin().expect(200, "PATCH /v1/channels/final", `{"holds": [`+hold+`]}`)
			c.admin().expect(200, "DELETE /v1/channels/friendly", "")
			c.admin().expect(200, "DELETE /v1/channels/replay", "")
			c.admin().expect(201, "PUT /v1/channels/derby", `{"ladder": "hd", "end": `+c.in(time.Minute)+`, "holds": [`+hold+`]}`)
			c.archiveAfter(2 * time.Hour)
		}, survivor))
		c.expectHeldRecording("final")
		c.expectHeldRecording("derby")
		c.admin().expect(404, "GET /v1/channels/replay", "")
		c.admin().expect(404, "GET /v1/channels/friendly", "")
		c.admin().refused(422, "choose a new name", "PUT /v1/channels/friendly", `{"ladder": "hd"}`)
		c.expectKeys("news", `{"end": null}`)
	}
}

func TestANameThatIsBookedAgainIsRecoveredAsBooked(t *testing.T) {
	c, _ := withPastMatches(t)
	start := c.in(2 * time.Hour)
	var behind draft.Shares
	shares := c.loseLog(func() {
		c.admin().expect(200, "DELETE /v1/channels/replay", "")
		behind.Items = c.plan().Changes("north-1", 0).Items
		c.admin().expect(201, "PUT /v1/channels/replay", `{"ladder": "hd", "group": "default", "start": `+start+`}`)
	}, "north-0")
	shares.Items = append(shares.Items, behind.Items...)
	c.recoverFrom(shares)
	c.expectKeys("replay", `{"start": `+start+`}`)
}

func TestAForksLateHoldIsMergedAndItsCancellationIsTold(t *testing.T) {
	c, hold := withPastMatches(t)
	fork := c.loseLog(func() {
		c.admin().expect(200, "PATCH /v1/channels/final", `{"holds": [`+hold+`]}`)
		c.admin().expect(200, "DELETE /v1/channels/replay", "")
	}, "north-0")
	change, err := draft.Adopt(c.plan(), fork.Items, 0, true, Cluster, c.time())
	if change == nil {
		t.Fatalf("the fork changes nothing: %v", err)
	}
	c.commit(change)
	c.expectHeldRecording("final")
	events := c.plan().History(document.Channel, "replay", 0)
	last := events[len(events)-1]
	if last.Action != "lose" || last.Change != `{"stage":"deleted"}` {
		t.Errorf("the history ends with %+v", last)
	}
}

func TestARecoveryFromAnOldStateKnowsWhatNodesHaveDropped(t *testing.T) {
	for _, age := range []time.Duration{state.InactiveKeptFor - time.Minute, state.InactiveKeptFor + time.Minute} {
		c, _ := withPastMatches(t)
		c.wait(30 * time.Minute)
		shares := c.loseLog(func() {
			c.admin().expect(200, "DELETE /v1/channels/replay", "")
			for i := range 2 * state.MinInactive {
				c.admin().expect(201, fmt.Sprint("PUT /v1/channels/m", i), `{"ladder": "hd", "start": `+c.in(time.Hour)+`}`)
				c.admin().expect(200, fmt.Sprint("DELETE /v1/channels/m", i), "")
			}
			c.archiveAfter(age)
		}, "north-0", "north-1")
		shares.Items = slices.DeleteFunc(shares.Items, func(item follower.Item) bool { return strings.HasPrefix(item.Key, "ladder") })
		isOld := age > state.InactiveKeptFor
		hasDropped := state.DroppedUpTo(shares.Items) > c.plan().Revision()
		if hasDropped != isOld || isOld && len(shares.Items) > 2*state.MinInactive+10 {
			t.Errorf("after %s two shares have %d items, and say that some are dropped: %t", age, len(shares.Items), hasDropped)
		}
		c.recoverFrom(shares)
		want := map[bool]state.Stage{false: state.Deleted, true: state.Archived}[isOld]
		if c.plan().Channel("replay").Stage != want || c.plan().Channel("news").Stage != state.Active {
			t.Errorf("after %s the cancelled booking is %s, and news is %s", age, c.plan().Channel("replay").Stage, c.plan().Channel("news").Stage)
		}
	}
}
