package store

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/commit"
	"lockstep/internal/store/health"
	"lockstep/internal/store/late"
	"lockstep/internal/store/latecopy"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/scrub"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/statelog"
)

// snapshot is the records of all that a store has but its ledger. It is taken a few channels at a tick, while the store goes on.
//
// Invariant: each channel that it has taken has its state as it was then, followed by every record that it has saved since, outcomes
// aside. So each reads back as it would from a checkpoint of its own and the log after that.
type snapshot struct {
	channels map[uint64]*channelRecords // the first so many of the store's list
	followed int                        // bytes of the gathering batch that it has looked at
	sparse   slots.SparseLedgers
	paging   slots.Paging
	scratch  []byte
	whole    bool // the next write is to end it
}

type channelRecords struct{ state, since []byte }

func (s *Store) newSnapshot() *snapshot {
	return &snapshot{channels: map[uint64]*channelRecords{}, sparse: s.book.SparseLedgers(), paging: slots.Paging{ToLedger: s.gate.Writes(outcome.Accounted)}}
}

// Drafted says that the host has written the last Draft.
func (s *Store) Drafted(now timeline.Instant) {
	s.commits.SwitchToDraft()
	s.Flush(now)
}

// planCheckpoint begins one, unless one is under way.
func (s *Store) planCheckpoint() {
	if s.snapshot == nil && !s.commits.HasDraft() && !s.self.CannotWrite {
		s.snapshot = s.newSnapshot()
	}
}

// tickCheckpoint gives the checkpoint its share of a tick.
func (s *Store) tickCheckpoint() {
	if s.commits.Outgrown(&s.book.Room) {
		s.planCheckpoint()
	}
	shot := s.snapshot
	if shot == nil {
		return
	}
	shot.whole = len(shot.channels) == len(s.channelList)
	for effort := 0; effort < policy.SnapshotEffort && len(shot.channels) < len(s.channelList); {
		effort += shot.take(s.channelList[len(shot.channels)])
	}
}

// take adds a channel, and returns about how many bytes that has touched.
func (shot *snapshot) take(ch *channel) (effort int) {
	effort = ch.EmptyLedgers(shot.sparse)
	shot.follow(ch.Commits.Records)
	shot.scratch = ch.appendSnapshot(shot.scratch[:0], &shot.paging)
	shot.channels[ch.ID] = &channelRecords{state: slices.Clone(shot.scratch)}
	return effort + len(shot.scratch)
}

// follow adds what the gathering batch has gained to the channels that are taken.
func (shot *snapshot) follow(batch []byte) {
	for c := codec.Reader(batch[shot.followed:]); c.More(); {
		rest := c.Buf
		var kind uint8
		codec.Uint(c, &kind)
		frame := c.BeginFrame()
		id, ofChannel := channelOfRecord(kind-commit.Framed, c)
		c.EndFrame(frame)
		if taken := shot.channels[id]; ofChannel && taken != nil {
			taken.since = append(taken.since, rest[:len(rest)-len(c.Buf)]...)
		}
	}
	shot.followed = len(batch)
}

// channelOfRecord returns the channel among whose records a snapshot has those of that kind, if any.
func channelOfRecord(kind uint8, c *codec.Coder) (id uint64, ofChannel bool) {
	switch kind {
	case slots.EntryRecord, selfRecord, health.StampRecord, slots.SuspectRecord, scrub.DamageRecord:
		return 0, false
	case latecopy.LateRecord:
		var r late.Record
		r.Code(c)
		return r.Channel, true
	}
	codec.Fixed(c, &id)
	return id, true
}

// endSnapshot takes whatever the snapshot lacks, and returns the checkpoint. It stands for the gathering batch too.
func (s *Store) endSnapshot() *statelog.Draft {
	shot := s.snapshot
	shot.follow(s.commits.Records)
	var channels [][]byte
	for _, ch := range s.channelList {
		if shot.channels[ch.ID] == nil {
			shot.take(ch)
		}
		channels = append(channels, shot.channels[ch.ID].state, shot.channels[ch.ID].since)
	}
	d := s.book.CloseLedger(&shot.paging)

	own := s.appendSelf(nil)
	for _, p := range s.peers.All() {
		own = p.AppendStamp(own)
	}
	troubles := s.book.Suspects.AppendSnapshot(nil)
	if s.Damaged() {
		troubles = commit.Append(troubles, scrub.DamageRecord, s.scrub.CodeDamage)
	}
	d.Snapshot = slices.Concat([][]byte{own}, channels, [][]byte{troubles})
	s.snapshot = nil
	s.counters.Checkpoints++
	return d
}

func (ch *channel) appendSnapshot(b []byte, paging *slots.Paging) []byte {
	b = ch.appendState(b)
	b = ch.blackouts.AppendPast(ch.blackouts.AppendSnapshot(ch.keys.AppendSnapshot(b)))
	if !ch.anchors.IsBlank() {
		b = ch.appendAnchors(b)
	}
	for _, t := range ch.tracks {
		b = t.AppendSnapshot(b, paging)
	}
	b = ch.cues.AppendSignals(ch.retention.AppendSnapshot(ch.report.AppendSnapshot(b)))
	return ch.lateCopies.AppendSnapshot(b)
}
