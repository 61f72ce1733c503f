package web

import "slices"

// slowReader is a transfer in the backlog, and what to end in order to be rid of it.
type slowReader struct {
	*transfer
	conn   *conn
	stream *stream // nil for the whole connection
}

// sweep closes the connections that are out of time, and the slowest if too many bodies are unsent.
func (l *loop) sweep() {
	l.swept, l.date = l.now.Truncate(sweepEvery), AppendDate(l.date[:0]) // all loops wake together
	l.expireDeferred()
	if l.admission != nil {
		l.admission.settle(l.now)
		l.turnAway()
	}
	var slow []slowReader
	for _, c := range l.conns {
		if c == nil {
			continue
		}
		if c.noteProgress(); c.overdue() {
			c.close()
		}
		if c.phase == multiplexing {
			slow = c.expireStreams(slow)
		}
		if c.unsent != nil {
			slow = append(slow, slowReader{transfer: &c.unsent.transfer, conn: c})
		}
	}
	if l.backlog.excess(true) > 0 {
		l.cutSlowest(slow)
	}
}

func (l *loop) cutSlowest(slow []slowReader) {
	slices.SortStableFunc(slow, func(a, b slowReader) int { return cutOrder(a.transfer, b.transfer) })
	for _, s := range slow {
		switch {
		case s.conn.phase == closed, l.now-s.began <= slowResponse, l.backlog.excess(s.low) <= 0:
		case s.stream != nil:
			s.conn.cutStream(s.stream)
		default:
			s.conn.close()
		}
	}
}

func (c *conn) overdue() bool {
	limits, waited := &c.loop.server.Limits, c.loop.now-c.since
	switch {
	case c.phase == held, c.phase == knocking:
		return false
	case c.unsent != nil:
		return waited > limits.Stall
	case c.phase == multiplexing:
		return false
	case c.phase == lingering:
		return waited > linger
	case c.fresh || len(c.input) > 0:
		return waited > limits.Head
	}
	return waited > limits.Idle
}
