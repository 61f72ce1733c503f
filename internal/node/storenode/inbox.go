package storenode

// A store that is short of time waits long for each turn at its lock, and a link that needed one for each envelope would fall ever further
// behind. So would the proposals that move its channels away. Its links are therefore read on into inboxes, where those go first.

import (
	"errors"
	"sync"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
)

// maxUnheard is how many bytes of one peer's envelopes may wait before its link does.
const maxUnheard = 1 << 20

// inboxes has the envelopes that have been read and not yet heard. A peer has an entry only while a goroutine hears its own.
type inboxes struct {
	mu      sync.Mutex
	emptied sync.Cond
	byPeer  map[string]*inbox
	hearing sync.WaitGroup
}

type inbox struct {
	envelopes []*store.Envelope
	bytes     int
}

func (n *node) receive(from string, sealed []byte) {
	e, err := store.OpenEnvelope(from, sealed)
	if err != nil {
		n.complaints.Add("refused a message", "from", from, "error", err)
		return
	}
	queued, isFirst := n.inboxes.add(from, e, n.voter.overworked.Load())
	if isFirst {
		n.inboxes.hearing.Go(func() { n.hearAll(from, nil, n.inboxes.take) })
	} else if !queued {
		n.hearAll(from, []*store.Envelope{e}, nil)
	}
}

// hearAll hears a peer's envelopes in turns, and those that take adds before each, until none is left.
func (n *node) hearAll(from string, unheard []*store.Envelope, take func(from string, after []*store.Envelope) []*store.Envelope) {
	for {
		known := len(unheard)
		if take != nil {
			unheard = take(from, unheard)
		}
		if len(unheard) == 0 {
			return
		}
		l := n.voter.current()
		err := l.do(func(core *store.Store, now timeline.Instant) (err error) {
			for _, e := range unheard[known:] {
				core.HearAhead(e, now)
			}
			unheard, err = l.hearForATurn(unheard, now)
			l.flush(now)
			return err
		})
		if errors.Is(err, errVotesLog) {
			unheard = nil
		} else if err != nil {
			n.complaints.Add("refused a message", "from", from, "error", err)
		}
	}
}

// hearForATurn returns the envelopes that are left.
func (l *incarnation) hearForATurn(unheard []*store.Envelope, now timeline.Instant) ([]*store.Envelope, error) {
	for {
		more, err := l.core.Hear(unheard[0], now)
		if !more {
			unheard[0], unheard = nil, unheard[1:]
		}
		if more || err != nil || len(unheard) == 0 || l.mu.turnIsOver() {
			return unheard, err
		}
	}
}

// add queues an envelope if others of its peer wait, or if the store is overworked. It waits for room.
func (b *inboxes) add(from string, e *store.Envelope, overworked bool) (queued, isFirst bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.byPeer[from] != nil && b.byPeer[from].bytes >= maxUnheard {
		b.emptied.Wait()
	}
	in := b.byPeer[from]
	if in == nil && !overworked {
		return false, false
	}
	if isFirst = in == nil; isFirst {
		in = new(inbox)
		b.byPeer[from] = in
	}
	in.envelopes, in.bytes = append(in.envelopes, e), in.bytes+e.Size()
	return true, isFirst
}

// take appends a peer's new envelopes to those that its goroutine has left. If that makes none, the goroutine must end.
func (b *inboxes) take(from string, left []*store.Envelope) []*store.Envelope {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer b.emptied.Broadcast()
	in := b.byPeer[from]
	left, in.envelopes, in.bytes = append(left, in.envelopes...), nil, 0
	for _, e := range left {
		in.bytes += e.Size()
	}
	if len(left) == 0 {
		delete(b.byPeer, from)
	}
	return left
}

func (b *inboxes) open() { b.emptied.L, b.byPeer = &b.mu, map[string]*inbox{} }
