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

func (ch *channel) saveArchives() {
	ch.s.commits.Records = ch.AppendRecord(ch.s.commits.Records, archivesRecord, ch.archives.code)
}

func (a *archives) code(c *codec.Coder) {
	codec.Int(c, &a.unproven)
	c.Check(a.unproven >= 0, "a count of slots is negative")
	codec.Slice(c, &a.reports, commit.MaxList, func(c *codec.Coder, r *report) {
		codec.Bytes(c, &r.region)
		codec.Fixed(c, &r.id)
		codec.Int(c, &r.below)
	})
	if c.Later() {
		codec.Slice(c, &a.terms, commit.MaxList, func(c *codec.Coder, t *regionTerm) {
			codec.Bytes(c, &t.region)
			codec.Int(c, &t.keeps)
		})
	}
	if c.Later() {
		codec.Bool(c, &a.provisional)
	}
	if c.Later() {
		codec.Uint(c, &a.edition)
	}
}

func (s *Store) saveDamage() {
	s.commits.Records = commit.Append(s.commits.Records, damageRecord, s.codeDamage)
}

func (s *Store) codeDamage(c *codec.Coder) { codec.Uint(c, &s.book.Media.KeptThrough) }

// appendKeeping adds these records to a snapshot.
func (s *Store) appendKeeping(b []byte) []byte {
	for _, ch := range s.channelList {
		if len(ch.archives.reports)+len(ch.archives.terms) > 0 || ch.archives.unproven > 0 {
			b = ch.AppendRecord(b, archivesRecord, ch.archives.code)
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
