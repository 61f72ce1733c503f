package store

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/witness"
	"lockstep/internal/store/policy"
)

// blockSize is the least that a write adds to the log.
const blockSize = 4096

// batch is records, and what must wait until they are durable.
type batch struct {
	records []byte
	waiters []func()
	freed   []Location
	stamp   witness.Stamp
}

// commits is the group commit: one batch is being written while the next gathers. Messages wait
// with the batch that they were made in, so no rule elsewhere has to think about syncing.
type commits struct {
	next    batch
	writing *batch
	beganAt time.Duration
	synced  witness.Stamp

	ledger           []byte // the outcomes in the log, which the next checkpoint moves to a file
	ledgerNumber     uint32 // of that file
	logged, snapshot int    // bytes since the last checkpoint, and in it
	checkpointDue    bool
}

// AfterSync calls f once everything that the store has taken so far is durable.
func (s *Store) AfterSync(f func()) { s.commits.next.waiters = append(s.commits.next.waiters, f) }

// Flush starts a write unless one is under way. What needs no write goes out at once.
func (s *Store) Flush(now timeline.Instant) {
	s.advance(now)
	c := &s.commits
	if c.writing != nil {
		return
	}
	for _, p := range s.peerList {
		p.writing = p.next.Take()
	}
	if len(c.next.records) == 0 && !c.checkpointDue {
		done := c.next
		c.next = batch{records: done.records}
		s.finish(&done)
		return
	}
	s.history.Now.Position++
	w := s.nextWrite()
	writing := c.next
	writing.stamp = s.history.Now
	c.next, c.writing, c.beganAt = batch{records: make([]byte, 0, len(writing.records))}, &writing, s.now.Mono
	s.counters.Writes++
	s.env.Write(w)
}

// Synced says that the last Write is durable.
func (s *Store) Synced(now timeline.Instant) {
	s.advance(now)
	done := s.commits.writing
	s.commits.writing, s.commits.synced = nil, done.stamp
	s.finish(done)
	s.Flush(now)
}

func (s *Store) nextWrite() Write {
	c := &s.commits
	if !c.checkpointDue {
		for _, p := range s.peerList {
			if p.stamp != p.savedStamp {
				c.next.records = p.appendStamp(c.next.records)
			}
		}
		c.logged += 2 * (len(c.next.records) + blockSize) // the log writes it twice
		return Write{Records: c.next.records}
	}
	s.emptyLedgers()
	checkpoint := &Checkpoint{Number: c.ledgerNumber, Ledger: s.appendFingerprints(c.ledger), Keep: s.files.ledgersInUse()}
	c.ledger, c.ledgerNumber = nil, c.ledgerNumber+1
	snapshot := s.snapshot()
	c.checkpointDue, c.logged, c.snapshot = false, 0, len(snapshot)
	s.counters.Checkpoints++
	return Write{Records: snapshot, Checkpoint: checkpoint}
}

func (s *Store) finish(b *batch) {
	for _, p := range s.peerList {
		for _, body := range p.writing {
			s.send(p, body)
			p.next.Reuse(body)
		}
		p.writing = nil
	}
	for _, at := range b.freed {
		s.files.media.Freed(at)
	}
	for _, f := range b.waiters {
		f()
	}
}

// planCheckpoint waits for a lull if it can, because votes queue behind a checkpoint.
func (s *Store) planCheckpoint() {
	c, slack := &s.commits, policy.CheckpointAfter
	if room := s.disk.room; room.Urgent { // the last room is counted in media files, and the log must not grow into it
		slack = min(slack, int(room.FileSize/4))
	}
	if limit := slack + 2*c.snapshot; c.logged > limit && (s.since(c.beganAt) >= policy.Lull || c.logged > 2*limit) {
		c.checkpointDue = true
	}
}
