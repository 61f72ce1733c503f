package slots

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/store/commit"
	"lockstep/internal/store/policy"
)

// The kinds of this package's records. Each replaces what earlier ones said of the same thing. The numbers and layouts are a released format.
const (
	OnlyInitRecord    uint8 = 4 // read, and no longer written
	RangeRecord       uint8 = 5
	EntryRecord       uint8 = 6
	FingerprintRecord uint8 = 7
	InitRecord        uint8 = 8
	SuspectRecord     uint8 = 21
	RunInitsRecord    uint8 = 40
)

// AppendRecord adds a record that begins with the channel's id.
func (ch *Channel) AppendRecord(b []byte, kind uint8, code func(*codec.Coder)) []byte {
	return commit.Append(b, kind, func(c *codec.Coder) {
		codec.Fixed(c, &ch.ID)
		code(c)
	})
}

// AppendRecord adds a record that begins with the channel's id and the track's index.
func (t *Track) AppendRecord(b []byte, kind uint8, code func(*codec.Coder)) []byte {
	return t.Channel.AppendRecord(b, kind, func(c *codec.Coder) {
		codec.Uint(c, &t.Index)
		code(c)
	})
}

// CodeFingerprint covers a FingerprintRecord.
func (ch *Channel) CodeFingerprint(c *codec.Coder) { codec.Fixed(c, &ch.Fingerprint) }

// SaveRange records a range's copies, and this site's record in it.
func (t *Track) SaveRange(sp *Span) {
	sp.Val.Unsaved = false
	t.Channel.Commits.Records = t.appendRange(t.Channel.Commits.Records, sp)
}

func (t *Track) saveInit(d outcome.Digest) {
	t.Channel.Commits.Records = t.appendInit(t.Channel.Commits.Records, d)
}

func (t *Track) saveEntry(from, to timeline.Slot, e Entry) {
	commits := t.Channel.Commits
	records := t.AppendRecord(commits.Records, EntryRecord, func(c *codec.Coder) { codeEntry(c, &from, &to, &e) })
	commits.KeepInLedger(records[len(commits.Records):])
	commits.Records = records
}

// AppendSnapshot adds records for all that the track has but its ledger.
func (t *Track) AppendSnapshot(b []byte, paging *Paging) []byte {
	for _, known := range t.inits.known {
		b = t.appendInit(b, known.digest)
	}
	b = t.appendOldGaps(t.appendRunInits(b))
	return t.appendPages(t.appendRanges(b, t.open), paging)
}

// appendRanges adds a record for each range that has anything to keep.
func (t *Track) appendRanges(b []byte, ranges span.Map[Range]) []byte {
	for i := range ranges {
		sp := &ranges[i]
		if sp.Val.Mine().Binding() || sp.Val.HasCopy() || sp.Val.Reprieved != 0 {
			b = t.appendRange(b, sp)
		}
	}
	return b
}

// Replay reads the rest of a record that has named the track. An entry belongs to the given ledger file, and
// counts from ledgerFrom on: the outcomes below that have expired.
func (t *Track) Replay(kind uint8, c *codec.Coder, file uint32, ledgerFrom timeline.Slot) {
	switch kind {
	case OnlyInitRecord:
		t.inits.readOnlyInit(c)
	case InitRecord:
		t.inits.code(c, outcome.Digest{})
	case RunInitsRecord:
		t.inits.runs.code(c)
	case RangeRecord:
		t.replayRange(c)
	case EntryRecord:
		t.replayEntry(c, file, ledgerFrom)
	case OldGapsRecord:
		t.codeOldGaps(c)
	case SuspectRecord:
		t.replaySuspect(c)
	}
}

func (t *Track) replayRange(c *codec.Coder) {
	sp := Span{Val: t.newRange()}
	codeRange(c, &sp)
	if c.Check(len(t.ledger.Within(sp.From, sp.To)) == 0, "a slot is open after it was decided"); c.Err() != nil {
		return
	}
	t.unfold(sp.From, sp.To)
	t.open.Set(sp.From, sp.To, sp.Val)
	t.noteReplayed(sp.To)
	// The log may have any number. Later records mostly change the newest, and a visit unfolds those that are in play.
	if i := t.open.Search(sp.From) - policy.OldRanges/2; i > policy.OldRanges {
		t.Fold(t.open[policy.OldRanges].From, t.open[i].From)
	}
}

