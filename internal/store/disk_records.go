package store

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/store/commit"
)

// The records of what a store keeps and frees. The numbers and layouts are a released format.
const (
	archivesRecord uint8 = 20
	damageRecord   uint8 = 22
)

func (s *Store) saveDamage() {
	s.commits.Records = commit.Append(s.commits.Records, damageRecord, s.codeDamage)
}

func (s *Store) codeDamage(c *codec.Coder) { codec.Uint(c, &s.book.Media.KeptThrough) }

// appendKeeping adds these records to a snapshot.
func (s *Store) appendKeeping(b []byte) []byte {
	for _, ch := range s.channelList {
		if ch.archives.HasRecord() {
			b = ch.appendArchives(b)
		}
		b = ch.appendSignals(b)
	}
	b = s.book.Suspects.AppendSnapshot(b)
	b = s.appendLate(b)
	if s.Damaged() {
		b = commit.Append(b, damageRecord, s.codeDamage)
	}
	return b
}
