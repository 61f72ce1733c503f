package logtest

import (
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"lockstep/internal/control/raftlog"
)

// Delayed returns a raftlog.Options.WrapDatabase whose writes each wait for as many nanoseconds as delay then has.
func Delayed(delay *atomic.Int64) func(raftlog.Database) raftlog.Database {
	return func(d raftlog.Database) raftlog.Database { return delayed{d, delay} }
}

type delayed struct {
	raftlog.Database
	delay *atomic.Int64
}

func (d delayed) Set(key, value []byte) error {
	time.Sleep(time.Duration(d.delay.Load()))
	return d.Database.Set(key, value)
}

func (d delayed) StoreLogs(logs []*raft.Log) error {
	time.Sleep(time.Duration(d.delay.Load()))
	return d.Database.StoreLogs(logs)
}
