package late

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/protocol/fields"
)

// Record is one fact for the votes log. It replaces what earlier ones said of the same slot. Its layout is a released format.
type Record struct {
	kind recordKind
	Key
	state
}

type recordKind uint8

const (
	known     recordKind = iota + 1 // the slot's state
	forgotten                       // the slot has none, and it and all earlier ones are closed
	closed                          // the slots before this one are closed
)

func (e *entry) record() Record { return Record{known, e.Key, e.state} }

func (ch *channel) record(id uint64) Record {
	return Record{kind: closed, Key: Key{Channel: id, Slot: ch.closedBelow}}
}

// Code writes or reads a Record.
func (r *Record) Code(c *codec.Coder) {
	codec.Uint(c, &r.kind)
	codec.Fixed(c, &r.Channel)
	codec.Uint(c, &r.Track)
	codec.Int(c, &r.Slot)
	if r.kind != known {
		return
	}
	fields.Record(c, &r.mine)
	fields.Value(c, &r.chosen)
	codec.Bool(c, &r.done)
	codec.Bool(c, &r.held)
	if r.held {
		fields.Value(c, &r.copy.Value)
		r.evidence.Code(c)
		r.copy.At.Code(c)
		c.Check(!r.copy.IsGap(), "a late copy is of no segment")
	}
	if c.Later() {
		codec.Bool(c, &r.unvoted)
	}
	if r.doubted || r.lent || c.Reading() && c.More() {
		codec.Bool(c, &r.doubted)
	}
	if r.lent || c.Reading() && c.More() {
		codec.Bool(c, &r.lent)
	}
}

// Replay applies a Record that has been read from the disk.
func (b *Book) Replay(r Record) {
	switch r.kind {
	case known:
		e := b.find(r.Key)
		if e == nil {
			e = b.add(r.Key, 0)
		}
		before := e.state
		e.state, e.loanIsGone = r.state, r.lent
		b.changed(e, before)
	case forgotten:
		b.forget(r.Key)
	case closed:
		ch := b.channel(r.Channel)
		ch.closedBelow = max(ch.closedBelow, r.Slot)
	}
}

// Snapshot gives records for the whole Book.
func (b *Book) Snapshot(save func(Record)) {
	for _, id := range b.channelIDs() {
		ch := b.channels[id]
		save(ch.record(id))
		for _, e := range ch.entries {
			save(e.record())
		}
	}
}
