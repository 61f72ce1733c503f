package raftlog_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/logtest"
)

// slowWrite is two syncs of 1.4 s.
const slowWrite = 2800 * time.Millisecond

// withDisks restarts the members on disks whose writes a test can delay.
func withDisks(c *logtest.Cluster) map[string]*atomic.Int64 {
	delays := map[string]*atomic.Int64{"a": {}, "b": {}, "c": {}}
	c.Stop(all...)
	c.Tune = func(o *raftlog.Options) { o.WrapDatabase = logtest.Delayed(delays[o.Store]) }
	c.Start(all...)
	c.Change("a", "k=0")
	return delays
}

// slowestChange has a store make a change every 100 ms for a minute.
func slowestChange(c *logtest.Cluster, store string) (slowest time.Duration) {
	for i, end := 0, time.Now().Add(time.Minute); time.Now().Before(end); i++ {
		began := time.Now()
		if _, err := c.Node(store).Propose(context.Background(), raftlog.Proposal{Data: fmt.Append(nil, "k=", i)}); err != nil {
			c.T.Fatalf("change %d failed after %v: %v", i, time.Since(began), err)
		}
		slowest = max(slowest, time.Since(began))
		time.Sleep(100 * time.Millisecond)
	}
	return slowest
}

func TestASlowLeaderGivesUpTheLeadOnceAndIsRelievedUntilItsDiskRecovers(t *testing.T) {
	for _, delay := range []time.Duration{slowWrite / 4, slowWrite} {
		t.Run(delay.String(), func(t *testing.T) {
			logtest.Run(t, witnesses, func(c *logtest.Cluster) {
				delays := withDisks(c)
				leader, second, _ := roles(c)
				term := c.Node(second).Status().Term
				delays[leader].Store(int64(delay))
				if slowest := slowestChange(c, second); slowest > time.Second {
					c.T.Errorf("a change took %v", slowest)
				}
				if now := c.Node(second).Status(); now.Term != term+1 || now.Leader.Store() == leader {
					c.T.Errorf("%s leads, after %d elections", now.Leader, now.Term-term)
				}
				if c.Node(leader).StandIn() == "" {
					c.T.Error("the slow member has no stand-in")
				}
				delays[leader].Store(0)
				c.Await("it needs none, though the log is idle", func() bool { return c.Node(leader).StandIn() == "" })
			})
		})
	}
}

func TestALeaderStaysIfTheLogNeedsASlowDiskAnyway(t *testing.T) {
	const delay = int64(400 * time.Millisecond)
	for name, trouble := range map[string]func(c *logtest.Cluster, delays map[string]*atomic.Int64, second, third string){
		"all are slow": func(_ *logtest.Cluster, delays map[string]*atomic.Int64, second, third string) {
			delays[second].Store(delay)
			delays[third].Store(delay)
		},
		"another is slow": func(_ *logtest.Cluster, delays map[string]*atomic.Int64, _, third string) { delays[third].Store(delay) },
		"another is away": func(c *logtest.Cluster, _ map[string]*atomic.Int64, _, third string) { c.Stop(third) },
	} {
		t.Run(name, func(t *testing.T) {
			logtest.Run(t, witnesses, func(c *logtest.Cluster) {
				delays := withDisks(c)
				leader, second, third := roles(c)
				term := c.Node(leader).Status().Term
				delays[leader].Store(delay)
				trouble(c, delays, second, third)
				slowestChange(c, second)
				if now := c.Node(leader).Status(); now.Term != term || now.StandIn != "" {
					c.T.Errorf("there were %d elections, and %q stands in", now.Term-term, now.StandIn)
				}
			})
		})
	}
}
