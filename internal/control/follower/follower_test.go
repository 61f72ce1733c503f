package follower_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/control/follower"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/raftlog/logtest"
)

var all = logtest.Stores

// node is what a follower named "n" has been given.
type node struct {
	*follower.Follower
	mu         sync.Mutex
	values     map[string]string
	deliveries []follower.Changes
}

func follow(c *logtest.Cluster, lender follower.Lender) *node {
	n := &node{values: map[string]string{}}
	n.Follower = follower.Open(c.FollowerOptions("n"), n.deliver)
	c.Go("n", &logtest.Node{}, func(ctx context.Context) { n.Run(ctx, lender) })
	return n
}

func (n *node) deliver(changes follower.Changes) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.deliveries = append(n.deliveries, changes)
	if changes.Whole {
		clear(n.values)
	}
	for _, item := range changes.Items {
		n.values[item.Key] = strings.Trim(string(item.Value), `"`)
	}
	maps.DeleteFunc(n.values, func(_, value string) bool { return value == "" })
}

func (n *node) has(want string) func() bool {
	return func() bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		return fmt.Sprint(n.values) == "map["+want+"]"
	}
}

func TestANodeGetsOnlyChangesOfItsOwnShareFromWhicheverMemberHasAQuorum(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		c.Change("a", "all=1", "n1=1", "other=1")
		c.Settle(all...)
		n := follow(c, nil)
		c.Await("it has its share", n.has("all:1 n1:1"))
		c.Change("b", "other=2", "other=3")
		time.Sleep(10 * time.Second)
		c.Stop("a")
		c.Change("b", "n2=2")
		c.Await("it has the new item", n.has("all:1 n1:1 n2:2"))
		c.Change("b", "n1=")
		c.Await("the item has gone", n.has("all:1 n2:2"))
		c.Stop("n")
		if len(n.deliveries) != 3 || len(n.deliveries[1].Items) != 1 || len(n.deliveries[2].Items) != 1 {
			t.Errorf("it was given %+v", n.deliveries)
		}

		c.Change("c", "n3=3")
		n = follow(c, nil)
		c.Await("it has caught up after a restart", n.has("all:1 n2:2 n3:3"))
		c.Stop("n")
		if last := n.deliveries[len(n.deliveries)-1]; last.Whole || len(last.Items) != 1 {
			t.Errorf("after a restart it was given %+v", last)
		}
	})
}

func TestANodeStartsFromItsDiskAndNeverGoesBack(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		n := follow(c, nil)
		for i := range 200 { // enough to have the file written anew
			c.Change("a", fmt.Sprint("n=", i, strings.Repeat("x", 1000)))
			time.Sleep(100 * time.Millisecond)
		}
		c.Change("a", "n=last")
		c.Await("it has the last change", func() bool { return n.has("n:last")() && n.Status().Current })
		info, err := os.Stat(filepath.Join(c.Dir("n"), "share"))
		if err != nil || info.Size() > 100_000 {
			t.Errorf("its file is %+v, %v", info, err)
		}

		c.Stop("a", "b", "c", "n")
		n = follow(c, nil)
		if !n.has("n:last")() {
			t.Error("it has not started from its disk")
		}
		c.Start("a") // alone, with no more than its last snapshot
		time.Sleep(time.Minute)
		if status := n.Status(); !n.has("n:last")() || status.Current || status.Trouble == "" {
			t.Errorf("with no quorum its status is %+v", status)
		}
	})
}

func TestWhatPrecedesDamageIsObeyedAndTheRestIsFetched(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		n := follow(c, nil)
		for _, value := range []string{"first", "second", "third"} {
			c.Change("a", "n="+value)
			c.Await("it has the change", n.has("n:"+value))
		}
		c.Stop("n")
		path := filepath.Join(c.Dir("n"), "share")
		content, err := os.ReadFile(path)
		c.Must(err)
		c.Must(os.WriteFile(path, []byte(strings.Replace(string(content), "second", "sec0nd", 1)), 0o600))
		c.Cut("n", true)
		n = follow(c, nil)
		if !n.has("n:first")() {
			t.Errorf("it started on %v", n.values)
		}
		c.Cut("n", false)
		c.Await("it has caught up", n.has("n:third"))
		c.Stop("n")

		foreign := c.FollowerOptions("n")
		foreign.Cluster = "another"
		follower.Open(foreign, func(follower.Changes) { t.Error("another cluster's share was obeyed") })
	})
}

func TestANodeThatCannotWriteFollowsAndSavesLater(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		c.Must(os.WriteFile(c.Dir("n"), nil, 0o600)) // where its folder should be
		n := follow(c, nil)
		c.Change("a", "n=1")
		c.Await("it has the change, and complains", func() bool { return n.has("n:1")() && strings.Contains(n.Status().Trouble, "cannot be kept") })
		c.Must(os.Remove(c.Dir("n")))
		c.Await("it has saved", func() bool { return n.Status().Trouble == "" })
		c.Stop("a", "b", "c", "n")
		if !follow(c, nil).has("n:1")() {
			t.Error("the share is not on its disk")
		}
	})
}

