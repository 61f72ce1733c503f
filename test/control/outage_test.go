//go:build system

package control

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/control/follower"
	"lockstep/test/control/controlrig"
	"lockstep/test/rig"
)

const (
	hold     = `{"from": "2022-01-01T00:00:00Z", "until": "2090-01-01T00:00:00Z"}`
	takedown = `{"start": "2021-01-01T00:00:00Z", "end": "2021-01-01T00:01:00Z"}`
)

func TestNodesFollowTheirOwnSharesAndStartWithEveryMemberDead(t *testing.T) {
	c := start(t)
	others := []string{"a-1", "b-1", "north-1", controlrig.Encoder}
	c.start(append(others, "south-1")...)
	c.create("a-0", "one", "g0")
	c.create("b-0", "two", "g1")
	c.expect(http.StatusCreated, "c-0", "POST /v1/channels/news/takedowns", takedown)
	expectShares := func() {
		t.Helper()
		for node, channels := range map[string][]string{"a-1": {"two"}, "b-1": {"two"}, "north-1": {"two"}, "north-0": {"news", "one"}, controlrig.Encoder: {"news", "one"}} {
			rig.Eventually(t, patience, func() error {
				if c.expectPlan(node, channels...).Takedowns != 1 && node != controlrig.Encoder {
					return fmt.Errorf("%s lacks the takedown", node)
				}
				return nil
			})
		}
	}
	expectShares()

	c.Kill(slices.Concat(members, others, []string{"north-0"})...)
	rig.Must(t, c.Empty("b-1"))
	c.start(append(others, "north-0")...)
	expectShares()
	if c.expectPlan("a-1", "two").Confirmed {
		t.Error("a node takes its plan for confirmed, with every member dead")
	}

	c.start("a-0")
	c.expectPlan("a-0", "news", "one")
	answer, err := c.Call(t.Context(), "a-0", http.MethodPut, "/v1/channels/three", `{"ladder": "hd"}`)
	if err != nil || answer.Status != http.StatusServiceUnavailable {
		t.Errorf("one member alone gave %+v, %v", answer, err)
	}
	c.start("b-0") // with the witnesses' word, two are enough
	c.create("a-0", "four", "g1")
	c.expectPlan("b-1", "four", "two")
}

func TestAnotherStoreBecomesItsSitesMember(t *testing.T) {
	c := start(t)
	c.start("b-1")
	c.expect(http.StatusOK, "a-0", "PATCH /v1/nodes/b-1", `{"member": true}`)
	c.settle("a-0", "b-1", "c-0")
	c.Kill("a-0", "b-0")
	c.create("b-1", "one", "g0")
	c.expectPlan("north-0", "news", "one")
}

func (c cluster) lockstep(args ...string) string {
	c.t.Helper()
	output, err := rig.Lockstep(c.t, append(args, "--config", c.File)...)
	if err != nil {
		c.t.Fatalf("lockstep %v: %v\n%s", args, err, output)
	}
	return output
}

// expectRunning waits until stores that have been started have some plan, and so have stopped opening their ports.
func (c cluster) expectRunning(stores ...string) {
	for _, store := range stores {
		rig.Eventually(c.t, patience, func() error {
			_, err := c.Plan(store)
			return err
		})
	}
}

