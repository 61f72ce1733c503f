package input

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"
)

const (
	// deliveryMargin is how much later than is due gosrt may give its last packet.
	deliveryMargin = 200 * time.Millisecond
	// keepAliveEvery is SRT's own interval.
	keepAliveEvery = time.Second
)

// srtEnd keeps a connection's end from gosrt until that has given all it holds. It holds each packet for the connection's latency,
// which the sender may raise, and drops them all when the sender shuts down or has been silent for its idle timeout.
type srtEnd struct {
	toGosrt func([]byte)
	idle    time.Duration // gosrt's timeout

	mu      sync.Mutex
	latency time.Duration
	socket  [4]byte   // by which the sender addresses gosrt
	dataAt  time.Time // when media last came
	heardAt time.Time // and when anything did
	isKept  bool      // keepAlive is due
	closing bool      // a shutdown waits
}

// pass takes each packet from the sender.
func (e *srtEnd) pass(p []byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.heardAt = time.Now()
	switch e.latency = max(e.latency, sendersLatency(p)); {
	case isPacket(p, shutdownPacket) && e.closing:
		return
	case isPacket(p, shutdownPacket):
		held := slices.Clone(p)
		e.closing = true
		time.AfterFunc(e.holdsFor(), func() {
			e.mu.Lock()
			defer e.mu.Unlock()
			e.closing = false
			e.toGosrt(held)
		})
		return
	case len(p) >= headerSize && p[0]&0x80 == 0:
		if e.dataAt, e.socket = e.heardAt, [4]byte(p[12:]); !e.isKept && e.holdsFor() > e.idle-keepAliveEvery {
			e.isKept = true
			time.AfterFunc(keepAliveEvery, e.keepAlive)
		}
	}
	e.toGosrt(p)
}

// holdsFor returns how much longer gosrt may have packets.
func (e *srtEnd) holdsFor() time.Duration {
	return time.Until(e.dataAt.Add(e.latency + deliveryMargin))
}

// keepAlive speaks for a silent sender, for as long as gosrt would otherwise time out too soon.
func (e *srtEnd) keepAlive() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if time.Since(e.heardAt) >= keepAliveEvery {
		p := binary.BigEndian.AppendUint32(make([]byte, 0, headerSize+4), keepAlivePacket)[:headerSize+4]
		copy(p[12:], e.socket[:])
		e.toGosrt(p)
	}
	if e.isKept = e.holdsFor() > e.idle-keepAliveEvery; e.isKept {
		time.AfterFunc(keepAliveEvery, e.keepAlive)
	}
}
