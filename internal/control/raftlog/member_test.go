package raftlog_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/logtest"
)

var (
	all       = logtest.Stores
	witnesses = []string{"w1", "w2", "w3"}
	ctx       = context.Background()
)

// roles returns the leader, and then the others.
func roles(c *logtest.Cluster) (leader, second, third string) {
	c.T.Helper()
	c.Settle(all...)
	i := slices.Index(all, c.Node("a").Status().Leader.Store())
	return all[i], all[(i+1)%3], all[(i+2)%3]
}

func expectNoQuorum(c *logtest.Cluster, stores ...string) {
	c.T.Helper()
	time.Sleep(20 * time.Second)
	for _, store := range stores {
		began := time.Now()
		err := c.Node(store).Barrier(ctx)
		if !errors.Is(err, raftlog.ErrNoQuorum) || time.Since(began) > 5*time.Second {
			c.T.Fatalf("%s said %v after %v; want no quorum within 5 s", store, err, time.Since(began))
		}
	}
}

func TestAnyMemberTakesChangesAndEveryMemberReadsThem(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		for i, store := range all {
			c.Change(store, "k+"+store)
			c.Expect(all[(i+1)%3], "k", strings.Join(all[:i+1], ""))
		}
	})
}

func TestARepeatIsAppliedOnceEvenAcrossASnapshotAndARestart(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		p := raftlog.Proposal{ID: "once", Data: []byte("k+x")}
		c.Settle(all...)
		first, err := c.Node("a").Propose(ctx, p)
		c.Must(err)
		c.Change("a", slices.Repeat([]string{"other=1"}, 100)...)
		time.Sleep(time.Second)
		c.Stop(all...)
		c.Start(all...)
		c.Settle(all...)
		again, err := c.Node("b").Propose(ctx, p)
		if err != nil || again.Revision != first.Revision || string(again.Data) != "x" {
			t.Errorf("the repeat gave %+v, %v; want %+v", again, err, first)
		}
		c.Expect("c", "k", "x")
	})
}

func TestAChangeInFlightOutlivesItsLeader(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		leader, second, third := roles(c)
		c.Cut(leader, true)
		c.Change(second, "k+x")
		c.Expect(third, "k", "x")
		expectNoQuorum(c, leader)
		c.Cut(leader, false)
		c.Expect(leader, "k", "x")
	})
}

func TestAMemberThatWasAwayForLongIsOfUseAtOnce(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		leader, second, third := roles(c)
		c.Cut(third, true)
		c.Change(leader, "k=1")
		time.Sleep(25 * time.Second)
		c.Cut(third, false)
		time.Sleep(time.Second)
		if c.Node(third).Table.Get("k") != "1" {
			t.Error("it has not caught up after a second")
		}
		c.Cut(second, true)
		c.Change(leader, "k=2")
	})
}

func TestNothingStartsALogButAnOrder(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		c.Empty(all...)
		c.Start(all...)
		expectNoQuorum(c, all...)
		_, err := os.Stat(c.Dir("a"))
		if !errors.Is(err, os.ErrNotExist) {
			t.Errorf("a store that is no member made a folder: %v", err)
		}
		for _, store := range all {
			c.Must(c.Node(store).Bootstrap(ctx, all))
		}
		c.Change("a", "k=1")
		err = c.Node("a").Bootstrap(ctx, all)
		if !errors.Is(err, raftlog.ErrFormatted) {
			t.Errorf("a second order gave %v", err)
		}
	})
}

func TestANewClusterStartsWithOneSiteDown(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		c.Empty(all...)
		for _, store := range all {
			c.Must(raftlog.Format(c.Dir(store), store, all))
		}
		c.Start("a", "b")
		c.Await("there is a leader", c.Node("a").Current)
		c.Change("a", "k=1")
		c.Start("c")
		c.Expect("c", "k", "1")
	})
}

