package relay

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"time"
)

const (
	readSize = 32 << 10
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
	arrive time.Time
}

func take(ctx context.Context, from io.Reader, path *Path, flights chan<- flight) {
	buffer := make([]byte, readSize)
	for n := -1; n != 0; {
		n, _ = from.Read(buffer) // a socket gives bytes or an error, and any error is its end
		left, arrive := path.send(n)
		select {
		case flights <- flight{bytes.Clone(buffer[:n]), arrive}:
		case <-ctx.Done():
			return
		}
		sleepUntil(ctx, left.Add(-readAhead))
	}
}

func deliver(ctx context.Context, flights <-chan flight, path *Path, to io.Writer, hangUp func()) {
	for {
		select {
		case f := <-flights:
			if !sleepUntil(ctx, f.arrive) || !path.awaitOpen(ctx.Done()) {
				return
			}
			if len(f.bytes) == 0 {
				hangUp()
				return
			}
			_, _ = to.Write(f.bytes) // if that end has gone, the news travels by the other direction
		case <-ctx.Done():
			return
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
