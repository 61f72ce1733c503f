package storenode

import (
	"log/slog"
	"sync"
	"time"

	"lockstep/internal/timeline"
)

const complainEvery = 10 * time.Second

// complaints logs each kind of trouble at most once in a while, with a count, so that one fault
// on 400 channels is one line.
type complaints struct {
	log *slog.Logger

	mu    sync.Mutex
	kinds map[string]complaint
}

type complaint struct {
	next   time.Duration
	unsaid int
}

// add takes a message from a fixed set.
func (c *complaints) add(message string, args ...any) {
	c.mu.Lock()
	now, kind := timeline.Mono(), c.kinds[message]
	due := now >= kind.next
	if due {
		c.kinds[message] = complaint{next: now + complainEvery}
	} else {
		c.kinds[message] = complaint{kind.next, kind.unsaid + 1}
	}
	c.mu.Unlock()
	if due {
		c.log.Warn(message, append(args, "others_since_last", kind.unsaid)...)
	}
}
