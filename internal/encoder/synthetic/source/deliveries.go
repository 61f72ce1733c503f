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
	explained int64 // missing datagrams that did reach the host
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
	d.sent = append(d.sent, delivery{id, now, slices.Clone(frames)})
}

// Hear takes a receipt, and returns the frames that it shows may have been lost.
func (d *Deliveries) Hear(r feed.Receipt) (lost []feed.Frame) {
	expected, restarted := d.last.First+uint64(len(d.last.IDs)), r.Life != d.last.Life
	oldest, newest := len(d.sent), -1
	for i := range d.sent {
		if slices.Contains(r.IDs, d.sent[i].id) {
			d.sent[i].frames, oldest, newest = nil, min(oldest, i), i
		}
	}
	switch {
	case restarted:
		d.sent, d.last, d.explained = d.sent[oldest:], r, 0
		return nil
	case r.First < expected: // it was overtaken
		return nil
	}
	d.explained += int64(r.First-expected) + int64(r.Dropped-d.last.Dropped)
	if d.last = r; newest < 0 {
		return nil
	}
	for horizon := d.sent[newest].at.Add(-overtakenBy); d.sent[0].at.Before(horizon); d.sent = d.sent[1:] {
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

// Lost records frames that Deliveries has found.
func (s *Source) Lost(site outcome.Site, frames []feed.Frame) {
	if len(frames) == 0 {
		return
	}
	channels := make(map[uint64]*channel, len(s.channels))
	for _, ch := range s.channels {
		channels[ch.id] = ch
	}
	for _, f := range frames {
		if ch := channels[f.Channel]; ch != nil && int(f.Stream) < len(ch.streams) {
			st := ch.streams[f.Stream]
			k := st.Grid.NearestFrame(f.Timestamp.Unwrap(ch.clock.read(s.now)-ch.offset) + ch.offset)
			s.ledger.note(st, site, k, k+1, Unreceived, 0, s.now)
		}
	}
}
