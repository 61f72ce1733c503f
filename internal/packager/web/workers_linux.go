package web

import (
	"context"
	"errors"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/internal/media/timeline"
)

const (
	// helpAfter is how long a loop waits for a worker before another processor is woken for it.
	helpAfter = 2 * time.Millisecond
	// fullAfter is how long the workers go on, with none running out of work, before another joins them.
	fullAfter = 2 * time.Millisecond
	// helperSpacing lets each new worker make a difference before the next is started.
	helperSpacing = 250 * time.Microsecond
	// lookEvery is how often, within a long turn, a worker looks for other loops that are ready.
	lookEvery = time.Millisecond
	// yieldAfter is the longest that a worker keeps its processor from the rest of a busy packager.
	yieldAfter = 2 * time.Millisecond
)

// workers runs the loops on as few processors as keep them on time. Waking a processor costs several times what
// a playlist does, so one worker takes the ready loops in order, and another joins only while they queue, or it never rests.
// At most there is a worker for each loop. The figures are in journal/serving-cost.md.
type workers struct {
	loops []*loop
	// readyFD is an epoll of the loops' epolls.
	readyFD int
	// idle is an epoll that watches readyFD only while no worker is awake, and that the runtime's poller watches
	// in turn. If the poller watched readyFD itself, each request would wake one of its threads for nothing.
	idle   *os.File
	idleFD int

	helpers sync.WaitGroup

	mu       sync.Mutex
	queue    []*loop // oldest first
	awake    int
	helpedAt time.Duration
	spareAt  time.Duration // when there was last a worker with nothing to do
	stopped  bool
}

// place is where a loop stands with the workers, under their lock.
type place struct {
	taken    bool // it is in the queue, or has a worker
	renewed  bool // it has become ready since a worker took it
	queuedAt time.Duration
}

// worker is a goroutine that gives loops their turns.
type worker struct {
	*workers
	events, ready   []unix.EpollEvent // of a loop, and of readyFD
	looked, yielded time.Duration
}

var spareWorkers = sync.Pool{New: func() any {
	return &worker{events: make([]unix.EpollEvent, maxEvents), ready: make([]unix.EpollEvent, maxEvents/4)}
}}

func newWorkers(count int, newLoop func() (*loop, error)) (*workers, error) {
	readyFD, readyErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	idleFD, idleErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err := errors.Join(readyErr, idleErr, unix.SetNonblock(idleFD, true),
		unix.EpollCtl(idleFD, unix.EPOLL_CTL_ADD, readyFD, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	all := &workers{readyFD: readyFD, idleFD: idleFD, idle: os.NewFile(uintptr(idleFD), "epoll")}
	for err == nil && len(all.loops) < count {
		var l *loop
		l, err = newLoop()
		if err == nil {
			err = unix.EpollCtl(readyFD, unix.EPOLL_CTL_ADD, l.epollFD, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(len(all.loops))})
			all.loops = append(all.loops, l)
		}
	}
	if err != nil {
		all.close()
	}
	return all, err
}

// run is the first worker, which alone sleeps when there is nothing to do. It returns once all have ended.
func (all *workers) run(ctx context.Context) error {
	raw, err := all.idle.SyscallConn()
	if err != nil {
		return err
	}
	defer all.helpers.Wait()
	defer all.stop()
	defer context.AfterFunc(ctx, all.stop)()
	event := make([]unix.EpollEvent, 1)
	return raw.Read(func(uintptr) bool {
		poll(all.idleFD, event) // taking the event ends the watch
		all.mu.Lock()
		all.awake, all.spareAt = all.awake+1, timeline.Mono()
		all.mu.Unlock()
		all.work()
		return false
	})
}

// keepSweeping gives every loop a turn when its sweep is due, until ctx ends.
func (all *workers) keepSweeping(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(timeline.OnBeat(1, sweepEvery)):
		}
		all.mu.Lock()
		now := timeline.Mono()
		all.helpIfLate(now) // in case every worker that is awake is stuck within a request
		for _, l := range all.loops {
			all.enqueue(l, now)
		}
		all.mu.Unlock()
		all.loops[0].wake() // and with it a worker
	}
}

