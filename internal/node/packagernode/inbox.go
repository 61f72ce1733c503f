package packagernode

import (
	"context"

	"lockstep/internal/base/flight"
	"lockstep/internal/media/timeline"
	"lockstep/internal/packager"
)

// On a busy machine the core's lock goes round its waiters in order, and a round is slow. A link that took
// the lock itself would deliver one envelope a round, and a store that sends more would fall ever further
// behind. So links leave their envelopes in an inbox, and one turn at the lock takes all that are there.
// Only a link that finds the core free, and nothing waiting, delivers for itself, which spares waking a thread.

// inboxSize is how many envelopes may wait before the links do. It also bounds a turn.
const inboxSize = 1024

// delivery is an envelope and its sender.
type delivery struct {
	from     string
	envelope []byte
}

// receive gets an envelope to the core. It waits only while the inbox is full.
func (f *follower) receive(from string, envelope []byte) {
	if f.listening.Load() && f.undelivered.Load() == 0 && f.mu.TryLock() {
		err := f.deliver(delivery{from, envelope})
		f.unlock()
		if err != nil {
			f.refuse(from, err)
		}
		return
	}
	f.undelivered.Add(1)
	select {
	case f.inbox <- delivery{from, envelope}:
	case <-f.closed:
	}
}

// listen gives the core the envelopes, in the order of their arrival, until ctx ends.
func (f *follower) listen(ctx context.Context) {
	defer close(f.closed)
	f.listening.Store(true)
	defer f.listening.Store(false)
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-f.inbox:
			f.deliverFrom(first)
		}
	}
}

// deliverFrom delivers an envelope, and those that have gathered behind it by the time that the core is free.
func (f *follower) deliverFrom(first delivery) {
	type refusal struct {
		from string
		why  error
	}
	var refusals []refusal
	f.do(func(*packager.Packager, timeline.Instant) {
		take := func(d delivery) {
			err := f.deliver(d)
			if err != nil {
				refusals = append(refusals, refusal{d.from, err})
			}
			f.undelivered.Add(-1)
		}
		take(first)
		for range len(f.inbox) {
			take(<-f.inbox)
		}
	})
	for _, r := range refusals {
		f.refuse(r.from, r.why)
	}
}

// deliver needs the core's lock.
func (f *follower) deliver(d delivery) error {
	defer flight.Vital()
	now := timeline.Now()
	err := f.core.Receive(d.from, d.envelope, now)
	f.core.Flush(now)
	return err
}

// refuse may block on the log, so it is not for those who have the core's lock.
func (f *follower) refuse(from string, why error) {
	f.refused.Add(1)
	f.complaints.Add("refused a peer's message", "peer", from, "error", why)
}
