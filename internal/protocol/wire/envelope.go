// Package wire is what stores and packagers say to each other.
//
// An envelope is a version byte, a Header and any number of messages, each about one channel.
// The header and each message are frames. A node skips kinds and fields that it does not know, so
// later releases can add both, and be installed one node at a time. New fields of outcomes are the exception: they wait
// for the version gate, after which a store's envelopes have a version byte that older releases refuse.
// Envelopes may be lost, repeated or reordered: every message is a progress report that stays true.
package wire

import (
	"cmp"
	"fmt"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/witness"
)

// Header is a heartbeat. A packager leaves Mine and Checked zero.
type Header struct {
	Mine    witness.Stamp // the sender's synced position
	Yours   witness.Stamp // the last stamp that the sender believed of the receiver
	Checked witness.Stamp // the receiver's last Yours, which the sender has found in its history

	Sent time.Duration // a clock of the sender's that never goes back
	Echo time.Duration // the receiver's last Sent, which shows that it is heard

	Starting   bool // the sender may not vote yet
	LostState  bool // the sender has lost what it once witnessed, so its word vouches for nobody
	Stalled    bool // the sender's disk is keeping it waiting
	Overloaded bool // the sender has lately had more to do than it could
	// BacklogTime is how much longer the sender expects to be short of time. It is 0 after a mere hiccup.
	BacklogTime time.Duration
	Edition     uint64 // of a store's plan

	// GivenUp names the last recovery in which the sender went on without the receiver, or is 0.
	GivenUp uint64

	Fullness Fullness // of a store's disk

	Versions Versions

	// Paused is for how long in all a store has not been running since it started. Sent leaves that time out.
	Paused time.Duration
	// Held is how long ago a store read the envelope that Echo names. The rest of a round trip is the link's.
	Held time.Duration
	// SlowDisk says that a write has lately taken so long that the store could not decide slots in time.
	SlowDisk bool
	// Paired says that the sender has long been in touch with the third site, so that the two could decide slots without the receiver.
	Paired bool
	// Behind is the age of the oldest live work that has lately waited for the sending store alone. It needs outcome.Accounted.
	Behind time.Duration
	// Aside needs that too.
	Aside Aside
}

// Uptime returns how long ago the sending store started, by its monotonic clock.
func (h *Header) Uptime() time.Duration { return h.Sent + h.Paused }

// Fullness says which copies a store's disk has room for. Each takes fewer than the one before.
type Fullness uint8

const (
	// Roomy disks take every copy.
	Roomy Fullness = iota
	// Pressed disks take at least the uploads and fetches of overdue slots that the archives wait for.
	Pressed
	// FetchesOnly disks take no upload.
	FetchesOnly
	// Shut disks take no copy.
	Shut
)

func (h *Header) code(c *codec.Coder) {
	defer c.EndFrame(c.BeginFrame())
	h.Mine.Code(c)
	h.Yours.Code(c)
	h.Checked.Code(c)
	codec.Int(c, &h.Sent)
	codec.Int(c, &h.Echo)
	codec.Bool(c, &h.Starting)
	codec.Bool(c, &h.LostState)
	codec.Bool(c, &h.Stalled)
	codec.Bool(c, &h.Overloaded)
	codec.Int(c, &h.BacklogTime)
	codec.Uint(c, &h.Edition)
	codec.Int(c, new(int64)) // three retired fields
	codec.Int(c, new(int64))
	codec.Fixed(c, new(uint64))
	codec.Uint(c, &h.GivenUp)
	codec.Uint(c, &h.Fullness)
	h.Versions.code(c)
	isBehind := h.Behind != 0 || h.Aside.IsSet()
	goesOn := h.Paired || isBehind
	if h.Paused != 0 || h.Held != 0 || h.SlowDisk || goesOn || c.Reading() && c.More() {
		codec.Int(c, &h.Paused)
		codec.Int(c, &h.Held)
	}
	if h.SlowDisk || goesOn || c.Reading() && c.More() {
		codec.Bool(c, &h.SlowDisk)
	}
	if goesOn || c.Reading() && c.More() {
		codec.Bool(c, &h.Paired)
	}
	if isBehind || c.Reading() && c.More() {
		codec.Int(c, &h.Behind)
		codec.Int(c, &h.Aside.From)
		codec.Int(c, &h.Aside.Until)
	}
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
	return appendWith(new(codec.Coder), body, topic, m)
}

func appendWith(c *codec.Coder, body []byte, topic Topic, m Message) []byte {
	c.Buf = append(body, byte(m.kind()))
	frame := c.BeginFrame()
	codec.Fixed(c, &topic.ID)
	codec.Fixed(c, &topic.Fingerprint)
	m.code(c)
	c.EndFrame(frame)
	return c.Buf
}

// Seal returns a new envelope. Unless the header says otherwise, its sender reads the newest version.
func Seal(h Header, body []byte) []byte {
	h.Versions.Reads = cmp.Or(h.Versions.Reads, outcome.Newest)
	c := codec.Coder{Buf: append(make([]byte, 0, 96+len(body)), byte(max(h.Versions.Writes, outcome.OldestPeer)))}
	h.code(&c)
	return append(c.Buf, body...)
}

// Open reads a whole envelope, or none of it.
func Open(envelope []byte) (Header, []Item, error) { return open(envelope, nil) }

func open(envelope []byte, recent *RecentRows) (Header, []Item, error) {
	c := codec.Reader(envelope)
	var version outcome.Version
	if codec.Uint(c, &version); version > outcome.Newest {
		return Header{}, nil, fmt.Errorf("envelope has version %d; this build reads up to %d", version, outcome.Newest)
	}
	var h Header
	// The version byte does not tell a release, since an older packager's is always 2.
	if h.code(c); h.Versions.Reads < outcome.OldestPeer {
		return Header{}, nil, fmt.Errorf("the envelope is malformed, or its sender must be upgraded: %w", outcome.ErrOlderPeer)
	}
	var items []Item
	for c.More() {
		var k kind
		codec.Uint(c, &k)
		frame := c.BeginFrame()
		if recent != nil && k == new(Row).kind() {
			items = append(items, recent.read(c, k))
		} else if item := readItem(c, k); item.Message != nil {
			items = append(items, item)
		}
		c.EndFrame(frame)
	}
	if err := c.Err(); err != nil {
		return Header{}, nil, fmt.Errorf("malformed envelope: %w", err)
	}
	return h, items, nil
}

// readItem returns no Message if the kind is unknown.
func readItem(c *codec.Coder, k kind) Item {
	item := Item{Message: k.blank()}
	if item.Message != nil {
		codec.Fixed(c, &item.ID)
		codec.Fixed(c, &item.Fingerprint)
		item.code(c)
	}
	return item
}
