package relay

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	readSize = 32 << 10
	// smallRead is up to how many bytes are copied, so that they hold no whole buffer on their way.
	smallRead = 2 << 10
	// inFlight bounds the reads on their way in each direction of a connection, as TCP's window would.
	inFlight = 256
	// readAhead is how long before its last bytes have left a connection offers a narrow pipe more. A timer may
	// wake some milliseconds late, and a pipe with few connections would stand idle meanwhile.
	readAhead = 10 * time.Millisecond
)

// Listen returns a loopback address that leads to target, over out and back, until ctx ends.
func Listen(ctx context.Context, target string, out, back *Path) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for ctx.Err() == nil {
			if caller, err := listener.Accept(); err == nil {
				go carry(ctx, caller, target, out, back)
			} else {
				sleepUntil(ctx, time.Now().Add(10*time.Millisecond)) // out of descriptors, for now
			}
		}
	}()
	return listener.Addr().String(), nil
}

// carry joins a caller to the target. The target hears nothing of a caller who gives up during a cut.
func carry(ctx context.Context, caller net.Conn, target string, out, back *Path) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = caller.Close() })

	calling, gaveUp := context.WithCancel(ctx)
	defer gaveUp()
	fromCaller := make(chan flight, inFlight)
	go func() {
		take(ctx, caller, out, fromCaller)
		gaveUp()
	}()
	if !out.awaitOpen(calling.Done()) || !back.awaitOpen(calling.Done()) || !sleepUntil(ctx, time.Now().Add(out.delay+back.delay)) {
		return
	}
	callee, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = callee.Close() })
	fromCallee := make(chan flight, inFlight)
	go take(ctx, callee, back, fromCallee)

	var directions sync.WaitGroup
	directions.Go(func() { deliver(ctx, fromCaller, out, callee, hangUp) })
	directions.Go(func() { deliver(ctx, fromCallee, back, caller, hangUp) })
	directions.Wait()
}

// flight is bytes on their way. One with none is the end of the connection.
type flight struct {
	bytes  []byte
	buffer *[readSize]byte // that holds them, if it is one of spareBuffers
	arrive time.Time
}

var spareBuffers = sync.Pool{New: func() any { return new([readSize]byte) }}

// read takes a buffer only once there are bytes, since most of a large drill's connections are idle. Any error is the socket's end.
func read(from syscall.RawConn) (f flight) {
	_ = from.Read(func(fd uintptr) bool {
		buffer := spareBuffers.Get().(*[readSize]byte)
		n, err := syscall.Read(int(fd), buffer[:])
		if n > smallRead {
			f.bytes, f.buffer = buffer[:n], buffer
			return true
		}
		f.bytes = bytes.Clone(buffer[:max(n, 0)])
		spareBuffers.Put(buffer)
		return err != syscall.EAGAIN
	})
	return f
}

func take(ctx context.Context, from net.Conn, path *Path, flights chan<- flight) {
	socket, _ := from.(*net.TCPConn).SyscallConn() // fails only for a nil connection
	for {
		f := read(socket)
		var left time.Time
		left, f.arrive = path.send(len(f.bytes))
		select {
		case flights <- f:
		case <-ctx.Done():
			return
		}
		sleepUntil(ctx, left.Add(-readAhead))
		if len(f.bytes) == 0 {
			return
		}
	}
}

func deliver(ctx context.Context, flights <-chan flight, path *Path, to io.Writer, hangUp func()) {
	var taken []flight // of which only the last may be the end, or not have arrived
	for {
		if len(taken) == 0 {
			select {
			case f := <-flights:
				taken = append(taken, f)
			case <-ctx.Done():
				return
			}
		}
		if !sleepUntil(ctx, taken[0].arrive) || !path.awaitOpen(ctx.Done()) {
			return
		}
		if len(taken[0].bytes) == 0 {
			hangUp()
			return
		}
		arrived := 0
		for now := time.Now(); arrived < len(taken) && len(taken[arrived].bytes) > 0 && !taken[arrived].arrive.After(now); arrived++ {
			if len(flights) > 0 {
				taken = append(taken, <-flights)
			}
		}
		write(to, taken[:arrived])
		taken = slices.Delete(taken, 0, arrived)
	}
}

// write passes on several flights in one system call, which also wakes the reader once.
func write(to io.Writer, flights []flight) {
	all := make(net.Buffers, len(flights))
	for i, f := range flights {
		all[i] = f.bytes
	}
	_, _ = all.WriteTo(to) // if that end has gone, the news travels by the other direction
	for _, f := range flights {
		if f.buffer != nil {
			spareBuffers.Put(f.buffer)
		}
	}
}

func sleepUntil(ctx context.Context, t time.Time) bool {
	if wait := time.Until(t); wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
