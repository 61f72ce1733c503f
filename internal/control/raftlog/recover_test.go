package raftlog_test

import (
	"errors"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/raftlog/logtest"
)

func recoverAt(c *logtest.Cluster, store string, images map[string][]byte) (raftlog.Recovered, error) {
	time.Sleep(time.Second) // for stores that have just started
	adopt := func(chain.Position) ([]byte, map[string]chain.Position, error) {
		return []byte("recovered+x"), nil, nil
	}
	return c.Node(store).Recover(ctx, raftlog.Recovery{Members: all, Images: images, Adopt: adopt})
}

func imageOf(c *logtest.Cluster, store string) []byte {
	c.Settle(all...)
	answer := httptest.NewRecorder()
	c.Node(store).ServeImage(answer, nil)
	return answer.Body.Bytes()
}

func TestRecoveryStartsFromTheSurvivorWhereverItIsOrdered(t *testing.T) {
	for _, at := range []string{"a", "c"} {
		t.Run(at, func(t *testing.T) {
			logtest.Run(t, witnesses, func(c *logtest.Cluster) {
				c.Change("a", "k=1")
				older := imageOf(c, "a")
				c.Change("c", "k=2")
				c.Empty("a", "b")
				c.Stop("c") // it forgets that the change was committed, and has it only in its log
				c.Start(all...)
				expectNoQuorum(c, all...)
				done, err := recoverAt(c, at, map[string][]byte{"archive": older})
				if err != nil || done.From != "c" || done.Now.Generation.Number != 2 || done.Now.Revision != 3 {
					t.Fatalf("got %+v, %v", done, err)
				}
				c.Settle(all...)
				for _, store := range all {
					c.Expect(store, "k", "2")
					c.Expect(store, "recovered", "x")
				}
			})
		})
	}
}

func TestRecoveryStartsFromAnImageWhenEveryMemberIsLost(t *testing.T) {
	logtest.Run(t, witnesses, func(c *logtest.Cluster) {
		c.Change("a", "k=1")
		image := imageOf(c, "a")
		c.Empty(all...)
		c.Start("a", "b")
		_, err := recoverAt(c, "a", map[string][]byte{"archive": image[:len(image)-1]})
		if err == nil {
			t.Error("an image that was cut short was taken")
		}
		done, err := recoverAt(c, "a", map[string][]byte{"archive": image})
		if err != nil || done.From != "archive" || len(done.Absent) != 1 {
			t.Fatalf("got %+v, %v", done, err)
		}
		c.Expect("b", "k", "1")
		c.Start("c")
		c.Settle(all...)
	})
}

func TestOnlyTheNewestImageNeedBeSent(t *testing.T) {
	logtest.Run(t, witnesses, func(c *logtest.Cluster) {
		images := map[string][]byte{}
		for _, region := range []string{"west", "east", "north"} {
			c.Change("a", "k="+region)
			images[region] = imageOf(c, "a")
		}
		sent, err := raftlog.NewestImage(c.Node("a").Cluster, images)
		if err != nil || len(sent) != 1 || sent["north"] == nil {
			t.Errorf("it sends %d images, and says %v", len(sent), err)
		}
	})
}

func TestRecoveryIsRefusedWithAQuorumOrWithoutAMajorityOfStores(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		c.Settle(all...)
		_, err := recoverAt(c, "b", nil)
		if !errors.Is(err, raftlog.ErrHasQuorum) {
			t.Errorf("with a quorum: %v", err)
		}
		c.Cut("b", true)
		_, err = recoverAt(c, "b", nil)
		if err == nil || !strings.Contains(err.Error(), "start [a c]") {
			t.Errorf("cut off: %v", err)
		}
	})
}

func TestAMemberThatReturnsWithAForkKeepsAnImageAndJoinsAsANewOne(t *testing.T) {
	logtest.Run(t, witnesses, func(c *logtest.Cluster) {
		c.Change("a", "k=1")
		c.Settle(all...)
		c.Cut("c", true)
		c.Change("a", "k=2")
		c.Stop("a")
		c.Empty("b")
		c.Start("b")
		c.Cut("c", false)
		_, err := recoverAt(c, "c", nil)
		c.Must(err)
		c.Change("b", "other=1")
		c.Start("a")
		c.Settle(all...)
		c.Expect("a", "k", "1")

		paths := c.Node("a").ForkImages()
		if len(paths) != 1 {
			t.Fatalf("it kept %v", paths)
		}
		image, err := os.ReadFile(paths[0])
		c.Must(err)
		var fork logtest.Table
		position, err := raftlog.Load(image, &fork)
		relation := c.Node("a").Relate(ctx, position)
		if err != nil || fork.Get("k") != "2" || relation != chain.Forked {
			t.Errorf("the image has k=%s, and is %v to the log: %v", fork.Get("k"), relation, err)
		}
	})
}

// No witness hears of a change, and one of its two disks is restored while the other is cut off. The change is lost, and
// the member that has it must not go on as if it agreed.
func TestAMemberThatHasAppliedALostChangeDoesNotDivergeSilently(t *testing.T) {
	logtest.Run(t, witnesses, func(c *logtest.Cluster) {
		c.Change("a", "k=1")
		time.Sleep(5 * time.Second)
		c.Stop(witnesses...)
		c.Stop("b")
		restore := c.Backup("b")
		c.Start("b")
		c.Settle(all...)
		c.Cut("c", true)
		c.Change("a", "lost=1")
		c.Cut("a", true)
		restore()
		c.Start("b", "w1", "w2", "w3")
		c.Cut("c", false)
		c.Await("the others go on", c.Node("b").Current)
		c.Change("b", "k=2")
		c.Cut("a", false)
		c.Settle(all...)
		c.Expect("a", "lost", "")
		if len(c.Node("a").ForkImages()) != 1 {
			t.Error("the lost change is in no image")
		}
	})
}

func TestAClusterThatIsFormattedAgainWaitsForARecovery(t *testing.T) {
	for name, members := range map[string][]string{"the same members": all, "other members": {"a", "b", "d"}} {
		t.Run(name, func(t *testing.T) {
			logtest.Run(t, witnesses, func(c *logtest.Cluster) {
				c.Change("a", "k=1")
				time.Sleep(5 * time.Second)
				c.Empty(all...)
				for _, store := range members {
					c.Must(raftlog.Format(c.Dir(store), store, members))
				}
				c.Start(members...)
				expectNoQuorum(c, members...)
				trouble := c.Node("a").Status().Trouble
				if !strings.Contains(trouble, "`recover`") {
					t.Errorf("the status says %q", trouble)
				}
			})
		})
	}
}