func TestRecoveryTakesTheArchivesCopyAndWhatNodesHaveBeyondIt(t *testing.T) {
	c := start(t)
	archive := c.Regions[0].Archive.Dir
	c.create("a-0", "unfollowed", "g1") // no node of its group runs, so only the archive will have it
	rig.Must(t, os.MkdirAll(archive, 0o750))
	rig.Eventually(t, patience, func() error {
		images, _ := filepath.Glob(filepath.Join(archive, "_control", "*.image"))
		if len(images) == 0 {
			return fmt.Errorf("the archive has no copy")
		}
		return nil
	})
	c.Kill("north-0")
	c.create("a-0", "newer", "g0")
	c.expectPlan("south-0", "newer", "news")

	rig.Must(t, c.Empty(members...))
	c.start(members...)
	c.expectRunning(members...)
	output, err := rig.Lockstep(t, "recover", "--only-control", "--config", c.File)
	if err == nil || !strings.Contains(output, "the archive of north") || !strings.Contains(output, "--yes") {
		t.Fatalf("without --yes: %v\n%s", err, output)
	}
	c.lockstep("recover", "--only-control", "--yes")
	c.settle(members...)
	c.expect(http.StatusOK, "b-0", "GET /v1/channels/unfollowed", "")
	c.expect(http.StatusOK, "c-0", "GET /v1/channels/newer", "")
	catalog := c.expect(http.StatusOK, "a-0", "GET /v1/catalog", "")
	if !strings.Contains(catalog, `"suspended":true`) {
		t.Errorf("deleting goes on after a recovery: %s", catalog)
	}
	c.start("north-0")
	c.create("a-0", "after", "g0")
	for _, node := range witnesses {
		c.expectPlan(node, "after", "newer", "news")
	}
	rig.Eventually(t, patience, func() error {
		output, err := rig.Lockstep(t, "control", "status", "--config", c.File)
		if err != nil {
			return fmt.Errorf("%w\n%s", err, output)
		}
		return nil
	})
}

func TestAForkIsAnAlarmAndOnlyItsTakedownsAndHoldsAreKept(t *testing.T) {
	for name, returns := range map[string]string{"at a member": "a-0", "at a packager": "north-0"} {
		t.Run(name, func(t *testing.T) {
			c := start(t)
			c.expectPlan("c-0", "news")
			c.Kill("c-0", "south-0", "east-0", "west-0")
			c.expect(http.StatusOK, "a-0", "POST /v1/channels/news/holds", hold)
			c.expect(http.StatusCreated, "a-0", "POST /v1/channels/news/takedowns", takedown)
			c.create("a-0", "lost", "g0")
			c.expectPlan("north-0", "lost", "news")
			c.Kill("a-0", "north-0")
			rig.Must(t, c.Empty("b-0"))
			// The member's own share would bring the fork in too.
			rig.Must(t, os.RemoveAll(filepath.Join(c.Store("a-0").Data, follower.ShareFile)))

			c.start("b-0", "c-0", "south-0")
			c.expectRunning("b-0", "c-0")
			c.lockstep("recover", "--only-control", "--yes")
			c.create("b-0", "after", "g0")
			c.start(returns)
			for _, node := range []string{returns, "south-0"} {
				rig.Eventually(t, patience, func() error {
					plan := c.expectPlan(node, "after", "news")
					if plan.Holds != 1 || plan.Takedowns != 1 {
						return fmt.Errorf("%s has %+v", node, plan)
					}
					return nil
				})
			}
			output, err := rig.Lockstep(t, "control", "status", "--config", c.File)
			if err == nil || !strings.Contains(output, "fork at "+returns) {
				t.Errorf("the status says: %v\n%s", err, output)
			}
			output, _ = rig.Lockstep(t, "control", "status", "--clear-forks", "--config", c.File)
			if strings.Contains(output, "fork at") {
				t.Errorf("after clearing, the status says:\n%s", output)
			}
		})
	}
}

func TestARunningEncoderAndAPackagerTakeWhatTheyMissedWithEveryMemberDead(t *testing.T) {
	c := start(t)
	c.create("a-0", "one", "g0")
	c.expectPlan("south-0", "news", "one")
	c.Kill("south-0")
	c.create("a-0", "two", "g0")
	c.expect(http.StatusCreated, "a-0", "POST /v1/channels/news/takedowns", takedown)
	c.create("a-0", "three", "g0")
	c.expectPlan("north-0", "news", "one", "three", "two")
	c.Kill(slices.Concat(members, witnesses)...)

	c.start("south-0", controlrig.Encoder)
	c.expectPlan(controlrig.Encoder, "news", "one")
	c.start("north-0")
	c.expectPlan(controlrig.Encoder, "news", "one", "three", "two")
	if c.expectPlan("south-0", "news", "one", "three", "two").Takedowns != 1 {
		t.Error("the packager lacks the takedown")
	}
}
