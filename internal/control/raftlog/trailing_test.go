package raftlog_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/logtest"
)

func TestFewLargeEntriesAreKeptBelowASnapshot(t *testing.T) {
	logtest.Run(t, witnesses, func(c *logtest.Cluster) {
		var db atomic.Value
		c.Tune = func(o *raftlog.Options) {
			o.TrailingBytes = 3500
			o.WrapDatabase = func(d raftlog.Database) raftlog.Database {
				db.Store(d)
				return d
			}
		}
		c.Stop("a")
		c.Start("a")
		c.Settle(all...)
		var first, last uint64
		for first < 10 {
			c.Change("a", "k="+strings.Repeat("x", 1000))
			time.Sleep(time.Second)
			first, _ = db.Load().(raftlog.Database).FirstIndex()
			last, _ = db.Load().(raftlog.Database).LastIndex()
		}
		kept := 0
		for index := first; index <= last; index++ {
			var entry raft.Log
			if db.Load().(raftlog.Database).GetLog(index, &entry) != nil || len(entry.Data) > 1000 { // a barrier follows each
				kept++
			}
		}
		if kept > 3 {
			c.T.Errorf("%d large entries are kept", kept)
		}
	})
}
