// Package monitor is how a node tells operators of itself: a log that stays quiet, and metrics.
package monitor

import (
	"log/slog"
	"sync"
	"time"
)

const complainEvery = 10 * time.Second

// Complaints logs each kind of trouble at most once in a while, with a count, so that one fault
// on 400 channels is one line. It is safe for concurrent use.
type Complaints struct {
	log *slog.Logger

	mu    sync.Mutex
	kinds map[string]complaint
}

type complaint struct {
	next   time.Time
	unsaid int
}

// NewComplaints returns Complaints that go to log as warnings.
func NewComplaints(log *slog.Logger) *Complaints {
	return &Complaints{log: log, kinds: map[string]complaint{}}
}

// Add takes a message from a fixed set, and slog's arguments.
func (c *Complaints) Add(message string, args ...any) {
	c.mu.Lock()
	now, kind := time.Now(), c.kinds[message]
	due := !now.Before(kind.next)
	if due {
		c.kinds[message] = complaint{next: now.Add(complainEvery)}
	} else {
		c.kinds[message] = complaint{kind.next, kind.unsaid + 1}
	}
	c.mu.Unlock()
	if due {
		c.log.Warn(message, append(args, "others_since_last", kind.unsaid)...)
	}
}
