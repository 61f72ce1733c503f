package main

import (
	"errors"
	"io"
	"log"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store"
)

const (
	raftTick = 10 * time.Millisecond
	// startGrace keeps a site that has just started from deposing a leader that it has yet to hear.
	startGrace = time.Second
)

// decisionLog drives one Raft node. It never compacts, which only saves it work.
type decisionLog struct {
	env     store.Env
	names   []string
	me      outcome.Site
	who     contender
	apply   func([]byte)
	node    *raft.RawNode
	storage *raft.MemoryStorage

	writing     *raft.Ready
	hasWritten  bool
	applied     uint64
	ledIn       uint64 // the last term that this node led
	leaderHeard time.Duration
}

func nodeID(site outcome.Site) uint64 { return uint64(site) + 1 }

func openLog(o store.Options, me outcome.Site, who contender, apply func([]byte)) (*decisionLog, error) {
	l := &decisionLog{env: o.Env, me: me, who: who, apply: apply, storage: raft.NewMemoryStorage(), applied: 1}
	for _, s := range o.Cluster.Stores() {
		l.names = append(l.names, s.Name)
	}
	must(l.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(l.applied), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}},
	}}))
	must(l.storage.SetHardState(&raftpb.HardState{Term: new(uint64(1)), Commit: new(l.applied)}))
	for _, batch := range o.Saved.Batches {
		var m raftpb.Message
		must(proto.Unmarshal(batch, &m))
		must(errors.Join(l.storage.Append(m.Entries), l.storage.SetHardState(&raftpb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit})))
	}
	ticks := int(who.timeout / raftTick)
	config := &raft.Config{
		ID: nodeID(me), Storage: l.storage, Applied: l.applied, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		ElectionTick: ticks, HeartbeatTick: max(ticks/10, 1), PreVote: true, CheckQuorum: true,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 4096, DisableProposalForwarding: true,
	}
	if who.kind == heir { // the library's timer is only for when the heir is away too
		config.ElectionTick, config.HeartbeatTick, config.PreVote, config.CheckQuorum = max(4*ticks, 50), max(ticks/4, 1), false, false
	}
	var err error
	l.node, err = raft.NewRawNode(config)
	return l, err
}

func (l *decisionLog) leading() (term uint64, ok bool) {
	status := l.node.BasicStatus()
	return status.GetTerm(), status.RaftState == raft.StateLeader
}

func (l *decisionLog) justElected() bool {
	term, leading := l.leading()
	if !leading || term == l.ledIn {
		return false
	}
	l.ledIn = term
	return true
}

func (l *decisionLog) busy() bool { return l.writing != nil }

func (l *decisionLog) receive(b []byte, now timeline.Instant) error {
	m := new(raftpb.Message)
	if err := proto.Unmarshal(b, m); err != nil {
		return err
	}
	err := l.node.Step(m)
	if m.GetFrom() == l.node.BasicStatus().Lead {
		l.leaderHeard = now.Mono
	}
	return err
}

// tick runs the timers. intoSlot is how long ago the last slot ended.
func (l *decisionLog) tick(now timeline.Instant, intoSlot time.Duration) {
	if _, leading := l.leading(); !leading && now.Mono < startGrace {
		return
	}
	l.node.Tick()
	switch status := l.node.BasicStatus(); {
	case status.GetTerm() == 1 && status.RaftState == raft.StateFollower && l.me == l.who.leader:
		must(l.node.Campaign())
	case status.RaftState == raft.StateLeader:
		// Hand back between two bursts, when it delays nothing.
		if l.me != l.who.leader && status.LeadTransferee == raft.None && intoSlot > slotLength/3 && intoSlot < slotLength/2 {
			l.handBack()
		}
	case l.who.kind == heir && status.Lead != raft.None && now.Mono-l.leaderHeard > l.who.timeout && l.nearest(outcome.Site(status.Lead-1)):
		must(l.node.Campaign())
	}
}

// nearest reports whether this follower is the closer one, whose log is then the longer.
func (l *decisionLog) nearest(leader outcome.Site) bool {
	return siteTrips[leader][l.me] < siteTrips[leader][outcome.Sites-leader-l.me]
}

func (l *decisionLog) handBack() {
	last, err := l.storage.LastIndex()
	must(err)
	caughtUp := false
	l.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		caughtUp = caughtUp || id == nodeID(l.who.leader) && p.Match == last
	})
	if caughtUp {
		l.node.TransferLeader(nodeID(l.who.leader))
	}
}

// flush starts a write unless one is under way. What needs no write is finished at once.
func (l *decisionLog) flush() {
	for l.writing == nil && l.node.HasReady() {
		ready := l.node.Ready()
		l.writing = &ready
		must(l.storage.Append(ready.Entries))
		if !raft.IsEmptyHardState(ready.HardState) {
			must(l.storage.SetHardState(ready.HardState))
		}
		if !ready.MustSync {
			l.synced()
			continue
		}
		var w store.Write
		entries := ready.Entries
		if !l.hasWritten { // the votes log starts every life with a checkpoint
			l.hasWritten, w.Checkpoint = true, &store.Checkpoint{}
			last, _ := l.storage.LastIndex()
			entries = l.entries(1, last)
		}
		state, _, err := l.storage.InitialState()
		must(err)
		w.Records, err = proto.Marshal(&raftpb.Message{Entries: entries, Term: state.Term, Vote: state.Vote, Commit: state.Commit})
		must(err)
		l.env.Write(w)
	}
}

func (l *decisionLog) entries(after, through uint64) []*raftpb.Entry {
	if through <= after {
		return nil
	}
	entries, err := l.storage.Entries(after+1, through+1, math.MaxUint64)
	must(err)
	return entries
}

func (l *decisionLog) synced() {
	ready := l.writing
	l.writing = nil
	for _, m := range ready.Messages {
		envelope, err := proto.MarshalOptions{}.MarshalAppend([]byte{raftKind}, m)
		must(err)
		l.env.Send(l.names[m.GetTo()-1], envelope)
	}
	through := l.applied
	if n := len(ready.CommittedEntries); n > 0 {
		through = max(through, ready.CommittedEntries[n-1].GetIndex())
	}
	// A leader syncs before it sends. So a follower that has synced an entry of the leader's own term
	// knows that two of the three have it, a round trip before the leader could say so.
	state, _, err := l.storage.InitialState()
	must(err)
	if n := len(ready.Entries); n > 0 && ready.Entries[n-1].GetTerm() == state.GetTerm() && state.GetTerm() != l.ledIn {
		through = max(through, ready.Entries[n-1].GetIndex())
	}
	for _, entry := range l.entries(l.applied, through) {
		if len(entry.Data) > 0 {
			l.apply(entry.Data)
		}
	}
	l.applied = through
	l.node.Advance(*ready)
}
