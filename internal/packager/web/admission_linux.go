package web

import (
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"lockstep/internal/base/usage"
)

const (
	// entryFee is charged for each viewer who is let in: about what one large segment costs to send.
	// A viewer's load comes only with the next slot, and without a fee a whole crowd would be inside
	// before any of it showed.
	entryFee = time.Millisecond

	// The credit is kept between these many seconds' earnings. The debt must outlast the lull between
	// two slots' bursts, and is how long admission control stays shut after an overload has ended.
	mostSaved = 0.25
	mostOwed  = 2.0
)

// admission control decides, for all loops, when a new TLS viewer may come in. A viewer who is inside is never
// shed, so the only way to keep their lag is to stop letting others in while there is still slack.
//
// Admission control earns Limits.Share of the processors' time and pays for all that the process uses, on
// whatever work. It is open while it is in credit. The reasons are in journal/viewers-tls.md.
type admission struct {
	server  *Server
	config  *tls.Config
	waiting atomic.Int64 // connections that have knocked

	mu           sync.Mutex
	credit       time.Duration
	looked, used time.Duration // when the process's time was last read, and what it was
}

func newAdmission(s *Server) *admission {
	config := s.TLS.Clone()
	config.NextProtos = []string{http2.NextProtoTLS, "http/1.1"}
	config.DynamicRecordSizingDisabled = true // a player can use no part of a record's worth sooner
	return &admission{server: s, config: config, used: processTime()}
}

// letIn reports whether one more viewer may begin a handshake, and if so charges for it.
func (d *admission) letIn(now time.Duration, idle bool) bool {
	inside := d.server.Stats.Connections.Load() - d.waiting.Load()
	assured := inside < int64(d.server.Limits.Assured)
	if !assured && !idle {
		return false
	}
	d.settle(now)
	d.mu.Lock()
	defer d.mu.Unlock()
	if !assured && d.credit <= 0 {
		return false
	}
	d.credit -= entryFee
	return true
}

// settle brings the credit up to date. Call it at every sweep too, so that old load is forgotten.
func (d *admission) settle(now time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now-d.looked < lowSlice {
		return
	}
	earnings := func(seconds float64) time.Duration {
		return time.Duration(seconds * d.server.Limits.Share * float64(usage.Cores) * float64(time.Second))
	}
	used := processTime()
	d.credit += earnings((now - d.looked).Seconds()) - (used - d.used)
	d.credit = min(max(d.credit, -earnings(mostOwed)), earnings(mostSaved))
	d.looked, d.used = now, used
}

func processTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