// lends is a Lender that never has anything later.
type lends []follower.Item

func (l lends) Borrow(context.Context) follower.Copy             { return follower.Copy{Items: l} }
func (lends) Later(context.Context, follower.Copy) follower.Copy { return follower.Copy{} }

func TestABorrowedShareGivesWayToAMembers(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		c.Change("a", "n=true")
		c.Stop("b", "c")
		time.Sleep(5 * time.Second)
		n := follow(c, lends{{Key: "n-borrowed", Revision: 99, Value: []byte(`"1"`)}})
		c.Await("it has borrowed", n.has("n-borrowed:1"))
		c.Start("b", "c")
		c.Await("it has the true share", n.has("n:true"))
	})
}

// lendsOnceUp has nothing until the cluster is back.
type lendsOnceUp struct {
	lends
	up atomic.Bool
}

func (l *lendsOnceUp) Borrow(ctx context.Context) follower.Copy {
	if !l.up.Load() {
		return follower.Copy{}
	}
	return l.lends.Borrow(ctx)
}

func TestANodeThatStartsFirstBorrowsAsSoonAsAMemberIsBack(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		c.Change("a", "n=true")
		c.Stop(all...)
		lender := &lendsOnceUp{lends: lends{{Key: "n-borrowed", Revision: 99, Value: []byte(`"1"`)}}}
		n := follow(c, lender)
		time.Sleep(10 * time.Second)
		c.Start("a")
		lender.up.Store(true)
		time.Sleep(time.Second)
		if !n.has("n-borrowed:1")() {
			c.T.Error("it has no plan a second later")
		}
	})
}

func TestAfterARecoveryOnlyAShareWithLostChangesIsAFork(t *testing.T) {
	for lost, forks := range map[string]int{"n=lost": 1, "other=lost": 0} {
		t.Run(lost, func(t *testing.T) {
			logtest.Run(t, nil, func(c *logtest.Cluster) {
				n := follow(c, nil)
				c.Change("a", "n=kept")
				c.Settle(all...)
				c.Stop("c")
				c.Change("a", lost)
				c.Await("it has followed", func() bool { return n.Status().Position.Revision == 2 })
				c.Empty("a", "b")
				c.Start(all...)
				time.Sleep(time.Second)
				adopt := func(chain.Position) ([]byte, map[string]chain.Position, error) { return []byte("all=new"), nil, nil }
				_, err := c.Node("c").Recover(c.T.Context(), raftlog.Recovery{Members: all, Adopt: adopt})
				c.Must(err)
				c.Await("it follows the new generation", n.has("all:new n:kept"))
				c.Settle(all...)
				if got := c.Node("a").Status().Forks; len(got) != forks {
					t.Errorf("the alarms are %v", got)
				}
			})
		})
	}
}

func TestASilentMemberDoesNotHoldUpAStart(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		c.Change("a", "all=1")
		c.Go("silent", &logtest.Node{}, func(ctx context.Context) {
			c.Serve(ctx, "silent", http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-ctx.Done() }))
		})
		synctest.Wait()
		options, n := c.FollowerOptions("n"), &node{values: map[string]string{}}
		options.Members = func() []string { return []string{"silent", "a"} }
		n.Follower = follower.Open(options, n.deliver)
		c.Go("n", &logtest.Node{}, func(ctx context.Context) { n.Run(ctx, nil) })
		if time.Sleep(500 * time.Millisecond); !n.has("all:1")() {
			t.Error("the node has no share yet")
		}
	})
}

func TestAnUnhurriedNodeWithALargeShareTakesManyChangesInFewSetsAndALoneOneAtOnce(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		var share []string
		for i := range 1000 {
			share = append(share, fmt.Sprint("n", i, "=0"))
		}
		c.Change("a", share...)
		n, options := &node{values: map[string]string{}}, c.FollowerOptions("n")
		options.Unhurried = true
		n.Follower = follower.Open(options, n.deliver)
		c.Go("n", &logtest.Node{}, func(ctx context.Context) { n.Run(ctx, nil) })
		setsAfter := func(wait time.Duration, value string) int {
			time.Sleep(wait)
			n.mu.Lock()
			defer n.mu.Unlock()
			if n.values["n0"] != value {
				t.Fatalf("after %v it has %q for %q", wait, n.values["n0"], value)
			}
			return len(n.deliveries)
		}
		setsAfter(10*time.Second, "0")
		c.Change("a", "n0=lone")
		before, began := setsAfter(200*time.Millisecond, "lone"), time.Now()
		for i := range 50 {
			c.Change("a", fmt.Sprint("n0=", i))
			time.Sleep(60 * time.Millisecond)
		}
		if sets := setsAfter(700*time.Millisecond, "49") - before; float64(sets) > 2*time.Since(began).Seconds()+1 {
			t.Errorf("it took %d sets in %v", sets, time.Since(began))
		}
	})
}
