package raftlog_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/logtest"
)

func TestASnapshotThatCannotBeReadForAWhileDiscardsNothing(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		c.Change("a", "k=1")
		c.Settle(all...)
		c.Stop("a", "b")
		files, _ := filepath.Glob(c.Dir("[ab]/member/snapshots/*/meta.json"))
		for _, file := range files { // a link to itself fails even for root
			c.Must(os.Rename(file, file+".real"))
			c.Must(os.Symlink(file, file))
		}
		c.Start("a", "b")
		time.Sleep(5 * time.Second)
		for _, file := range files {
			c.Must(os.Rename(file+".real", file))
		}
		c.Expect("a", "k", "1")
	})
}

// slowConn writes a megabyte a second, while slow is set.
type slowConn struct {
	net.Conn
	slow *atomic.Bool
}

func (c slowConn) Write(b []byte) (written int, _ error) {
	for piece := range slices.Chunk(b, 64<<10) {
		if c.slow.Load() {
			time.Sleep(time.Duration(len(piece)) * time.Microsecond)
		}
		n, err := c.Conn.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func TestAMemberCatchesUpOverASlowLinkAndIsNoSpareUntilThen(t *testing.T) {
	for name, entries := range map[string]int{"many entries": 100, "one entry": 1} {
		t.Run(name, func(t *testing.T) {
			logtest.Run(t, nil, func(c *logtest.Cluster) {
				var slow atomic.Bool
				c.Stop(all...)
				c.Tune = func(o *raftlog.Options) {
					dial := o.Dial
					o.SnapshotAfter, o.Dial = 0, func(ctx context.Context, to string) (net.Conn, error) {
						conn, err := dial(ctx, to)
						if err != nil {
							return nil, err
						}
						return slowConn{conn, &slow}, nil
					}
				}
				c.Start(all...)
				leader, _, third := roles(c)
				c.Cut(third, true)
				c.Change(leader, slices.Repeat([]string{"bulk=" + strings.Repeat("x", 14e6/entries)}, entries)...)
				c.Change(leader, "k=1")
				slow.Store(true)
				c.Cut(third, false)
				time.Sleep(6 * time.Second)
				if c.Node(third).Current() {
					t.Error("it counts as up to date before the entries can have arrived")
				}
				c.Await("it has caught up", func() bool { return c.Node(third).Table.Get("k") == "1" && c.Node(third).Current() })
			})
		})
	}
}

func TestEarlierMembersCanBeStoppedOnceTheLogIsHandedOver(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		next := []string{"d", "e", "f"}
		c.Start(next...)
		c.Change("a", "members=d,e,f")
		waiting, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if !c.Node("a").AwaitHandover(waiting, next) {
			t.Fatal("it was not handed over")
		}
		c.Stop(all...)
		c.Change("d", "k=1")
		c.Settle(next...)
	})
}
