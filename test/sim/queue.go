package sim

import "time"

// queue holds events in the order of their times, and then of their making. It is the simulator's inner
// loop. Unlike package minheap it compares without a call, and moves no pointers for the collector to watch.
type queue struct {
	heap   []ticket
	events []event // by ticket
	vacant []int32 // places in events
	made   uint32
}

type ticket struct {
	at    time.Duration
	order uint32 // wraps
	place int32
}

func (t ticket) before(o ticket) bool {
	return t.at < o.at || t.at == o.at && int32(t.order-o.order) < 0
}

func (q *queue) dueBy(at time.Duration) bool { return len(q.heap) > 0 && q.heap[0].at <= at }

func (q *queue) push(e event) {
	if len(q.vacant) == 0 {
		q.vacant, q.events = append(q.vacant, int32(len(q.events))), append(q.events, event{})
	}
	q.made++
	t := ticket{e.at, q.made, q.vacant[len(q.vacant)-1]}
	q.events[t.place], q.vacant = e, q.vacant[:len(q.vacant)-1]
	q.heap = append(q.heap, t)
	q.raise(len(q.heap)-1, t)
}

// raise puts t in the hole at i, or as far above as it belongs.
func (q *queue) raise(i int, t ticket) {
	heap := q.heap
	for ; i > 0 && t.before(heap[(i-1)/2]); i = (i - 1) / 2 {
		heap[i] = heap[(i-1)/2]
	}
	heap[i] = t
}

func (q *queue) pop() event {
	heap, last := q.heap, len(q.heap)-1
	place, hole := heap[0].place, 0
	for child := 1; child < last; child = 2*hole + 1 {
		if child+1 < last && heap[child+1].before(heap[child]) {
			child++
		}
		heap[hole], hole = heap[child], child
	}
	q.raise(hole, heap[last])
	e := q.events[place]
	q.heap, q.events[place], q.vacant = heap[:last], event{}, append(q.vacant, place)
	return e
}
