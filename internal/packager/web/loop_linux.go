package web

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/internal/media/timeline"
)

const (
	maxEvents = 4096

	// busyTurn is the average length of a turn from which a loop counts as behind.
	busyTurn = 50 * time.Millisecond

	wakeEvent = -1 // stands in an event for the mailbox
)

// loop serves its share of the connections, in turns that one worker at a time gives it. Others may call only post and wake.
type loop struct {
	place
	worker *worker // of this turn; nil once it is closing

	server    *Server
	backlog   *backlog
	admission *admission // nil without TLS
	epollFD   int
	wakeFD    int

	conns []*conn // by the number in their events
	free  []int32 // unused numbers
	again []*conn // those that stopped to let others have a turn

	deferred  []deferred // oldest first
	restUntil time.Duration
	rested    *time.Timer // wakes it then

	knocking, shaking []*conn // those in each phase, oldest first

	// Shared by all connections: one keeps bytes of its own only while it is part-way through.
	in, out []byte
	sealed  []byte
	request Request
	reply   Reply
	frames  *frameReader
	date    []byte

	now, swept time.Duration
	turn       time.Duration // moving average
	responses  [6]int64      // not yet added to the server's Stats
	bytes      int64

	mu      sync.Mutex
	mailbox []letter
	closed  bool
}

// letter is a new connection, or the response to a held request.
type letter struct {
	accepted int
	to       *conn
	stream   *stream // nil but for HTTP/2
	response Response
}

func newLoop(s *Server, b *backlog, d *admission) (*loop, error) {
	epollFD, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	wakeFD, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	err = errors.Join(err, unix.EpollCtl(epollFD, unix.EPOLL_CTL_ADD, wakeFD, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: wakeEvent}))
	l := &loop{
		server: s, backlog: b, admission: d, epollFD: epollFD, wakeFD: wakeFD,
		in: make([]byte, MaxHead), out: make([]byte, 0, 2*inlineBody), frames: newFrameReader(),
	}
	l.rested = time.AfterFunc(0, l.wake)
	if err != nil {
		l.close()
	}
	return l, err
}

// post hands the loop a letter.
func (l *loop) post(m letter) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return
	}
	if l.mailbox = append(l.mailbox, m); len(l.mailbox) == 1 {
		signal(l.wakeFD)
	}
}

// wake gets the loop a turn.
func (l *loop) wake() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closed {
		signal(l.wakeFD)
	}
}

// work is one turn. It reports whether the loop needs another even if no event comes.
func (l *loop) work(w *worker) (more bool) {
	l.worker, l.now = w, timeline.Mono()
	if l.now-l.swept >= sweepEvery || l.date == nil {
		l.sweep()
	}
	defer l.yield()
	ready := poll(l.epollFD, w.events)
	if len(ready) > 0 || len(l.again) > 0 {
		l.takeTurn(ready)
		l.answerAdmission(false)
		// After long turns it looks again, since only an empty one shows that it has caught up.
		return len(ready) == maxEvents || len(l.again) > 0 || l.hasLowWork() || l.turn > lowSlice
	}
	l.turn = 0
	switch {
	case !l.hasLowWork():
		return false
	case l.now < l.restUntil:
		l.rested.Reset(l.restUntil - l.now)
		return false
	}
	l.serveDeferred()
	return true
}

func (l *loop) hasLowWork() bool { return len(l.deferred) > 0 || len(l.knocking) > 0 }

func (l *loop) readClock() { l.now = timeline.Mono() }

func (l *loop) takeTurn(ready []unix.EpollEvent) {
	began := l.now
	postponed := l.again
	l.again = nil
	for _, event := range ready {
		if event.Fd == wakeEvent {
			l.readMail()
		} else if c := l.conns[event.Fd]; c != nil {
			// The event may be that of the number's last owner; then c finds nothing to do.
			c.notice(event.Events)
			l.resume(c)
		}
	}
	for _, c := range postponed {
		c.postponed = false
		l.resume(c)
	}
	l.now = timeline.Mono()
	l.turn += (l.now - began - l.turn) / 4
	l.report()
}

// dispatch hands over a request. kept is what its reply will be prepared with.
func (c *conn) dispatch(r *Request, kept *Conditions, later Replier) Response {
	l := c.loop
	r.Arrived, r.Busy = l.now, l.turn > busyTurn
	if l.server.Access != nil {
		kept.visit = newVisit(r, c.client())
	}
	return Dispatch(l.server.Handler, r, later)
}

// prepare counts a response and returns its reply, which is good until the next.
func (l *loop) prepare(conditions *Conditions, response *Response) *Reply {
	l.reply.Prepare(conditions, response)
	if conditions.visit != nil {
		l.server.Access.add(conditions.visit, &l.reply)
		conditions.visit = nil // the log owns it now
	}
	l.responses[l.reply.Status/100]++
	l.bytes += int64(len(l.reply.Body))
	return &l.reply
}

// report adds to the server's Stats.
func (l *loop) report() {
	stats := &l.server.Stats
	for class, n := range l.responses {
		if n > 0 {
			stats.Responses[class].Add(n)
		}
	}
	stats.Bytes.Add(l.bytes)
	l.responses, l.bytes = [6]int64{}, 0
}

// yield lets other work go on, however long this turn is.
func (l *loop) yield() {
	l.readClock()
	if l.worker != nil {
		l.worker.share(l.now)
	}
}

func (l *loop) readMail() {
	l.mu.Lock()
	mail := l.mailbox
	l.mailbox = nil
	l.mu.Unlock()
	for i := range mail {
		if m := &mail[i]; m.to == nil {
			l.adopt(m.accepted)
		} else if m.to.phase != closed {
			l.deliver(m.to, m.stream, &m.response)
		}
	}
}

func (l *loop) adopt(fd int) {
	c := &conn{loop: l, fd: fd, number: int32(len(l.conns)), since: l.now, fresh: true}
	if l.admission != nil {
		c.phase = silent
	}
	if last := len(l.free) - 1; last >= 0 {
		c.number, l.free = l.free[last], l.free[:last]
		l.conns[c.number] = c
	} else {
		l.conns = append(l.conns, c)
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: c.number}
	if unix.EpollCtl(l.epollFD, unix.EPOLL_CTL_ADD, fd, &event) != nil {
		c.close()
	}
}

// close ends every connection. The workers and the accepting of connections must have ended.
func (l *loop) close() {
	l.mu.Lock()
	l.closed, l.worker = true, nil
	l.mu.Unlock()
	l.readMail()
	for _, c := range l.conns {
		if c != nil {
			c.close()
		}
	}
	l.rested.Stop()
	_ = unix.Close(l.epollFD)
	_ = unix.Close(l.wakeFD)
}
