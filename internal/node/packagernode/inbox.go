package packagernode

import (
	"context"

	"lockstep/internal/media/timeline"
	"lockstep/internal/packager"
)

// On a busy machine the core's lock goes round its waiters in order, and a round is slow. A link that took
// the lock itself would deliver one envelope a round, and a store that sends more would fall ever further
// behind. So links leave their envelopes in an inbox, and one turn at the lock takes all that are there.

// inboxSize is how many envelopes may wait before the links do. It also bounds a turn.
const inboxSize = 1024

// delivery is an envelope and its sender.
type delivery struct {
	from     string
	envelope []byte
}

// receive leaves an envelope for the core. It blocks only while the inbox is full.
func (f *follower) receive(from string, envelope []byte) {
	select {
	case f.inbox <- delivery{from, envelope}:
	case <-f.closed:
	}
}

// listen gives the core the envelopes, in the order of their arrival, until ctx ends.
func (f *follower) listen(ctx context.Context) {
	defer close(f.closed)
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
	f.do(func(core *packager.Packager, _ timeline.Instant) {
		deliver := func(d delivery) {
			now := timeline.Now()
			if err := core.Receive(d.from, d.envelope, now); err != nil {
				refusals = append(refusals, refusal{d.from, err})
			}
			core.Flush(now)
		}
		deliver(first)
		for range len(f.inbox) {
			deliver(<-f.inbox)
		}
	})
	for _, r := range refusals { // the log may block, so not under the lock
		f.refused.Add(1)
		f.complaints.Add("refused a peer's message", "peer", r.from, "error", r.why)
	}
}
