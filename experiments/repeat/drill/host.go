package drill

import (
	"math/rand/v2"
	"sort"
	"time"
)

// lane is a kind of work. As in test/sim, lanes take turns: all the messages, syncs and timers that wait, and then a slice of each other kind.
type lane uint8

const (
	prompt lane = iota
	uploading
	fetching
	lanes
)

const slice = 10 * ms

type period struct{ from, until time.Duration }

type job struct {
	cost time.Duration
	done func()
	// needless, if not nil, lets the store drop the job unread once it has learned the slot's outcome.
	needless *bool
}

// host is a machine with one store and one encoder. The store is one queue of work, and a stall stops both.
type host struct {
	*world
	group          int
	spells, stalls []period

	queues   [lanes][]job
	turn     lane
	turnLeft time.Duration
	working  bool
	waiting  time.Duration // the cost of all in the queues

	overloadedUntil time.Duration
}

// slowDown adds a spell, which must be later than the others.
func (h *host) slowDown(spell period, d *Drill, dice *rand.Rand) {
	h.spells = append(h.spells, spell)
	loss := d.LeastLoss + dice.Float64()*(d.MostLoss-d.LeastLoss)
	for at := spell.from; at < spell.until; {
		stall := period{at, min(spell.until, at+between(dice, d.ShortestStall, d.LongestStall))}
		h.stalls = append(h.stalls, stall)
		at = stall.until + time.Duration(float64(between(dice, d.ShortestStall, d.LongestStall))*(1-loss)/loss)
	}
}

func between(dice *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(dice.Int64N(int64(most-least)+1))
}

// finishes returns when work that begins at a time has had so much of the host's.
func (h *host) finishes(at, cost time.Duration) time.Duration {
	next := sort.Search(len(h.stalls), func(i int) bool { return h.stalls[i].until > at })
	for _, stall := range h.stalls[next:] {
		if at+cost < stall.from {
			break
		}
		cost, at = cost-max(0, stall.from-at), stall.until
	}
	return at + cost
}

// isKnownSlow reports whether a judge who takes so long to notice a spell, and bears it in mind for a while after, avoids the host at a time.
func (h *host) isKnownSlow(at, notice, after time.Duration) bool {
	for _, s := range h.spells {
		if s.from+notice <= min(at, s.until) && at < s.until+after {
			return true
		}
	}
	return false
}

// work queues a job.
func (h *host) work(l lane, j job) {
	h.queues[l] = append(h.queues[l], j)
	if h.waiting += j.cost; h.waiting > overloadedBy {
		h.overloadedUntil = h.now + saveUploads
	}
	if !h.working {
		h.next()
	}
}

func (h *host) next() {
	for l, queue := range h.queues {
		for ; len(queue) > 0 && queue[0].needless != nil && *queue[0].needless; queue = queue[1:] {
			h.waiting -= queue[0].cost
		}
		h.queues[l] = queue
	}
	if h.working = h.waiting > 0; !h.working {
		return
	}
	for len(h.queues[h.turn]) == 0 || h.turnLeft <= 0 {
		if h.turn, h.turnLeft = (h.turn+1)%lanes, slice; h.turn == prompt {
			h.turnLeft = 0
			for _, j := range h.queues[prompt] {
				h.turnLeft += j.cost
			}
		}
	}
	j := h.queues[h.turn][0]
	h.queues[h.turn], h.turnLeft = h.queues[h.turn][1:], h.turnLeft-j.cost
	h.at(h.finishes(h.now, j.cost), func() {
		h.waiting -= j.cost
		h.worked += j.cost
		if j.done != nil {
			j.done()
		}
		h.next()
	})
}