func (t *Track) noteReplayed(to timeline.Slot) {
	t.Channel.open, t.Channel.shortBelow = t.Channel.open|1<<t.Index, max(t.Channel.shortBelow, to)
}

func (t *Track) replayEntry(c *codec.Coder, file uint32, ledgerFrom timeline.Slot) {
	var from, to timeline.Slot
	e := Entry{File: file}
	codeEntry(c, &from, &to, &e)
	t.Channel.ledgers.noteRecord(file)
	from = max(from, ledgerFrom)
	if from < to && c.Err() == nil && !t.Channel.droppedSince(file) {
		if t.unfold(from, to); len(t.open) > 0 {
			t.open.Delete(from, to)
		}
		t.set(from, to, e)
	}
}

// EndReplay drops what later records have made void, and counts what is left against the ledger files.
func (ch *Channel) EndReplay(expired span.Set[timeline.Slot]) {
	for _, t := range ch.Tracks {
		t.unfold(ch.LowWatermark.Below-1, ch.LowWatermark.Below)
		for len(t.folded) > 0 && t.folded[0].From < ch.LowWatermark.Below {
			t.takePage(0)
		}
		t.dropRanges(BeforeAll, ch.LowWatermark.Below) // version 1 decided the init segment as slot -1
		for from, to := range expired.Ranges() {
			t.ledger.Delete(from, to)
		}
		t.noteTop()
		for _, e := range t.ledger {
			ch.ledgers.count(e.Val.File, e.To-e.From)
		}
	}
}

func (t *Track) appendInit(b []byte, d outcome.Digest) []byte {
	return t.AppendRecord(b, InitRecord, func(c *codec.Coder) { t.inits.code(c, d) })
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

// readOnlyInit reads version 1's record of the one init segment that a track had for life.
func (in *inits) readOnlyInit(c *codec.Coder) {
	var decided, own []byte
	var ownIsDecided bool
	codec.Bytes(c, &decided)
	if codec.Bool(c, &ownIsDecided); ownIsDecided {
		own = decided
	} else {
		codec.Bytes(c, &own)
	}
	codec.Slice(c, new([][]byte), commit.MaxList, codec.Bytes) // candidates for the decision
	if len(decided) > 0 {
		in.add(outcome.Digest{}, decided)
	}
	if len(own) > 0 {
		in.own = outcome.DigestOf(own)
		in.add(in.own, own)
	}
}

func (t *Track) appendRange(b []byte, r *Span) []byte {
	return t.AppendRecord(b, RangeRecord, func(c *codec.Coder) { codeRange(c, r) })
}

func codeRange(c *codec.Coder, sp *Span) {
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
	if r.Reprieved != 0 || *flaws != 0 || r.Evidence.Stated() || c.Reading() && c.Version != 1 && c.More() {
		codec.Uint(c, &r.Reprieved)
	}
	if *flaws != 0 || r.Evidence.Stated() || c.Reading() && c.Version != 1 && c.More() {
		codec.Uint(c, flaws)
	}
	if r.Evidence.Stated() || c.Reading() && c.Version != 1 && c.More() {
		fields.Evidence(c, &r.Evidence)
	}
}

func codeEntry(c *codec.Coder, from, to *timeline.Slot, e *Entry) {
	fields.Range(c, from, to)
	fields.Choice(c, &e.Choice)
	codeOwn(c, &e.own)
	if codec.Bool(c, &e.held); e.held {
		e.at.Code(c)
	}
	c.Check(*to == *from+1 || e.IsGap(), "one segment is named for many slots")
}

func codeOwn(c *codec.Coder, o *Own) {
	codec.Uint(c, o)
	c.Check(*o <= OwnChosen, "a copy's state is unknown")
}
