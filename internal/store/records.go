package store

import (
	"cmp"
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/fields"
)

// framed is added to the kind of every record since version 2, whose fields are a codec.Frame. A file
// may hold records of both versions, since a checkpoint moves entries into its ledger unchanged.
const framed uint8 = 64

// A record is a kind and its fields, and replaces what earlier records said of the same thing. The
// numbers and layouts are a released format.
const (
	selfRecord uint8 = iota + 1
	stampRecord
	channelRecord
	onlyInitRecord // read, and no longer written
	rangeRecord
	entryRecord
	fingerprintRecord
	initRecord
)

// maxRanges bounds the lists of grants and marks in a record.
const maxRanges = 1 << 20

// appendRecord adds a record to b.
func appendRecord(b []byte, kind uint8, code func(*codec.Coder)) []byte {
	c := codec.Coder{Buf: append(b, framed+kind)}
	frame := c.BeginFrame()
	code(&c)
	c.EndFrame(frame)
	return c.Buf
}

// Format returns the first write for a store of a new cluster.
func Format() Write {
	s := Store{gate: gate{presumed: outcome.Newest}}
	return Write{Records: s.appendSelf(nil), Checkpoint: &Checkpoint{}}
}

func (s *Store) saveSelf() { s.commits.next.records = s.appendSelf(s.commits.next.records) }

func (ch *channel) save() {
	ch.s.commits.next.records = ch.appendState(ch.s.commits.next.records)
}

func (t *track) saveInit(d outcome.Digest) {
	t.ch.s.commits.next.records = t.appendInit(t.ch.s.commits.next.records, d)
}

func (t *track) saveRange(r *openSpan) {
	t.ch.s.commits.next.records = t.appendRange(t.ch.s.commits.next.records, r)
}

func (t *track) saveEntry(from, to timeline.Slot, e entry) {
	commits := &t.ch.s.commits
	records := t.appendRecord(commits.next.records, entryRecord, func(c *codec.Coder) { codeEntry(c, &from, &to, &e) })
	commits.ledger = append(commits.ledger, records[len(commits.next.records):]...)
	commits.next.records = records
}

// appendFingerprints names the timelines of a ledger's entries, for a disk that loses its snapshot.
func (s *Store) appendFingerprints(ledger []byte) []byte {
	for _, ch := range s.channelList {
		if slices.ContainsFunc(ch.tracks, func(t *track) bool { return len(t.ledger) > 0 }) {
			ledger = ch.appendRecord(ledger, fingerprintRecord, func(c *codec.Coder) { codec.Fixed(c, &ch.fingerprint) })
		}
	}
	return ledger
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
			for _, known := range t.inits.known {
				b = t.appendInit(b, known.digest)
			}
			b = t.appendRunInits(b)
			for i := range t.open {
				if r := &t.open[i]; r.Val.Mine().Binding() || !r.Val.copies[0].IsGap() || r.Val.Spared != 0 {
					b = t.appendRange(b, r)
				}
			}
		}
	}
	if len(s.lines.silent) > 0 {
		b = appendRecord(b, linesRecord, s.lines.code)
	}
	return s.appendKeeping(b)
}

// appendSelf adds the first record of every snapshot. A release that does not read its version refuses the disk.
func (s *Store) appendSelf(b []byte) []byte {
	version, name := s.gate.version(), s.name
	return appendRecord(b, selfRecord, func(c *codec.Coder) {
		codec.Uint(c, &version)
		s.codeSelf(c, &name)
	})
}

func (s *Store) codeSelf(c *codec.Coder, name *string) {
	codec.Bytes(c, name)
	s.history.Code(c)
	codec.Bool(c, &s.lostState)
	codec.Uint(c, &s.commits.ledgerNumber)
	if c.Version != 1 {
		s.hindsight.code(c)
	} else {
		now := s.now.Wall.UnixNano()
		s.hindsight = hindsight{through: now, outdated: s.lostState, currentSince: now} // version 1 went by its file
	}
	if c.Version != 1 && c.Later() {
		s.gate.code(c)
	}
}

func (p *peer) appendStamp(b []byte) []byte {
	p.savedStamp = p.stamp
	return appendRecord(b, stampRecord, func(c *codec.Coder) {
		codec.Bytes(c, &p.name)
		p.code(c)
	})
}

func (p *peer) code(c *codec.Coder) {
	if p.stamp.Code(c); c.Version != 1 && c.Later() {
		p.givingUp.code(c)
	}
}

func (ch *channel) appendRecord(b []byte, kind uint8, code func(*codec.Coder)) []byte {
	return appendRecord(b, kind, func(c *codec.Coder) {
		codec.Fixed(c, &ch.id)
		code(c)
	})
}

func (ch *channel) appendState(b []byte) []byte { return ch.appendRecord(b, channelRecord, ch.code) }

