// Package probe lets a store ask whether an encoder that has hung up is still running.
//
// A proxy or a firewall that closes an encoder's connections looks like its death, after which its slots become gaps.
// So the store sends the name of the encoder's run to its UDP address, and only that run sends the datagram back.
// The name is random, and has crossed only TLS until then. A forged answer could delay a gap, but never make one.
package probe

import (
	"context"
	"errors"
	"net"
	"os"
	"time"
)

const (
	prefix = "lockstep probe 1 "
	every  = 100 * time.Millisecond
	// firstAnswer is within the silence that any encoder is allowed, so an address that drops probes delays no gap.
	firstAnswer = 500 * time.Millisecond
	// nextAnswer is for an address that has answered. If the encoder dies, its host refuses the next probe.
	nextAnswer = 3 * time.Second
)

// IsFor reports whether a datagram is a probe of that run, and should be sent back.
func IsFor(datagram []byte, run string) bool {
	return len(datagram) == len(prefix)+len(run) && string(datagram) == prefix+run
}

// AwaitEnd returns once the run does not answer at that address, or ctx has ended.
func AwaitEnd(ctx context.Context, address, run string) {
	conn, err := (&net.Dialer{Timeout: firstAnswer}).DialContext(ctx, "udp", address)
	if err != nil {
		return
	}
	defer conn.Close()
	awaitEnd(ctx, conn, run)
}

func awaitEnd(ctx context.Context, conn net.Conn, run string) {
	probe := []byte(prefix + run)
	answer := make([]byte, len(probe)+1)
	for until := time.Now().Add(firstAnswer); ctx.Err() == nil && time.Now().Before(until); {
		_ = conn.SetReadDeadline(time.Now().Add(every))
		_, err := conn.Write(probe)
		for err == nil {
			var size int
			if size, err = conn.Read(answer); IsFor(answer[:size], run) {
				until = time.Now().Add(nextAnswer)
			}
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}
