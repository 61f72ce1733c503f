package input

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"
)

func TestGosrtKeepsAConnectionUntilItHasGivenAllItHolds(t *testing.T) {
	const ours, idle = 800 * time.Millisecond, 5 * time.Second
	packet := func(kind uint32) []byte {
		return append(binary.BigEndian.AppendUint32(nil, kind), "........sock...."...)
	}
	for _, asked := range []time.Duration{0, 4 * time.Second, 4900 * time.Millisecond, 20 * time.Second} {
		for _, shutsDown := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				closed := make(chan time.Time, 2)
				timeout := time.AfterFunc(idle, func() { closed <- time.Now() })
				e := &srtEnd{idle: idle, latency: ours, toGosrt: func(p []byte) {
					if isPacket(p, shutdownPacket) {
						timeout.Reset(0)
					} else if string(p[12:16]) == "sock" {
						timeout.Reset(idle)
					}
				}}
				e.pass(handshakeWith(1<<16|3, 0x010401, 0x3f, 120<<16|uint32(asked.Milliseconds())))
				for range 7 {
					time.Sleep(300 * time.Millisecond)
					e.pass(packet(1))
				}
				due, soonest := time.Now().Add(max(asked, ours)), time.Now().Add(idle)
				if shutsDown {
					e.pass(packet(shutdownPacket))
					soonest = due
				}
				if at := <-closed; !at.After(due) || at.Sub(due) > 3*time.Second && at.After(soonest) {
					t.Errorf("asked for %v, and with a shutdown: %v, it closes %v after its last packet is due", asked, shutsDown, at.Sub(due))
				}
			})
		}
	}
}
