package raftlog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"
)

// countingPipeline counts the requests that reach the network.
type countingPipeline struct {
	raft.AppendPipeline
	sent int
}

func (c *countingPipeline) AppendEntries(*raft.AppendEntriesRequest, *raft.AppendEntriesResponse) (future raft.AppendFuture, err error) {
	c.sent++
	return future, err
}

func TestAnIdleLeaderSendsAllNewsAndFewRepeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &countingPipeline{}
		p := &pipeline{AppendPipeline: network, stalled: func() bool { return false }}
		for _, step := range []struct {
			name                string
			after               time.Duration
			previous, committed uint64
			entries, want       int
		}{
			{"the first", 0, 7, 7, 0, 1},
			{"a repeat", commitEvery, 7, 7, 0, 0},
			{"an entry", 0, 7, 7, 1, 1},
			{"what follows it", commitEvery, 8, 7, 0, 1},
			{"its commitment", commitEvery, 8, 8, 0, 1},
			{"an early repeat", repeatEvery - 1, 8, 8, 0, 0},
			{"a repeat that is due", 1, 8, 8, 0, 1},
		} {
			time.Sleep(step.after)
			network.sent = 0
			r := &raft.AppendEntriesRequest{Term: 2, PrevLogEntry: step.previous, LeaderCommitIndex: step.committed, Entries: make([]*raft.Log, step.entries)}
			_, err := p.AppendEntries(r, nil)
			if err != nil || network.sent != step.want {
				t.Errorf("%s: sent %d, with error %v; expected %d", step.name, network.sent, err, step.want)
			}
		}
	})
}
