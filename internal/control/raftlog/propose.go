package raftlog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"lockstep/internal/media/timeline"

	"github.com/hashicorp/raft"
)

// ErrFailed says that a change met a bug in the state machine, and was not made.
var ErrFailed = errors.New("the change met a bug, and was not made")

// Propose implements Log.
func (m *Member) Propose(ctx context.Context, p Proposal) (Result, error) {
	return m.confirm(ctx, command{kind: changeCommand, id: p.ID, data: p.Data})
}

// Barrier implements Log. It is an entry of its own, since Raft's cheaper check of leadership also counts answers to
// heartbeats that left before the call.
func (m *Member) Barrier(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	position, _ := json.Marshal(m.replica.position()) // it has only strings and numbers
	_, err := m.commit(ctx, command{kind: barrierCommand, id: randomName(), data: position}, nil)
	return err
}

// ReportFork raises the alarm for a node that had a fork, and in the same entry makes the change, if there is one, that
// saves its takedowns and holds.
func (m *Member) ReportFork(ctx context.Context, node string, change []byte) (Result, error) {
	return m.confirm(ctx, command{kind: forkCommand, node: node, data: change})
}

// ClearForks ends the alarms that Status shows.
func (m *Member) ClearForks(ctx context.Context) error {
	_, err := m.confirm(ctx, command{kind: clearCommand})
	return err
}

func (m *Member) confirm(ctx context.Context, c command) (Result, error) {
	if len(c.id) > maxID || len(c.data) > MaxProposal {
		return Result{}, fmt.Errorf("a change may have %d bytes and its id %d, and this one has %d and %d", MaxProposal, maxID, len(c.data), len(c.id))
	}
	if c.id == "" {
		c.id = randomName()
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	outcome, err := m.commitAtMajority(ctx, c)
	if err != nil {
		return Result{}, err
	}
	if outcome.Failed {
		return Result{}, ErrFailed
	}
	m.awaitWitnesses(ctx)
	return outcome.Result, nil
}

// errRecorded ends the wait for a barrier that has become needless.
var errRecorded = errors.New("a majority has recorded the commit")

// commitAtMajority returns once a majority has recorded that a command is committed; see committed.go.
func (m *Member) commitAtMajority(ctx context.Context, c command) (receipt, error) {
	unrecorded, end := context.WithCancelCause(ctx)
	defer end(nil)
	outcome, err := m.commit(ctx, c, func() { end(errRecorded) })
	if err != nil {
		return receipt{}, err
	}
	err = unrecorded.Err()
	if err == nil {
		err = m.Barrier(unrecorded)
	}
	if err == nil || errors.Is(context.Cause(unrecorded), errRecorded) {
		return outcome, nil
	}
	return receipt{}, m.noQuorum()
}

// commit hands a command to each leader in turn until this member has applied it. Repeats do no harm.
// leaderHas, unless it is nil, is called if a leader that makes a majority with this member has applied it.
func (m *Member) commit(ctx context.Context, c command, leaderHas func()) (receipt, error) {
	applied, stop := m.replica.expect(c.id)
	defer stop()
	encoded := c.encode()
	for {
		leaderChanged := m.leaderChanged.next()
		attempt, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			if m.send(attempt, encoded, leaderHas) == nil {
				timeline.Sleep(attempt, resendAfter)
			}
			timeline.Sleep(attempt, retryAfter)
		}()
		select {
		case outcome := <-applied:
			cancel()
			return outcome, nil
		case <-leaderChanged:
		case <-attempt.Done():
		}
		cancel()
		if ctx.Err() != nil {
			return receipt{}, m.noQuorum()
		}
	}
}

func (m *Member) noQuorum() error {
	status := m.Status()
	switch {
	case status.Trouble != "":
		return fmt.Errorf("%w (at %s: %s)", ErrNoQuorum, m.Store, status.Trouble)
	case status.ID == "":
		return fmt.Errorf("%w (%s is not a member)", ErrNoQuorum, m.Store)
	}
	return ErrNoQuorum
}

// send gets an encoded command to the leader.
func (m *Member) send(ctx context.Context, encoded []byte, leaderHas func()) error {
	c := m.running()
	if c == nil {
		return raft.ErrNotLeader
	}
	leader := c.leader()
	switch leader {
	case "":
		return raft.ErrNotLeader
	case c.id:
		return m.lead(encoded)
	}
	// The request outlives a caller that has seen its entry applied, since to hang up would cost the connection.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), quorumTimeout)
	defer cancel()
	query := url.Values{"to": {string(leader)}}
	if leaderHas != nil {
		query.Set(awaitParameter, "")
	}
	answer, err := Call(ctx, m.client, http.MethodPost, leader.Store(), entriesPath+"?"+query.Encode(), encoded)
	if leaderHas != nil && err == nil && string(answer) == appliedAnswer && c.isMajorityWith(leader) {
		leaderHas()
	}
	return err
}

// lead appends an encoded command, if this member is the leader.
func (m *Member) lead(encoded []byte) error {
	c := m.running()
	if c == nil || c.State() != raft.Leader {
		return raft.ErrNotLeader
	}
	err := m.obsolete()
	if err == nil {
		c.append(encoded)
	}
	return err
}
