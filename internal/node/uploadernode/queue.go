package uploadernode

import (
	"cmp"
	"time"

	"lockstep/internal/base/minheap"
)

// maxWhole bounds the uploads to one store that are under way and sent in one go, as small segments
// are. So many keep a store busy and fill its syncs. With no bound, a store that is late gets a
// connection for every track, and their handshakes make it later.
const maxWhole = 128

// queue is a store's whole uploads that wait for their turn; courier.MaxUploads bounds it. They leave
// in an order that is the same at every site and in every slot. So however long a slot's burst takes,
// a channel's copies reach the stores together, and none fetches what its own encoder is about to send.
//
// Live uploads go before the backlog. Otherwise they would age into it while they waited, and a store
// with little time to spare would stay seconds behind for as long as it ran.
type queue struct {
	waiting minheap.Heap[*turn]
	senders int
}

type turn struct {
	*request
	slotStart int64 // nanoseconds since 1970; 0 for an init segment
	channel   uint64
	priority  int
	until     time.Time
	carriage  // if it goes on a stream
}

func (t *turn) Before(other *turn) bool {
	if t.priority != other.priority {
		return t.priority > other.priority
	}
	if t.part.Backlog() != other.part.Backlog() {
		return other.part.Backlog()
	}
	return cmp.Or(cmp.Compare(t.slotStart, other.slotStart), cmp.Compare(t.channel, other.channel)) < 0
}

func (q *queue) add(r *request) { q.waiting.Push(newTurn(r)) }

func newTurn(r *request) *turn {
	t := &turn{request: r, channel: r.part.Channel.ID(), priority: r.part.Channel.Priority, until: time.Now().Add(r.patience())}
	if !r.part.Init {
		t.slotStart = r.part.Channel.Start(r.part.Slot).UnixNano()
	}
	return t
}

// take returns the next turn, or nil.
func (q *queue) take() *turn {
	if len(q.waiting) == 0 {
		return nil
	}
	return q.waiting.Pop()
}