func (ch *channel) code(c *codec.Coder) {
	codec.Fixed(c, &ch.fingerprint)
	codec.Bytes(c, &ch.halted)
	codec.Int(c, &ch.clock.Offset)
	ch.savedOffset = ch.clock.Offset
	fields.Bookmark(c, &ch.lowWatermark)
	codec.Slice(c, &ch.archives.marks, maxRanges, fields.Bookmark)
	if c.Version == 1 {
		ch.admissions = new(admissions)
		ch.admissions.code(c)
		return
	}
	ch.voterSets.Code(c)
	codec.Uint(c, &ch.token)
	codec.Uint(c, &ch.seized)
	codec.Uint(c, &ch.renounced)
	ch.founding.code(c)
	ch.reconfiguration.Code(c)
	codec.Int(c, &ch.ending.decided)
	awaitsUpgrade := ch.admissions != nil
	if codec.Bool(c, &awaitsUpgrade); !awaitsUpgrade {
		ch.admissions = nil
	} else {
		ch.admissions = cmp.Or(ch.admissions, new(admissions))
		ch.admissions.code(c)
	}
	if c.Later() {
		codec.Int(c, &ch.heldBelow)
	}
	if c.Later() {
		ch.uncompared.code(c)
	}
	if c.Later() {
		ch.codeGuessedGain(c)
	}
}

func codeSpans[T any](c *codec.Coder, m *span.Map[T], value func(*codec.Coder, *T)) {
	end := config.Always
	codec.Slice(c, m, maxRanges, func(c *codec.Coder, s *span.Span[T]) {
		fields.Range(c, &s.From, &s.To)
		value(c, &s.Val)
		c.Check(s.From >= end, "ranges of slots are out of order")
		end = s.To
	})
}

func (t *track) appendRecord(b []byte, kind uint8, code func(*codec.Coder)) []byte {
	return t.ch.appendRecord(b, kind, func(c *codec.Coder) {
		codec.Uint(c, &t.index)
		code(c)
	})
}

func (t *track) appendInit(b []byte, d outcome.Digest) []byte {
	return t.appendRecord(b, initRecord, func(c *codec.Coder) { t.inits.code(c, d) })
}

// code covers one init segment, and whether it is the encoder's own.
func (in *inits) code(c *codec.Coder, d outcome.Digest) {
	segment, isOwn := in.find(d), !d.IsZero() && in.own == d
	fields.Digest(c, &d)
	codec.Bytes(c, &segment)
	codec.Bool(c, &isOwn)
	if c.Check(len(segment) > 0, "an init segment is empty"); c.Reading() && c.Err() == nil {
		if in.add(d, segment); isOwn {
			in.own = d
		}
	}
}

// readOnlyInit reads version 1's record of the one init segment that a track had for incarnation.
func (in *inits) readOnlyInit(c *codec.Coder) {
	var decided, own []byte
	var ownIsDecided bool
	codec.Bytes(c, &decided)
	if codec.Bool(c, &ownIsDecided); ownIsDecided {
		own = decided
	} else {
		codec.Bytes(c, &own)
	}
	codec.Slice(c, new([][]byte), maxRanges, codec.Bytes) // candidates for the decision
	if len(decided) > 0 {
		in.add(outcome.Digest{}, decided)
	}
	if len(own) > 0 {
		in.own = outcome.DigestOf(own)
		in.add(in.own, own)
	}
}

func (t *track) appendRange(b []byte, r *openSpan) []byte {
	return t.appendRecord(b, rangeRecord, func(c *codec.Coder) { codeRange(c, r) })
}

func codeRange(c *codec.Coder, sp *openSpan) {
	r := &sp.Val
	fields.Range(c, &sp.From, &sp.To)
	fields.Record(c, &r.Records[r.Me])
	codeOwn(c, &r.own)
	fields.Value(c, &r.ownValue)
	for i := range r.copies {
		if fields.Value(c, &r.copies[i].Value); !r.copies[i].IsGap() {
			r.copies[i].At.Code(c)
		}
	}
	flaws := &r.Flaws[r.Me]
	if r.Spared != 0 || *flaws != 0 || c.Reading() && c.Version != 1 && c.More() {
		codec.Uint(c, &r.Spared)
	}
	if *flaws != 0 || c.Reading() && c.Version != 1 && c.More() {
		codec.Uint(c, flaws)
	}
}

func codeEntry(c *codec.Coder, from, to *timeline.Slot, e *entry) {
	fields.Range(c, from, to)
	fields.Choice(c, &e.Choice)
	codeOwn(c, &e.own)
	if codec.Bool(c, &e.held); e.held {
		e.at.Code(c)
	}
	c.Check(*to == *from+1 || e.Value == outcome.Value{}, "one segment is named for many slots")
}

func codeOwn(c *codec.Coder, o *own) {
	codec.Uint(c, o)
	c.Check(*o <= ownChosen, "a copy's state is unknown")
}
