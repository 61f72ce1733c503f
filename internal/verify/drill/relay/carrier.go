package relay

import (
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// grain is how often a busy carrier looks at its sockets. Waking for each write would cost more than the bytes do.
// Bytes are never early, and on average this much late.
const grain = time.Millisecond

// coresPerCarrier leaves enough carriers for a machine that is full of real-size channels.
const coresPerCarrier = 4

// carrier moves the bytes of many connections on one thread.
type carrier struct {
	poller int

	mu   sync.Mutex
	ends map[int32]*end // by descriptor
	busy []*end         // those with something to read or deliver
}

type pool struct {
	all  []*carrier
	turn atomic.Uint32
}

// carriers last as long as the process.
var carriers = sync.OnceValues(func() (*pool, error) {
	p := new(pool)
	for range max(1, runtime.GOMAXPROCS(0)/coresPerCarrier) {
		poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return nil, err
		}
		c := &carrier{poller: poller, ends: map[int32]*end{}}
		p.all = append(p.all, c)
		go c.run()
	}
	return p, nil
})

func (p *pool) next() *carrier { return p.all[p.turn.Add(1)%uint32(len(p.all))] }

// add gives an end its socket.
func (c *carrier) add(e *end, conn net.Conn) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.fd, err = takeOver(conn); err != nil {
		return err
	}
	e.open, c.ends[int32(e.fd)] = true, e
	return unix.EpollCtl(c.poller, unix.EPOLL_CTL_ADD, e.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(e.fd)})
}

// remove closes the ends' sockets, and drops what is on its way.
func (c *carrier) remove(ends ...*end) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range ends {
		if e.open {
			delete(c.ends, int32(e.fd))
			_ = unix.Close(e.fd)
		}
		e.open, e.readable, e.flights = false, false, nil
	}
}

func (c *carrier) run() {
	events := make([]unix.EpollEvent, 1024)
	for timeout := -1; ; {
		count, _ := unix.EpollWait(c.poller, events, timeout) // a signal may interrupt it
		began := time.Now()
		moved, waiting := c.pass(events[:max(count, 0)])
		switch {
		case moved:
			timeout = 0
			pause := unix.NsecToTimespec(max(0, grain-time.Since(began)).Nanoseconds())
			_ = unix.Nanosleep(&pause, nil)
		case waiting:
			timeout = int(grain.Milliseconds())
		default:
			timeout = -1
		}
	}
}

// pass reads and delivers all that it may. It reports whether any bytes moved, and whether any wait for their time.
func (c *carrier) pass(events []unix.EpollEvent) (moved, waiting bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, event := range events {
		if e := c.ends[event.Fd]; e != nil {
			e.notice(event.Events)
			c.enlist(e)
			c.enlist(e.peer)
		}
	}
	now := time.Now()
	c.busy = slices.DeleteFunc(c.busy, func(e *end) bool {
		took, delivered := e.take(now), e.deliver(now)
		moved, e.listed = moved || took || delivered, e.hasWork()
		return !e.listed
	})
	return moved, len(c.busy) > 0
}

func (c *carrier) enlist(e *end) {
	if !e.listed && e.hasWork() {
		e.listed, c.busy = true, append(c.busy, e)
	}
}
