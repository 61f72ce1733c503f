package health

import (
	"slices"
	"time"

	"lockstep/internal/store/policy"
)

// How far a store is behind is the age of the oldest live work that waits for it alone. Work waits in three places: timers that
// are due, messages that are unread, and copies that its encoder has finished. A slot that waits for a peer counts at that peer.
//
// Invariant: nothing is excused, so more delay at a store never gives a lower figure.

// waits has the longest wait of each of the last few periods. Work comes in bursts, so one moment's would flicker.
type waits struct {
	longest [waitPeriods]time.Duration // by period, modulo their count
	period  int64                      // the newest, counted in monotonic time
}

const waitPeriods = 5

// NoteWait says that some live work has waited so long for this store alone.
func (c *Clock) NoteWait(wait time.Duration) {
	w := c.currentWaits()
	longest := &w.longest[w.period%waitPeriods]
	*longest = max(*longest, wait)
}

// Behind returns the longest such wait of the last policy.BehindMemory.
func (c *Clock) Behind() time.Duration {
	return max(slices.Max(c.currentWaits().longest[:]), c.tickWait())
}

// tickWait returns how long the next tick has been due.
func (c *Clock) tickWait() time.Duration { return c.Since(c.tickedAt) - policy.Tick }

func (c *Clock) currentWaits() *waits {
	w, now := &c.waits, int64(c.Uptime()*waitPeriods/policy.BehindMemory)
	for w.period = max(w.period, now-waitPeriods); w.period < now; {
		w.period++
		w.longest[w.period%waitPeriods] = 0
	}
	return w
}

// Slack returns how much longer than usual p's moves may take. One that is silent has yet to say how long it has stalled.
func (p *Peer) Slack() time.Duration {
	if p.silence() > policy.Quiet {
		return policy.SlackFor(max(p.Behind, policy.HeardWithin))
	}
	return policy.SlackFor(p.Behind)
}
