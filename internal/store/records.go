package store

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/store/commit"
	"lockstep/internal/store/membership"
)

// A record is a kind and its fields, and replaces what earlier records said of the same thing. The
// numbers and layouts are a released format. Each part has kinds of its own, and Store.replay lists them all.
const (
	selfRecord    uint8 = 1
	channelRecord uint8 = 3
)

// Format returns the first write for a store of a new cluster.
func Format() Write { return FormatFrom(0) }

// FormatFrom returns the first write for a store that may have voted on channels that are older than its memory.
func FormatFrom(memory voterset.Memory) Write {
	var s Store
	s.member.Memory = memory
	return Write{Records: s.appendSelf(nil), Checkpoint: &Checkpoint{}}
}

func (s *Store) saveSelf() {
	s.commits.SwitchToDraft()
	s.commits.Records = s.appendSelf(s.commits.Records)
}

func (ch *channel) save() {
	ch.s.commits.Records = ch.appendState(ch.s.commits.Records)
}

// appendSelf adds the first record of every snapshot. A release that does not read its version refuses the disk.
func (s *Store) appendSelf(b []byte) []byte {
	version, name := s.gate.Version(), s.name
	return commit.Append(b, selfRecord, func(c *codec.Coder) {
		codec.Uint(c, &version)
		s.codeSelf(c, &name)
	})
}

func (s *Store) codeSelf(c *codec.Coder, name *string) {
	codec.Bytes(c, name)
	s.history.Code(c)
	codec.Bool(c, &s.lostState)
	codec.Uint(c, &s.commits.LedgerNumber)
	memoryLost := s.member.Memory == voterset.Lost
	if c.Version == 1 {
		memoryLost = s.lostState
	} else {
		codec.Int(c, new(int64)) // retired
		codec.Bool(c, &memoryLost)
	}
	if c.Reading() { // earlier releases knew no channel that the log has created
		s.member.Memory = voterset.Memory(min(s.history.Now.Incarnation, 1))
	}
	if c.Version != 1 && c.Later() {
		codec.Int(c, new(int64)) // likewise
	}
	if c.Version != 1 && c.Later() {
		s.gate.Code(c)
	}
	if c.Version != 1 && c.Later() {
		codec.Uint(c, &s.member.Memory)
	}
	if s.gate.Writes(outcome.Recorded) && c.Later() {
		s.disk.CodeGivenUp(c)
	}
	if memoryLost {
		s.member.Memory = voterset.Lost
	}
}

func (ch *channel) appendState(b []byte) []byte { return ch.AppendRecord(b, channelRecord, ch.code) }

func (ch *channel) code(c *codec.Coder) {
	if c.Reading() {
		ch.FirstLedger = 0 // an earlier release's record has none
	}
	codec.Fixed(c, &ch.Fingerprint)
	codec.Bytes(c, &ch.Halted)
	codec.Int(c, &ch.Source.Offset)
	ch.savedOffset = ch.Source.Offset
	fields.Bookmark(c, &ch.LowWatermark)
	ch.retention.Archives.CodeMarks(c)
	ch.voters.Code(c)
	if c.Version == 1 {
		return
	}
	if c.Later() {
		ch.recall.CodeUncompared(c)
	}
	if c.Later() {
		membership.SkipGuessedGain(c)
	}
	if c.Later() {
		ch.voters.CodeLastPlan(c)
		codec.Uint(c, &ch.FirstLedger)
	}
}
