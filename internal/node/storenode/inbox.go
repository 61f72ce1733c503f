package storenode

import (
	"context"
	"sync"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
)

// Once the core's lock has a long queue, it goes to each waiter in turn for one call. An upload takes five calls and a link one for each
// envelope, so beside hundreds of fetches that have ended, neither would get anywhere. So envelopes and the ends of fetches do not queue
// for the lock. They wait in an inbox, which takes one place in that queue, and all that a turn takes from it shares a flush.
// The later a store is, the less each then costs. When nothing waits, whoever brings news tells it at once.

// maxUnheard is how many bytes of envelopes may wait before links are read no further, and each counts as minUnheard more than it has.
// The proposals that move a store's channels away are taken out of those that wait, and so pass its backlog. The core bounds the fetches.
const maxUnheard, minUnheard = 8 << 20, 512

// news is something to tell the core.
type news struct {
	envelope *store.Envelope // if it is one
	tell     func(core *store.Store, now timeline.Instant) (more bool)
	at       time.Duration // monotonic; when it was posted
	done     func()        // follows, outside the lock, even if the incarnation is over
}

// inbox is an incarnation's news, oldest first.
type inbox struct {
	mu      sync.Mutex
	waiting []news
	telling bool // a goroutine will take them

	searched int // how many of them that has searched for proposals
}

// add reports whether the caller must take them.
func (in *inbox) add(n news) (mustTell bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	mustTell, in.telling, in.waiting = !in.telling, true, append(in.waiting, n)
	return mustTell
}

// peek returns what waits. It is for the goroutine that is telling.
func (in *inbox) peek() []news {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.waiting
}

// drop removes the first few, and reports whether the caller must take more.
func (in *inbox) drop(told int) (more bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	left := copy(in.waiting, in.waiting[told:])
	clear(in.waiting[left:])
	in.waiting, in.telling, in.searched = in.waiting[:left], left > 0, max(in.searched-told, 0)
	return in.telling
}

// receive takes an envelope from a link.
func (n *node) receive(from string, sealed []byte) {
	envelope, err := store.OpenEnvelope(from, sealed)
	complain := func() {
		if err != nil {
			n.complaints.Add("refused a message", "from", from, "error", err)
		}
	}
	if err != nil {
		complain()
		return
	}
	size := int64(min(envelope.Size()+minUnheard, maxUnheard))
	_ = n.voter.unheard.Acquire(context.Background(), size) // which cannot end
	n.voter.current().post(news{
		envelope: envelope,
		tell: func(core *store.Store, now timeline.Instant) (more bool) {
			more, err = core.Hear(envelope, now)
			return more
		},
		done: func() {
			n.voter.unheard.Release(size)
			complain()
		},
	})
}

// post has the core told some news, after all that was posted before. It takes one turn of the lock at most.
func (l *incarnation) post(n news) {
	if n.at = timeline.Mono(); l.inbox.add(n) && l.tellInbox() {
		go l.emptyInbox()
	}
}

func (l *incarnation) emptyInbox() {
	for more := true; more; {
		l.mu.makeWay()
		more = l.tellInbox()
	}
}

// tellInbox takes one turn, and reports whether it has left any news.
func (l *incarnation) tellInbox() (more bool) {
	var told []news
	l.read(func(core *store.Store, now timeline.Instant) {
		waiting := l.inbox.peek()
		if l.ctx.Err() != nil {
			told = waiting
			return
		}
		core.Waited(now.Mono-waiting[0].at, now)
		for _, n := range waiting[max(l.inbox.searched, 1):] {
			if n.envelope != nil {
				core.HearAhead(n.envelope, now)
			}
		}
		l.inbox.searched = len(waiting)
		for _, n := range waiting {
			if n.tell(core, now) {
				break
			}
			if told = waiting[:len(told)+1]; l.mu.turnIsOver() {
				break
			}
		}
		l.flush(now)
	})
	for _, n := range told {
		n.done()
	}
	return l.inbox.drop(len(told))
}
