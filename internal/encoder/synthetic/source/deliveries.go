package source

import (
	"slices"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/outcome"
)

const (
	// overtakenBy is how much later a datagram that has arrived must have left, for an earlier one to count as missing.
	overtakenBy = 100 * time.Millisecond
	// receiptsWithin bounds how long datagrams are remembered. Older ones count as having arrived.
	receiptsWithin = 3 * time.Second
)

// Deliveries finds the frames that the network has lost on their way to one encoder.
//
// A datagram with no receipt is not enough for that, or an encoder could excuse its own faults by hanging, restarting or
// reading slowly. Later ones must have reached the same life of the encoder, and more must be missing than its socket
// has dropped and lost receipts have named.
type Deliveries struct {
	sent      []delivery // oldest first
	last      feed.Receipt
	explained int64     // missing datagrams that did reach the host
	readTo    time.Time // when the newest datagram with a receipt was sent, or else the first of all
}

type delivery struct {
	id     uint64
	at     time.Time
	frames []feed.Frame // nil once it has arrived
}

// Sent notes a datagram. It does not keep the slice.
func (d *Deliveries) Sent(id uint64, frames []feed.Frame, now time.Time) {
	for len(d.sent) > 0 && now.Sub(d.sent[0].at) > receiptsWithin {
		d.sent = d.sent[1:]
	}
	if d.readTo.IsZero() {
		d.readTo = now
	}
	d.sent = append(d.sent, delivery{id, now, slices.Clone(frames)})
}

// Missed is what a receipt shows that an encoder has not got.
type Missed struct {
	Lost []feed.Frame // the network may have lost these
	// Dropped is how many more datagrams its socket has had no room for. They were sent after DroppedFrom.
	Dropped     int64
	DroppedFrom time.Time
}

// Hear takes a receipt.
func (d *Deliveries) Hear(r feed.Receipt) (missed Missed) {
	expected, restarted := d.last.First+uint64(len(d.last.IDs)), r.Life != d.last.Life
	oldest, newest := len(d.sent), -1
	for i := range d.sent {
		if slices.Contains(r.IDs, d.sent[i].id) {
			d.sent[i].frames, oldest, newest = nil, min(oldest, i), i
		}
	}
	missed.DroppedFrom = d.readTo
	if newest >= 0 {
		d.readTo = d.sent[newest].at
	}
	switch {
	case restarted:
		d.sent, d.last, d.explained = d.sent[oldest:], r, 0
		return missed
	case r.First < expected: // it was overtaken
		return missed
	}
	missed.Dropped = int64(r.Dropped - d.last.Dropped)
	d.explained += int64(r.First-expected) + missed.Dropped
	if d.last = r; newest >= 0 {
		missed.Lost = d.overtaken()
	}
	return missed
}

// overtaken forgets the datagrams that later ones have passed, and returns their frames if more are missing than is explained.
func (d *Deliveries) overtaken() (lost []feed.Frame) {
	for horizon := d.readTo.Add(-overtakenBy); d.sent[0].at.Before(horizon); d.sent = d.sent[1:] {
		if d.sent[0].frames != nil {
			d.explained--
			lost = append(lost, d.sent[0].frames...)
		}
	}
	if d.explained >= 0 {
		return nil
	}
	d.explained = 0
	return lost
}

// Missed records what an encoder's Deliveries has found.
func (s *Source) Missed(site outcome.Site, encoder string, missed Missed, now time.Time) {
	if o := s.outlet(site, encoder); o != nil && missed.Dropped > 0 {
		s.ledger.noteOverflow(o, missed.Dropped, missed.DroppedFrom.Sub(s.started), now.Sub(s.started))
	}
	if len(missed.Lost) == 0 {
		return
	}
	channels := make(map[uint64]*channel, len(s.channels))
	for _, ch := range s.channels {
		channels[ch.id] = ch
	}
	for _, f := range missed.Lost {
		if ch := channels[f.Channel]; ch != nil && int(f.Stream) < len(ch.streams) {
			st := ch.streams[f.Stream]
			k := st.Grid.NearestFrame(f.Timestamp.Unwrap(ch.clock.read(s.now)-ch.offset) + ch.offset)
			s.ledger.note(st, site, k, k+1, Unreceived, 0, s.now)
		}
	}
}
