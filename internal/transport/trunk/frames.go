// Package trunk carries segments from one store to another, many at once over one standing connection.
//
// A request for each segment costs both stores more than a small segment does, and a new connection
// takes a second to grow its windows over a long round trip. On a trunk a segment costs one small order.
//
// A trunk is one HTTP/1.1 request that never ends. Its body is the receiver's orders, and its answer the
// sender's pieces. Both are frames:
//
//	kind (1) | number of the order (4) | length (4) | that many bytes
package trunk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/protocol/wire"
)

// Path is where a store accepts trunks.
const Path = "/trunk"

const (
	headerSize = 9
	// maxBatch is the most that is written at once. With TLS's overhead it fills two of a socket's buffers.
	maxBatch = 252 << 10
	// readAhead lets small frames share a read of the layers below. Most of a large one is read past it.
	readAhead = 16 << 10
	// maxOrders is how many a trunk may have under way.
	maxOrders = 1 << 15
	// MaxPadding is what Linux lets a connection have in flight. More would warm nothing.
	MaxPadding = 4 << 20

	heartbeatEvery = 500 * time.Millisecond
	silenceLimit   = 2 * time.Second
)

type kind uint8

// A receiver sends these.
const (
	ask    kind = iota + 1 // an Order
	insist                 // a digest: the draft is needed now, and is of use only if it is complete and has that digest
	cancel
	pad // four bytes: how many zeros to send when there is nothing else
)

// A sender sends these. An order ends with end, notHeld or failed.
const (
	heartbeat kind = iota + 16
	piece          // the next bytes
	end            // the digest of the copy that they are, by the sender's word
	notHeld
	failed  // why
	striped // the next frames come as a striped stream, until that ends
)

// ErrNotHeld is a sender's word that it lacks what was ordered, as opposed to a failure to deliver it.
var ErrNotHeld = errors.New("the peer does not hold the copy")

// Order asks for one track's slot.
type Order struct {
	Channel uint64
	Track   uint8
	Slot    timeline.Slot
	// Digest names a copy. Without one, the order is for the sender's draft: its own upload, as it arrives.
	Digest   outcome.Digest
	Priority wire.Priority // at the sender's disk
	Standby  bool          // it goes after all that is not, until the receiver insists
}

func (o *Order) code(c *codec.Coder) {
	priority := uint8(o.Priority)
	codec.Fixed(c, &o.Channel)
	codec.Uint(c, &o.Track)
	codec.Int(c, &o.Slot)
	fields.Digest(c, &o.Digest)
	codec.Uint(c, &priority)
	codec.Bool(c, &o.Standby)
	o.Priority = wire.Priority(priority)
	c.Check(o.Priority < wire.Priorities && o.Slot >= 0, "no such priority or slot")
}

type frame struct {
	kind   kind
	number uint32
	body   []byte
}

func appendHeader(b []byte, k kind, number uint32, length int) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(append(b, byte(k)), number), uint32(length))
}

func (f frame) appendTo(b []byte) []byte {
	return append(appendHeader(b, f.kind, f.number, len(f.body)), f.body...)
}

// readFrame returns a frame whose body lies in buffer.
func readFrame(in io.Reader, buffer []byte) (f frame, err error) {
	if _, err := io.ReadFull(in, buffer[:headerSize]); err != nil {
		return f, err
	}
	f.kind, f.number = kind(buffer[0]), binary.BigEndian.Uint32(buffer[1:])
	length := binary.BigEndian.Uint32(buffer[5:])
	if int64(length) > int64(len(buffer)) {
		return f, fmt.Errorf("a frame of %d bytes; expected %d at most", length, len(buffer))
	}
	f.body = buffer[:length]
	_, err = io.ReadFull(in, f.body)
	return f, err
}

func wake(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
