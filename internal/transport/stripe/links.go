package stripe

import (
	"math"
	"sync"
	"time"

	"lockstep/internal/base/socket"
)

const (
	// lossCountsFor is how long a link counts as lossy after loss has last held a connection back.
	lossCountsFor = time.Minute
	// leastWindow, in packets, is what a loss of 2% leaves a connection. A smaller window gets no more connections. It is
	// more likely that of a full link, on which each new connection would shrink the windows and so call for the next.
	leastWindow = 8
	// ampleRate, in bytes a second, is more than any stream asks for. A connection that may send so much is not held back.
	ampleRate = 256 << 20
	// newsWeight is the share of each new reading in a link's average.
	newsWeight = 1.0 / 32
)

// link is what loss leaves of one connection to a peer. All streams to that peer share it.
type link struct {
	mu        sync.Mutex
	heldAt    time.Time
	isStriped bool // since it turned lossy
	roundTrip time.Duration
	packet    int     // bytes
	perPacket float64 // round trips, on average
}

// note takes the window of a connection that loss is holding back.
func (l *link) note(w socket.Window, now time.Time) {
	if float64(w.Packets*w.PacketSize) > ampleRate*w.RoundTrip.Seconds() {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	reading := 1 / float64(w.Packets)
	if !l.isLossy(now) {
		l.isStriped, reading = false, min(reading, 1.0/leastWindow) // one timeout does not make a link narrow
	} else {
		// When loss begins, windows halve at each turn, and the average may not trail far behind them.
		reading = max(newsWeight*reading+(1-newsWeight)*l.perPacket, min(reading, 1.0/leastWindow)/2)
	}
	l.heldAt, l.roundTrip, l.packet, l.perPacket = now, w.RoundTrip, w.PacketSize, reading
}

func (l *link) noteStripes() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isStriped = true
}

func (l *link) isLossy(now time.Time) bool { return now.Sub(l.heldAt) < lossCountsFor }

func (l *link) rateOf(window float64) float64 {
	return window * float64(l.packet) / l.roundTrip.Seconds()
}

// connectionsFor returns how many it takes to carry so many bytes a second.
func (l *link) connectionsFor(rate int64, now time.Time) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.isLossy(now) {
		return 1
	}
	count := math.Ceil(float64(rate) / l.rateOf(max(1/l.perPacket, leastWindow)))
	return int(min(max(count, 1), maxConnections))
}

// perConnection returns the bytes a second that one connection carries, or 0 unless loss has called for stripes.
func (l *link) perConnection(now time.Time) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.isLossy(now) || !l.isStriped {
		return 0
	}
	return int64(l.rateOf(1 / l.perPacket))
}
