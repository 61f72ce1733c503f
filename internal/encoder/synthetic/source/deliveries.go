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
	stretches []stretch  // those that are not yet settled, oldest first
	last      feed.Receipt
	readTo    time.Time // when the newest datagram with a receipt was sent, or else the first of all
	forgotten int64     // datagrams that had no receipt within receiptsWithin, and are in no settled stretch
	dropped   int64     // by the socket, and not yet found missing; they were behind all that it held
}

// stretch is the datagrams between the newest of one receipt that was heard, and the newest of the next.
// A lost receipt can explain only datagrams of its own stretch.
type stretch struct {
	until   time.Time // when its newest was sent
	first   uint64    // Receipt.First of the receipt that ends it
	unheard int64     // how many its lost receipts have named
	dropped int64     // how many more the socket had dropped by its end
}

type delivery struct {
	id     uint64
	at     time.Time
	frames []feed.Frame // nil once it has arrived
}

// Sent notes a datagram. It does not keep the slice.
func (d *Deliveries) Sent(id uint64, frames []feed.Frame, now time.Time) {
	for len(d.sent) > 0 && now.Sub(d.sent[0].at) > receiptsWithin {
		if d.sent[0].frames != nil {
			d.forgotten++
		}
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
		*d = Deliveries{sent: d.sent[oldest:], last: r, readTo: d.readTo}
		return missed
	case r.First < expected: // it was overtaken, and so counted as lost
		if i := slices.IndexFunc(d.stretches, func(s stretch) bool { return s.first > r.First }); i >= 0 {
			d.stretches[i].unheard -= int64(len(r.IDs))
		}
		return missed
	}
	missed.Dropped, d.last = int64(r.Dropped-d.last.Dropped), r
	d.note(stretch{until: d.readTo, first: r.First, unheard: int64(r.First - expected), dropped: missed.Dropped})
	for d.readTo.Sub(d.stretches[0].until) > overtakenBy {
		missed.Lost, d.stretches = append(missed.Lost, d.settle(d.stretches[0])...), d.stretches[1:]
	}
	return missed
}

// note adds a stretch. One with no datagram that is still remembered joins the one before, so that they do not pile up.
func (d *Deliveries) note(s stretch) {
	if last := len(d.stretches) - 1; last >= 0 && d.stretches[last].until.Equal(s.until) {
		s.unheard, s.dropped = s.unheard+d.stretches[last].unheard, s.dropped+d.stretches[last].dropped
		d.stretches = d.stretches[:last]
	}
	d.stretches = append(d.stretches, s)
}

// settle forgets a stretch's datagrams. If more are missing than it explains, any of those may be the lost ones, so it returns the frames of all.
func (d *Deliveries) settle(s stretch) (lost []feed.Frame) {
	missing := d.forgotten
	for d.forgotten = 0; len(d.sent) > 0 && !d.sent[0].at.After(s.until); d.sent = d.sent[1:] {
		if d.sent[0].frames != nil {
			missing, lost = missing+1, append(lost, d.sent[0].frames...)
		}
	}
	if d.dropped += s.dropped - max(missing-s.unheard, 0); d.dropped >= 0 {
		return nil
	}
	d.dropped = 0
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
