package late

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/protocol/paxos"
)

// Record is one fact for the votes log. It replaces what earlier ones said of the same slot. Its layout is a released format,
// with room for the votes that earlier releases took on late copies. Whatever they chose, the copy that is held is offered.
type Record struct {
	kind recordKind
	Key
	state
	name string
}

type recordKind uint8

const (
	known     recordKind = iota + 1 // the slot's state
	forgotten                       // the slot has none
	_                               // earlier releases' mark of forgotten votes
	named                           // the channel's name
)

func (e *entry) record() Record { return Record{kind: known, Key: e.Key, state: e.state} }

func (b *Book) nameRecord(id uint64) Record {
	return Record{kind: named, Key: Key{Channel: id}, name: b.names[id]}
}

// Code writes or reads a Record.
func (r *Record) Code(c *codec.Coder) {
	codec.Uint(c, &r.kind)
	codec.Fixed(c, &r.Channel)
	codec.Uint(c, &r.Track)
	codec.Int(c, &r.Slot)
	if r.kind == named {
		codec.Bytes(c, &r.name)
	}
	if r.kind != known {
		return
	}
	fields.Record(c, new(paxos.Record))
	fields.Value(c, new(outcome.Value))
	codec.Bool(c, &r.done)
	codec.Bool(c, &r.held)
	if r.held {
		fields.Value(c, &r.copy.Value)
		codec.Uint(c, &r.Maker)
		codec.Bool(c, &r.Flawed)
		r.copy.At.Code(c)
		c.Check(!r.copy.IsGap(), "a late copy is of no segment")
	}
	doubted, slow := r.Verdict != Genuine, r.Verdict == SlowClock
	for _, flag := range []*bool{new(bool), &doubted, &r.lent, &slow, &r.Unsure, &r.Second} {
		if c.Later() {
			codec.Bool(c, flag)
		}
	}
	if r.Upload.Segment != 0 || c.Reading() && c.More() {
		r.Upload.Code(c)
	}
	if slow {
		r.Verdict = SlowClock
	} else if doubted {
		r.Verdict = Doubted
	}
}

// Replay applies a Record that has been read from the disk.
func (b *Book) Replay(r Record) {
	switch e := b.find(r.Key); {
	case r.kind == known:
		b.set(b.findOrAdd(r.Key), r.state, 0)
	case r.kind == forgotten && e != nil:
		b.forget(e)
	case r.kind == named:
		b.Name(r.Channel, r.name)
	}
}

// Snapshot gives records for all that the Book has of a channel.
func (b *Book) Snapshot(id uint64, save func(Record)) {
	if b.names[id] != "" {
		save(b.nameRecord(id))
	}
	if ch := b.channels[id]; ch != nil {
		for _, e := range ch.entries {
			save(e.record())
		}
	}
}
