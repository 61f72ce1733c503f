package relay

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// pair returns the two ends of a relayed connection.
func pair(t *testing.T, out, back *Path) (caller, callee net.Conn) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	address, err := Listen(t.Context(), listener.Addr().String(), out, back)
	must(err)
	caller, err = net.Dial("tcp", address)
	must(err)
	callee, err = listener.Accept()
	must(err)
	t.Cleanup(func() { must(errors.Join(callee.Close(), caller.Close())) })
	return caller, callee
}

func TestBytesArriveWholeAndNoSoonerThanTheDelay(t *testing.T) {
	const delay = 30 * time.Millisecond
	out := NewPath(delay, 1)
	out.Add(Trouble{Loss: 0.001})
	caller, callee := pair(t, out, NewPath(0, 2))
	sent, start := make([]byte, 3<<20), time.Now()
	_, _ = rand.Read(sent)
	go func() {
		_, _ = caller.Write(sent)
		_ = caller.(*net.TCPConn).CloseWrite()
	}()
	got, err := io.ReadAll(callee)
	if err != nil || !bytes.Equal(got, sent) || time.Since(start) < delay || out.Carried() != int64(len(sent)) {
		t.Errorf("got %d of %d bytes in %v: %v", len(got), len(sent), time.Since(start), err)
	}
}

func TestAOneWayCutHoldsOneDirectionUntilItHeals(t *testing.T) {
	out := NewPath(0, 1)
	caller, callee := pair(t, out, NewPath(0, 2))
	heal, healToo := out.Add(Trouble{Cut: true}), out.Add(Trouble{Cut: true})
	_, _ = caller.Write([]byte("?"))
	_, _ = callee.Write([]byte("!"))
	hear := func(c net.Conn, patience time.Duration) error {
		_ = c.SetReadDeadline(time.Now().Add(patience))
		_, err := c.Read(make([]byte, 1))
		return err
	}
	if err := hear(caller, time.Minute); err != nil {
		t.Errorf("the open direction: %v", err)
	}
	heal()
	if err := hear(callee, 50*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the direction that is still cut: %v", err)
	}
	healToo()
	if err := hear(callee, time.Minute); err != nil {
		t.Errorf("once healed: %v", err)
	}
}

// The reader starts late, so every buffer on the way fills and the relay must take up half-written flights again.
func TestASlowReaderHoldsUpTheWriterAndLosesNothing(t *testing.T) {
	out := NewPath(time.Millisecond, 1)
	caller, callee := pair(t, out, NewPath(0, 2))
	sent := make([]byte, 64<<20)
	_, _ = rand.Read(sent)
	_ = caller.SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
	written, err := caller.Write(sent)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("%d bytes were taken with no reader: %v", written, err)
	}
	_ = caller.(*net.TCPConn).CloseWrite()
	if got, err := io.ReadAll(callee); err != nil || !bytes.Equal(got, sent[:written]) {
		t.Errorf("got %d of %d bytes: %v", len(got), written, err)
	}
}

func TestANarrowPathKeepsToItsRate(t *testing.T) {
	const rate, size = 4 << 20, 1 << 20
	out := NewPath(0, 1)
	out.Add(Trouble{Rate: rate})
	caller, callee := pair(t, out, NewPath(0, 2))
	start := time.Now()
	go func() { _, _ = caller.Write(make([]byte, size)) }()
	if _, err := io.ReadFull(callee, make([]byte, size)); err != nil || time.Since(start) < size*time.Second/rate {
		t.Errorf("it took %v: %v", time.Since(start), err)
	}
}