func TestAnEmptiedMemberJoinsAsANewOneByItself(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		c.Change("a", slices.Repeat([]string{"k+x"}, 100)...)
		for _, store := range all {
			before := c.Node(store).Status().ID
			c.Empty(store)
			c.Start(store)
			c.Settle(all...)
			if c.Node(store).Status().ID == before {
				t.Errorf("%s kept its identity", store)
			}
		}
		c.Expect("a", "k", strings.Repeat("x", 100))
	})
}

// Two members confirm a change. One stops, and the other comes back without it. Plain Raft would now go on with the third.
func TestAConfirmedChangeOutlivesALostDiskAndAStoppedMember(t *testing.T) {
	disks := map[string]func(c *logtest.Cluster, store string, restore func()){
		"old":   func(_ *logtest.Cluster, _ string, restore func()) { restore() },
		"empty": func(c *logtest.Cluster, store string, _ func()) { c.Empty(store) },
		"formatted again": func(c *logtest.Cluster, store string, _ func()) {
			c.Empty(store)
			c.Must(raftlog.Format(c.Dir(store), store, all))
		},
	}
	for disk, lose := range disks {
		for _, witnesses := range [][]string{nil, witnesses} {
			for _, thirdStays := range []bool{true, false} {
				t.Run(fmt.Sprint(disk, len(witnesses), thirdStays), func(t *testing.T) {
					logtest.Run(t, witnesses, func(c *logtest.Cluster) {
						c.Change("a", "k=1")
						c.Stop("b")
						restore := c.Backup("b")
						c.Start("b")
						c.Settle(all...)
						c.Cut("c", true)
						time.Sleep(2 * time.Second)
						c.Change("a", "k=2")
						c.Stop("a", "b")
						lose(c, "b", restore)
						if !thirdStays {
							c.Stop("c")
							c.Start("c")
						}
						c.Start("b")
						c.Cut("c", false)
						expectNoQuorum(c, "b", "c")
						c.Start("a")
						c.Settle(all...)
						c.Expect("b", "k", "2")
					})
				})
			}
		}
	}
}

func TestAnOldDiskDoesNotVoteDownAChangeWhenEverybodyRestarts(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		c.Change("a", "k=1")
		c.Stop("b")
		restore := c.Backup("b")
		c.Start("b")
		c.Settle(all...)
		c.Stop("c")
		c.Change("a", "k=2")
		c.Stop("a")
		restore()
		c.Tune = func(o *raftlog.Options) {
			if o.Store == "a" { // it answers the others, but is never admitted itself
				o.Dial = c.Dialer("mute")
			}
		}
		c.Cut("mute", true)
		c.Start(all...)
		expectNoQuorum(c, "b", "c")
		c.Cut("mute", false)
		c.Settle(all...)
		c.Expect("c", "k", "2")
	})
}

func TestWitnessesLetTwoMembersRestartWithoutTheThird(t *testing.T) {
	logtest.Run(t, witnesses, func(c *logtest.Cluster) {
		c.Change("a", "k=1")
		c.Stop("a")
		c.Change("b", "k=2")
		c.Stop("b", "c", "w1", "w2", "w3")
		c.Start("b", "c", "w1")
		expectNoQuorum(c, "b")
		trouble := c.Node("b").Status().Trouble
		if !strings.Contains(trouble, "waiting for a, or for a majority of the 3 witnesses") {
			t.Errorf("the status says %q", trouble)
		}
		c.Start("w2")
		c.Expect("c", "k", "2")
		c.Start("a")
		c.Settle(all...)
	})
}

func TestTheStateMachineChoosesTheMembers(t *testing.T) {
	for _, leaves := range []string{"the leader", "a follower", "a dead follower"} {
		t.Run(leaves, func(t *testing.T) {
			logtest.Run(t, nil, func(c *logtest.Cluster) {
				old, second, third := roles(c)
				if leaves != "the leader" {
					old, second = second, old
				}
				if leaves == "a dead follower" {
					c.Stop(old)
				}
				c.Start("d")
				c.Change(second, "members="+second+","+third+",d")
				c.Settle(second, third, "d")
				if leaves == "a dead follower" {
					c.Start(old)
				}
				c.Await("the old member has given up its folder", func() bool { return c.Node(old).Status().ID == "" })
				c.Stop(second)
				c.Change("d", "k=1")
			})
		})
	}
}

