package wire

import "lockstep/internal/base/codec"

const (
	bodySize = 256 << 10
	// crowded is how much may wait for one node before answers about old slots are left for later.
	crowded = 1 << 20
	// full is how much may wait for one node before anything more is lost.
	full = 32 << 20
)

// MaxRows is the most rows or outcomes that one message is answered with.
const MaxRows = 64

// Outbox gathers messages for one node into the bodies of envelopes.
type Outbox struct {
	Bodies [][]byte
	Urgent bool        // it has a message from Add
	spare  []byte      // the memory of the next body
	coder  codec.Coder // so that no message needs one of its own
}

// Add appends a message, unless the outbox is full.
func (o *Outbox) Add(topic Topic, m Message) {
	o.Urgent = true
	o.AddUnhurried(topic, m)
}

// AddUnhurried is Add for a message that is not worth an envelope of its own.
func (o *Outbox) AddUnhurried(topic Topic, m Message) {
	last := len(o.Bodies) - 1
	if last < 0 || len(o.Bodies[last]) >= bodySize {
		if len(o.Bodies) >= full/bodySize {
			return
		}
		o.Bodies, o.spare, last = append(o.Bodies, o.spare), nil, last+1
	}
	o.Bodies[last] = appendWith(&o.coder, o.Bodies[last], topic, m)
}

// Reuse gives back the memory of a body that has been sealed. That of a rare, large one is let go.
func (o *Outbox) Reuse(body []byte) {
	if cap(body) <= bodySize/4 {
		o.spare = body[:0]
	}
}

// Crowded reports whether what can be asked for again should be left out.
func (o *Outbox) Crowded() bool { return len(o.Bodies) > crowded/bodySize }

// Take empties the outbox and returns what it held.
func (o *Outbox) Take() [][]byte {
	bodies := o.Bodies
	o.Bodies, o.Urgent = nil, false
	return bodies
}
