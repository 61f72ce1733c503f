package raftlog

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"lockstep/internal/control/raftlog/membership"
)

const (
	batchEntries = 512
	rpcsInFlight = 32
	// A snapshot is taken after this many entries or bytes. It costs in proportion to the whole state, so it is rare:
	// once a minute at 500 changes a second.
	snapshotEntries = 1 << 15
	snapshotBytes   = 256 << 20
	// trailingEntries are kept below a snapshot, so that a follower that is a little behind does not need it.
	trailingEntries = 1 << 13
)

// consensus is one run of Raft on one folder. It ends with the context that startRaft was given.
type consensus struct {
	*raft.Raft
	id      membership.ID
	floor   membership.Floor
	stream  *stream
	network *raft.NetworkTransport
	inbox   chan raft.RPC
	now     func() time.Time
}

// startRaft returns once Raft runs. Any failure, now or later, goes to stop.
func (m *Member) startRaft(ctx context.Context, stop context.CancelCauseFunc, f *folder, floor membership.Floor) *consensus {
	c := &consensus{id: f.ID, floor: floor, inbox: make(chan raft.RPC), now: m.Now}
	c.stream = &stream{ctx: ctx, id: f.ID, generation: f.Generation.ID, dial: m.Dial, accepted: make(chan net.Conn), closed: make(chan struct{})}
	logger := hclog.FromStandardLogger(slog.NewLogLogger(m.Log.Handler(), slog.LevelDebug), &hclog.LoggerOptions{Level: hclog.Info})
	network := raft.NewNetworkTransportWithConfig(&raft.NetworkTransportConfig{
		Stream: c.stream, Logger: logger, MaxPool: 3, MaxRPCsInFlight: rpcsInFlight, Timeout: rpcTimeout,
	})
	c.network = network
	context.AfterFunc(ctx, func() { _ = network.Close() })
	started := make(chan struct{})
	t := &transport{
		NetworkTransport: network, ctx: ctx, inbox: c.inbox, stalled: f.db.stalled, answered: make(chan raft.RPC, 1),
		term: func() uint64 {
			if <-started; c.Raft == nil {
				return 0
			}
			return c.CurrentTerm()
		},
		floor: func() membership.Floor { return floor.Raise(f.Generation, m.witnesses.claims(time.Time{})) },
		leading: func(term uint64, follower raft.ServerID) bool {
			<-started
			return c.leading(term, follower)
		},
	}
	go t.screen()

	g := guard{f.db, m.replica, stop}
	go func() { // on a goroutine that the guard may end
		defer close(started)
		term, last := f.db.state()
		_ = g.SetUint64(termKey, max(term, last.Term, floor.Term))
		running, err := raft.NewRaft(m.raftConfig(f.ID, logger), fsm{g}, g, g, snapshots{f.snapshots, g}, t)
		g.must(err)
		c.Raft = running
	}()
	<-started
	if c.Raft == nil {
		return nil
	}
	c.RegisterObserver(raft.NewObserver(nil, false, func(o *raft.Observation) bool {
		_, isLeader := o.Data.(raft.LeaderObservation)
		if isLeader {
			m.leaderChanged.notify()
		}
		return false
	}))
	return c
}

func (m *Member) raftConfig(id membership.ID, logger hclog.Logger) *raft.Config {
	c := raft.DefaultConfig()
	c.LocalID, c.Logger, c.NoLegacyTelemetry = raft.ServerID(id), logger, true
	c.HeartbeatTimeout, c.ElectionTimeout, c.LeaderLeaseTimeout = electionTimeout, electionTimeout, electionTimeout
	c.CommitTimeout, c.BatchApplyCh, c.MaxAppendEntries = commitEvery, true, batchEntries
	c.SnapshotInterval, c.SnapshotThreshold, c.TrailingLogs = snapshotEvery, snapshotEntries, trailingEntries
	if m.SnapshotAfter > 0 {
		c.SnapshotInterval, c.SnapshotThreshold, c.TrailingLogs = askEvery, m.SnapshotAfter, m.SnapshotAfter/4
	}
	c.NoSnapshotRestoreOnStart = true // opening the folder did that
	c.ShutdownOnRemove = false
	return c
}

func (c *consensus) leader() membership.ID {
	_, id := c.LeaderWithID()
	return membership.ID(id)
}

func (c *consensus) servers() raft.Configuration { return c.GetConfiguration().Configuration() }

func (c *consensus) leading(term uint64, follower raft.ServerID) bool {
	listed := slices.ContainsFunc(c.servers().Servers, func(s raft.Server) bool { return s.ID == follower })
	return listed && c.State() == raft.Leader && c.CurrentTerm() == term
}

// isMajorityWith reports whether this member and one other are most of the voters.
func (c *consensus) isMajorityWith(other membership.ID) bool {
	var voters []membership.ID
	for _, s := range serversOf(c.servers()) {
		if s.Voter {
			voters = append(voters, s.ID)
		}
	}
	return len(voters) <= 3 && slices.Contains(voters, c.id) && slices.Contains(voters, other)
}

// adoptTerm raises Raft's term to another member's, by a request for a vote that cannot be granted. A leader that meets
// a higher term steps down without learning it, so after a member's jump the others would elect and lose leaders for ever.
func (c *consensus) adoptTerm(term uint64) {
	request := &raft.RequestVoteRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}, Term: term, LeadershipTransfer: true}
	select {
	case c.inbox <- raft.RPC{Command: request, RespChan: make(chan raft.RPCResponse, 1)}:
	case <-time.After(retryAfter):
	}
}

// askToStand has a voter call an election at once, in which the others vote though they have a leader. That is always safe.
func (c *consensus) askToStand(voter membership.ID) {
	request := &raft.TimeoutNowRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}}
	_ = c.network.TimeoutNow(raft.ServerID(voter), raft.ServerAddress(voter), request, new(raft.TimeoutNowResponse)) // the next report shows whether it worked
}

// take starts a change of the members. Whether it worked shows in the next report.
func (c *consensus) take(step membership.Step) {
	id, address := raft.ServerID(step.ID), raft.ServerAddress(step.ID)
	switch step.Action {
	case membership.AddLearner:
		c.AddNonvoter(id, address, 0, retryAfter)
	case membership.Promote:
		c.AddVoter(id, address, 0, retryAfter)
	case membership.StepDown:
		c.LeadershipTransfer()
	case membership.Remove:
		c.RemoveServer(id, 0, retryAfter)
	}
}

// append starts to replicate an encoded command. Whoever proposed it sees it arrive, or sends it again.
func (c *consensus) append(encoded []byte) {
	c.Apply(stamped(encoded, c.now()), askTimeout)
}

func serversOf(configuration raft.Configuration) []membership.Server {
	var servers []membership.Server
	for _, s := range configuration.Servers {
		servers = append(servers, membership.Server{ID: membership.ID(s.ID), Voter: s.Suffrage == raft.Voter})
	}
	return servers
}
