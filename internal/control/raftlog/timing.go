package raftlog

import "time"

const (
	// electionTimeout is Raft's. A follower notices a lost leader within one to three of them.
	electionTimeout = 500 * time.Millisecond
	// commitEvery is how soon an idle leader tells followers that an entry is committed, within a factor of two.
	commitEvery = 20 * time.Millisecond
	// repeatEvery is how often it says so again. That stands in for heartbeats whose connection has lost a packet.
	repeatEvery = electionTimeout / 4
	// rpcTimeout bounds one Raft message, or the time in which a long one makes no progress.
	rpcTimeout = 10 * time.Second
	// snapshotEvery is how often Raft checks whether the log has grown enough for a snapshot.
	snapshotEvery = 10 * time.Second
	// stalledAfter is how long a leader's write may take before it lets another member take over.
	stalledAfter = 2 * time.Second
	// slowWrite is how long a write of a sound disk may take, beside its bytes at leastWriteRate a second. A change waits for
	// about three in a row.
	slowWrite, leastWriteRate = 300 * time.Millisecond, 20 << 20
	// slowFor is how long a disk counts as slow after a slow write, and probeEvery how often it is then tried.
	slowFor, probeEvery = 10 * time.Second, time.Second

	// quorumTimeout bounds Propose and Barrier, and leaves the API time to answer within 5 s.
	quorumTimeout = 4500 * time.Millisecond
	// resendAfter is the wait for an entry that a leader took and may have dropped.
	resendAfter = 2 * time.Second
	// appliedWait is the longest that a leader keeps a proposer's connection, in order to say that it has applied its entry.
	appliedWait = 250 * time.Millisecond
	// retryAfter is the pause after a leader or a follower could not be reached.
	retryAfter = 50 * time.Millisecond

	// askEvery is how often members exchange reports.
	askEvery = 250 * time.Millisecond
	// askTimeout bounds an exchange or a dial. A report that is older no longer shows that its member is alive.
	askTimeout = 1500 * time.Millisecond
	// behindAfter is how long a member may lack a committed entry, and still count as in touch with the quorum.
	behindAfter = 3 * time.Second
	// admissionWait is how long a starting member gives all members and witnesses to speak before it settles for less.
	admissionWait = 2 * time.Second
	// witnessWait is the longest that a confirmation waits for witnesses, while a member is absent.
	witnessWait = 500 * time.Millisecond
	// LongPoll is the longest that a member keeps a witness's or a follower's request before it says that nothing is new.
	LongPoll = 2 * time.Second

	// firstRestart is the pause before a member in trouble tries again. It doubles up to lastRestart.
	firstRestart = 500 * time.Millisecond
	lastRestart  = 15 * time.Second
)
