package store

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/protocol/fields"
)

// The records of what a store keeps and frees. The numbers and layouts are a released format.
const (
	archivesRecord uint8 = iota + 20
	suspectRecord
	damageRecord
)

func (ch *channel) saveArchives() {
	ch.s.commits.next.records = ch.appendRecord(ch.s.commits.next.records, archivesRecord, ch.archives.code)
}

func (a *archives) code(c *codec.Coder) {
	codec.Int(c, &a.unproven)
	c.Check(a.unproven >= 0, "a count of slots is negative")
	codec.Slice(c, &a.reports, maxRanges, func(c *codec.Coder, r *report) {
		codec.Bytes(c, &r.region)
		codec.Fixed(c, &r.id)
		codec.Int(c, &r.below)
	})
	if c.Later() {
		codec.Slice(c, &a.terms, maxRanges, func(c *codec.Coder, t *regionTerm) {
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

func (u suspect) appendRecord(b []byte) []byte { return u.t.appendRecord(b, suspectRecord, u.code) }

func (u *suspect) code(c *codec.Coder) {
	codec.Int(c, &u.slot)
	fields.Value(c, &u.Value)
	u.At.Code(c)
	c.Check(u.slot >= 0 && !u.IsGap(), "a suspect copy is of no segment")
}

func (s *Store) saveDamage() {
	s.commits.next.records = appendRecord(s.commits.next.records, damageRecord, s.codeDamage)
}

func (s *Store) codeDamage(c *codec.Coder) { codec.Uint(c, &s.files.media.KeptThrough) }

// appendKeeping adds these records to a snapshot.
func (s *Store) appendKeeping(b []byte) []byte {
	for _, ch := range s.channelList {
		if len(ch.archives.reports)+len(ch.archives.terms) > 0 || ch.archives.unproven > 0 {
			b = ch.appendRecord(b, archivesRecord, ch.archives.code)
		}
		b = ch.appendSignals(b)
	}
	for _, u := range s.disk.suspects.queue {
		b = u.appendRecord(b)
	}
	b = s.appendLate(b)
	if s.Damaged() {
		b = appendRecord(b, damageRecord, s.codeDamage)
	}
	return b
}

func (t *track) replaySuspect(c *codec.Coder) {
	u := suspect{place: place{t: t}}
	if u.code(c); c.Err() == nil {
		t.ch.s.disk.suspects.add(u)
		t.ch.s.scrub.alarm(t.ch.s.now.Mono) // at the usual pace, hundreds would take minutes to try
	}
}