func TestAChangeThatMeetsABugIsNotMadeAndTheLogGoesOn(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		c.Change("a", "k=1")
		var err error
		c.Await("the change has an outcome", func() bool {
			_, err = c.Node("a").Propose(ctx, raftlog.Proposal{ID: "bug", Data: []byte("panic")})
			return !errors.Is(err, raftlog.ErrNoQuorum)
		})
		if !errors.Is(err, raftlog.ErrFailed) {
			t.Errorf("got %v", err)
		}
		c.Settle(all...)
		c.Change("b", "k+2")
		for _, store := range all {
			c.Expect(store, "k", "12")
			c.Expect(store, "half", "")
		}
	})
}

func TestProposalsHaveLimits(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		for _, p := range []raftlog.Proposal{{ID: strings.Repeat("x", 129)}, {Data: make([]byte, raftlog.MaxProposal+1)}} {
			_, err := c.Node("a").Propose(ctx, p)
			if err == nil || errors.Is(err, raftlog.ErrNoQuorum) {
				t.Errorf("got %v; want a refusal", err)
			}
		}
	})
}

// A leader that is cut off keeps entries that nobody else has. They may reach beyond a snapshot that the others make.
func TestALeaderThatWasCutOffDropsWhatItNeverCommitted(t *testing.T) {
	for _, meanwhile := range []int{1, 100} {
		t.Run(fmt.Sprint(meanwhile), func(t *testing.T) {
			logtest.Run(t, nil, func(c *logtest.Cluster) {
				leader, second, _ := roles(c)
				c.Cut(leader, true)
				for range 200 {
					go c.Node(leader).Propose(ctx, raftlog.Proposal{Data: []byte("lost=1")}) //nolint:errcheck // it can only fail
				}
				c.Change(second, slices.Repeat([]string{"k+x"}, meanwhile)...)
				time.Sleep(5 * time.Second)
				c.Cut(leader, false)
				c.Settle(all...)
				c.Expect(leader, "k", strings.Repeat("x", meanwhile))
				c.Expect(leader, "lost", "")
			})
		})
	}
}

// The member that restarts takes a leader's uncommitted entries for its floor, and that leader never comes back.
func TestAFloorThatNobodyCanReachIsTakenAnew(t *testing.T) {
	logtest.Run(t, witnesses, func(c *logtest.Cluster) {
		c.Change("a", "k=1")
		leader, second, third := roles(c)
		time.Sleep(5 * time.Second)
		c.Stop(second, third)
		_, err := c.Node(leader).Propose(ctx, raftlog.Proposal{Data: []byte("k=unconfirmed")})
		if err == nil {
			t.Fatal("one member confirmed a change")
		}
		c.Stop(leader)
		c.Cut("mute", true)
		c.Tune = func(o *raftlog.Options) { o.Dial = c.Dialer("mute") }
		c.Start(leader)
		c.Tune = nil
		c.Start(second, third)
		expectNoQuorum(c, second)
		c.Stop(leader)
		c.Expect(third, "k", "1")
	})
}

// The restored folder is no voter any more, so nobody asks it for a vote, and learns of its jump that way.
func TestAFolderThatWasReplacedComesBackWithAHighTerm(t *testing.T) {
	logtest.Run(t, witnesses, func(c *logtest.Cluster) {
		c.Change("a", "k=1")
		c.Stop("b")
		restore := c.Backup("b")
		c.Empty("b")
		c.Start("b")
		c.Settle(all...)
		time.Sleep(5 * time.Second)
		c.Cut("a", true)
		restore()
		c.Start("b")
		c.Await("it is admitted", func() bool { return c.Node("b").Status().Admitted })
		c.Cut("a", false)
		c.Settle(all...)
		c.Expect("b", "k", "1")
	})
}
