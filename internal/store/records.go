package store

import (
	"slices"

	"lockstep/internal/codec"
	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/span"
	"lockstep/internal/timeline"
)

// recordsVersion is in the first record of every snapshot.
const recordsVersion = 1

// A record is a kind and its fields, and replaces what earlier records said of the same thing. The
// numbers and layouts are a released format.
const (
	selfRecord uint8 = iota + 1
	stampRecord
	channelRecord
	initsRecord
	runRecord
	entryRecord
	fingerprintRecord
)

// maxRanges bounds the lists of grants, fences and marks in a record.
const maxRanges = 1 << 20

// Format returns the first write for a store of a new cluster.
func Format() Write {
	return Write{Records: new(Store).appendSelf(nil), Checkpoint: &Checkpoint{}}
}

func (s *Store) saveSelf() { s.commits.next.records = s.appendSelf(s.commits.next.records) }

func (ch *channel) save() {
	ch.s.commits.next.records = ch.appendState(ch.s.commits.next.records)
}

func (t *track) saveInits() {
	t.ch.s.commits.next.records = t.appendInits(t.ch.s.commits.next.records)
}

func (t *track) saveRun(r *span.Span[run]) {
	t.ch.s.commits.next.records = t.appendRun(t.ch.s.commits.next.records, r)
}

func (t *track) saveEntry(from, to timeline.Slot, e entry) {
	commits := &t.ch.s.commits
	c := t.begin(commits.next.records, entryRecord)
	codeEntry(&c, &from, &to, &e)
	commits.ledger = append(commits.ledger, c.Buf[len(commits.next.records):]...)
	commits.next.records = c.Buf
}

// appendFingerprints names the timelines of a ledger's entries, for a disk that loses its snapshot.
func (s *Store) appendFingerprints(ledger []byte) []byte {
	c := codec.Coder{Buf: ledger}
	for _, ch := range s.channelList {
		if slices.ContainsFunc(ch.tracks, func(t *track) bool { return len(t.ledger) > 0 || t.inits.decided != nil }) {
			c.Buf = append(c.Buf, fingerprintRecord)
			codec.Fixed(&c, &ch.id)
			codec.Fixed(&c, &ch.fingerprint)
		}
	}
	return c.Buf
}

// snapshot returns records for everything but the ledger.
func (s *Store) snapshot() []byte {
	b := s.appendSelf(nil)
	for _, p := range s.peerList {
		b = p.appendStamp(b)
	}
	for _, ch := range s.channelList {
		b = ch.appendState(b)
		for _, t := range ch.tracks {
			if t.inits.own != nil || t.inits.decided != nil || t.inits.held != nil {
				b = t.appendInits(b)
			}
			for i := range t.open {
				if r := &t.open[i]; r.Val.Mine().Binding() || !r.Val.copies[0].IsGap() {
					b = t.appendRun(b, r)
				}
			}
		}
	}
	return b
}

func (s *Store) appendSelf(b []byte) []byte {
	c, version, name := codec.Coder{Buf: append(b, selfRecord)}, uint8(recordsVersion), s.name
	codec.Uint(&c, &version)
	s.codeSelf(&c, &name)
	return c.Buf
}

func (s *Store) codeSelf(c *codec.Coder, name *string) {
	codec.Bytes(c, name)
	s.history.Code(c)
	codec.Bool(c, &s.forgot)
	codec.Uint(c, &s.commits.ledgerNumber)
}

func (p *peer) appendStamp(b []byte) []byte {
	c := codec.Coder{Buf: append(b, stampRecord)}
	codec.Bytes(&c, &p.name)
	p.stamp.Code(&c)
	p.savedStamp = p.stamp
	return c.Buf
}

func (ch *channel) appendState(b []byte) []byte {
	c := codec.Coder{Buf: append(b, channelRecord)}
	codec.Fixed(&c, &ch.id)
	ch.code(&c)
	return c.Buf
}

func (ch *channel) code(c *codec.Coder) {
	codec.Fixed(c, &ch.fingerprint)
	codec.Bytes(c, &ch.halted)
	codec.Int(c, &ch.clock.Offset)
	ch.savedOffset = ch.clock.Offset
	codec.Mark(c, &ch.floor)
	codec.Slice(c, &ch.archived, maxRanges, codec.Mark)
	codeSpans(c, &ch.grants, codec.Int)
	for site := range ch.fences {
		codeSpans(c, &ch.fences[site], codec.Fixed)
	}
}

func codeSpans[T any](c *codec.Coder, m *span.Map[T], value func(*codec.Coder, *T)) {
	end := config.Always
	codec.Slice(c, m, maxRanges, func(c *codec.Coder, s *span.Span[T]) {
		codec.Range(c, &s.From, &s.To)
		value(c, &s.Val)
		c.Check(s.From >= end, "ranges of slots are out of order")
		end = s.To
	})
}

func (t *track) begin(b []byte, kind uint8) codec.Coder {
	c := codec.Coder{Buf: append(b, kind)}
	codec.Fixed(&c, &t.ch.id)
	codec.Uint(&c, &t.index)
	return c
}

func (t *track) appendInits(b []byte) []byte {
	c := t.begin(b, initsRecord)
	t.inits.code(&c)
	return c.Buf
}

// code spares the bytes of own in the usual case, in which they are the decided ones.
func (in *inits) code(c *codec.Coder) {
	ownDecided := in.decided != nil && in.usable()
	codec.Bytes(c, &in.decided)
	if codec.Bool(c, &ownDecided); ownDecided {
		in.own = in.decided
	} else {
		codec.Bytes(c, &in.own)
	}
	codec.Slice(c, &in.held, maxRanges, codec.Bytes)
	for _, segment := range []*[]byte{&in.own, &in.decided} {
		if len(*segment) == 0 {
			*segment = nil
		}
	}
}

func (t *track) appendRun(b []byte, r *span.Span[run]) []byte {
	c := t.begin(b, runRecord)
	codeRun(&c, r)
	return c.Buf
}

func codeRun(c *codec.Coder, sp *span.Span[run]) {
	r := &sp.Val
	codec.Range(c, &sp.From, &sp.To)
	codec.Record(c, &r.Records[r.Me])
	codeOwn(c, &r.own)
	codec.Value(c, &r.ownValue)
	for i := range r.copies {
		if codec.Value(c, &r.copies[i].Value); !r.copies[i].IsGap() {
			r.copies[i].At.code(c)
		}
	}
}

func codeEntry(c *codec.Coder, from, to *timeline.Slot, e *entry) {
	codec.Range(c, from, to)
	codec.Choice(c, &e.Choice)
	codeOwn(c, &e.own)
	if codec.Bool(c, &e.held); e.held {
		e.at.code(c)
	}
	c.Check(*to == *from+1 || e.Value == outcome.Value{}, "one segment is named for many slots")
}

func codeOwn(c *codec.Coder, o *own) {
	codec.Uint(c, o)
	c.Check(*o <= ownChosen, "a copy's state is unknown")
}

func (at *Location) code(c *codec.Coder) {
	codec.Uint(c, &at.First)
	codec.Uint(c, &at.File)
	codec.Uint(c, &at.Offset)
	c.Check(at.First <= at.File && at.File-at.First < 1<<16 && at.File+1 != 0, "a copy's files are out of order")
}
