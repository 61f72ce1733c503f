package relay

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	readSize = 32 << 10
	// smallRead is up to how many bytes are copied, so that they hold no whole buffer on their way.
	smallRead = 2 << 10
	// inFlight bounds the reads on their way in each direction of a connection, as TCP's window would.
	inFlight = 256
	// readAhead is how long before its last bytes have left a connection offers a narrow pipe more. A carrier may
	// wake some milliseconds late, and a pipe with few connections would stand idle meanwhile.
	readAhead = 10 * time.Millisecond
)

// end is one socket of a relayed connection, and the bytes on their way from it to its peer. Its carrier's lock guards it.
type end struct {
	path   *Path
	peer   *end
	atEnd  func() // is called when all has been read
	hangUp func() // and this when all has been delivered

	fd                 int
	open               bool
	readable, writable bool
	closing            bool // the other side has closed, so a short read is not the last
	drained            bool
	listed             bool // as busy
	readAt             time.Time
	flights            []flight
}

// flight is bytes on their way. One with none is the end of the connection.
type flight struct {
	bytes  []byte
	buffer *[readSize]byte // that holds them, if it is one of spareBuffers
	arrive time.Time
}

var spareBuffers = sync.Pool{New: func() any { return new([readSize]byte) }}

// notice takes the poller's news of the socket, which comes only when that changes.
func (e *end) notice(events uint32) {
	const over = unix.EPOLLERR | unix.EPOLLHUP
	e.closing = e.closing || events&(unix.EPOLLRDHUP|over) != 0
	e.readable = !e.drained && (e.readable || e.closing || events&unix.EPOLLIN != 0)
	e.writable = e.writable || events&(unix.EPOLLOUT|over) != 0
}

// hasWork reports whether the end waits only for time to pass.
func (e *end) hasWork() bool {
	return e.mayRead() || len(e.flights) > 0 && e.peer.writable
}

func (e *end) mayRead() bool { return e.readable && len(e.flights) < inFlight }

// take puts what has come on its way. Any error is the socket's end.
func (e *end) take(now time.Time) (some bool) {
	for e.mayRead() && !now.Before(e.readAt) {
		f, err := read(e.fd)
		if errors.Is(err, unix.EAGAIN) {
			e.readable = false
			break
		}
		var left time.Time
		left, f.arrive = e.path.send(len(f.bytes))
		e.flights, e.readAt, some = append(e.flights, f), left.Add(-readAhead), true
		if e.drained = len(f.bytes) == 0; e.drained {
			e.atEnd()
		}
		e.readable = !e.drained && (e.closing || len(f.bytes) == readSize)
	}
	return some
}

func read(fd int) (flight, error) {
	buffer := spareBuffers.Get().(*[readSize]byte)
	n, err := unix.Read(fd, buffer[:])
	if n > smallRead {
		return flight{bytes: buffer[:n], buffer: buffer}, nil
	}
	defer spareBuffers.Put(buffer)
	return flight{bytes: bytes.Clone(buffer[:max(n, 0)])}, err
}

// deliver passes on the flights that have arrived in one system call, which also wakes the reader once.
func (e *end) deliver(now time.Time) (some bool) {
	if len(e.flights) == 0 || e.flights[0].arrive.After(now) || !e.peer.writable || e.path.isCut() {
		return false
	}
	if len(e.flights[0].bytes) == 0 {
		e.flights = nil
		e.hangUp()
		return true
	}
	var usual [8][]byte
	arrived, size := usual[:0], 0
	for _, f := range e.flights {
		if len(f.bytes) == 0 || f.arrive.After(now) {
			break
		}
		arrived, size = append(arrived, f.bytes), size+len(f.bytes)
	}
	written, err := unix.Writev(e.peer.fd, arrived)
	if err != nil && !errors.Is(err, unix.EAGAIN) {
		written = size // that end has gone, and the news travels by the other direction
	}
	e.peer.writable = written == size
	e.forget(max(written, 0))
	return true
}

// forget drops so many bytes from the front.
func (e *end) forget(count int) {
	done := 0
	for ; count > 0 && count >= len(e.flights[done].bytes); done++ {
		f := e.flights[done]
		if count -= len(f.bytes); f.buffer != nil {
			spareBuffers.Put(f.buffer)
		}
	}
	if e.flights = slices.Delete(e.flights, 0, done); count > 0 {
		e.flights[0].bytes = e.flights[0].bytes[count:]
	}
}