func (all *workers) stop() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.stopped = true
	_ = all.idle.SetReadDeadline(time.Now()) // it may be closed already
}

// close ends every connection. run, keepSweeping and the accepting of connections must have ended.
func (all *workers) close() {
	for _, l := range all.loops {
		l.close()
	}
	_ = all.idle.Close()
	_ = unix.Close(all.readyFD)
}

// work gives turns until no loop is ready. The caller has counted it as awake.
func (all *workers) work() {
	w := spareWorkers.Get().(*worker)
	defer spareWorkers.Put(w)
	w.workers, w.yielded = all, timeline.Mono()
	for l := w.next(nil, false); l != nil; {
		more := l.work(w)
		l = w.next(l, more)
	}
	w.workers = nil
}

// next gives back the loop that has had its turn, if any, and takes the one that has waited longest.
// If there is none, the worker no longer counts as awake.
func (w *worker) next(last *loop, hasMore bool) *loop {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queue) == 0 { // the other loops go before a second turn of this one
		w.mu.Unlock()
		w.collect()
		w.mu.Lock()
	}
	now := timeline.Mono()
	if last != nil {
		last.taken = false
		if hasMore || last.renewed {
			w.enqueue(last, now)
		}
	}
	if len(w.queue) == 0 || w.stopped {
		w.spareAt = now
		w.leave()
		return nil
	}
	l := w.queue[0]
	w.queue = append(w.queue[:0], w.queue[1:]...)
	l.renewed = false
	w.helpIfLate(now)
	return l
}

// leave needs the lock. The last worker to leave has the first woken when a loop is next ready.
func (all *workers) leave() {
	all.awake--
	if all.awake == 0 {
		watch := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
		_ = unix.EpollCtl(all.idleFD, unix.EPOLL_CTL_MOD, all.readyFD, &watch) // fails only for a wrong argument
	}
}

// collect queues the loops that have become ready, and returns how many workers are awake.
func (w *worker) collect() (awake int) {
	ready := poll(w.readyFD, w.ready)
	w.looked = timeline.Mono()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, event := range ready {
		w.enqueue(w.loops[event.Fd], w.looked)
	}
	w.helpIfLate(w.looked)
	return w.awake
}

// share is called between any two connections, so that a long turn holds up neither the other loops nor the
// goroutines that follow the stores.
func (w *worker) share(now time.Duration) {
	if now-w.looked < lookEvery && now-w.yielded < yieldAfter {
		return
	}
	awake := w.collect()
	if now-w.yielded < yieldAfter {
		return
	}
	if 2*awake >= len(w.loops) { // with processors to spare, yielding would only wake one
		runtime.Gosched()
	}
	w.yielded = timeline.Mono()
}

// enqueue needs the lock.
func (all *workers) enqueue(l *loop, now time.Duration) {
	if l.taken {
		l.renewed = true
		return
	}
	l.taken, l.queuedAt = true, now
	all.queue = append(all.queue, l)
}

// helpIfLate starts another worker if a loop has waited too long, or the workers are full: a few clients that ask
// again at once, as caches do, never make a long queue. It needs the lock.
func (all *workers) helpIfLate(now time.Duration) {
	isLate := len(all.queue) > 0 && now-all.queue[0].queuedAt >= helpAfter
	isFull := len(all.queue) > 0 && now-max(all.spareAt, all.helpedAt) >= fullAfter
	if (isLate || isFull) && all.awake < len(all.loops) && now-all.helpedAt >= helperSpacing && !all.stopped {
		all.awake, all.helpedAt = all.awake+1, now
		all.helpers.Go(all.work)
	}
}
