// Package wire is what stores and packagers say to each other.
//
// An envelope is a version byte, a Header and any number of messages, each about one channel.
// Envelopes may be lost, repeated or reordered: every message is a statement that stays true.
package wire

import (
	"fmt"
	"time"

	"lockstep/internal/codec"
	"lockstep/internal/witness"
)

// Version is the first byte of every envelope.
const Version = 1

// Header is a heartbeat. A packager leaves Mine and Checked zero.
type Header struct {
	Mine    witness.Stamp // the sender's synced position
	Yours   witness.Stamp // the last stamp that the sender believed of the receiver
	Checked witness.Stamp // the receiver's last Yours, which the sender has found in its history

	Sent time.Duration // the sender's monotonic clock
	Echo time.Duration // the receiver's last Sent, which shows that it is heard

	Starting bool // the sender may not vote yet
	Forgot   bool // the sender has lost what it once witnessed, so its word vouches for nobody
}

func (h *Header) code(c *codec.Coder) {
	h.Mine.Code(c)
	h.Yours.Code(c)
	h.Checked.Code(c)
	codec.Int(c, &h.Sent)
	codec.Int(c, &h.Echo)
	codec.Bool(c, &h.Starting)
	codec.Bool(c, &h.Forgot)
}

// Topic names the channel that a message is about, as its sender has it configured.
type Topic struct{ ID, Fingerprint uint64 }

// Item is a message and its topic.
type Item struct {
	Topic
	Message
}

// Append adds a message to an envelope's body.
func Append(body []byte, topic Topic, m Message) []byte {
	c := codec.Coder{Buf: append(body, byte(m.kind()))}
	codec.Fixed(&c, &topic.ID)
	codec.Fixed(&c, &topic.Fingerprint)
	m.code(&c)
	return c.Buf
}

// Seal returns a new envelope.
func Seal(h Header, body []byte) []byte {
	c := codec.Coder{Buf: append(make([]byte, 0, 80+len(body)), Version)}
	h.code(&c)
	return append(c.Buf, body...)
}

// Open reads a whole envelope, or none of it.
func Open(envelope []byte) (Header, []Item, error) {
	c := codec.Reader(envelope)
	var version uint8
	if codec.Uint(c, &version); version != Version {
		return Header{}, nil, fmt.Errorf("envelope has version %d; this build speaks %d", version, Version)
	}
	var h Header
	var items []Item
	for h.code(c); c.More(); {
		var k kind
		codec.Uint(c, &k)
		item := Item{Message: k.blank()}
		if item.Message == nil {
			return Header{}, nil, fmt.Errorf("envelope has a message of unknown kind %d", k)
		}
		codec.Fixed(c, &item.ID)
		codec.Fixed(c, &item.Fingerprint)
		item.code(c)
		items = append(items, item)
	}
	if err := c.Err(); err != nil {
		return Header{}, nil, fmt.Errorf("malformed envelope: %w", err)
	}
	return h, items, nil
}
