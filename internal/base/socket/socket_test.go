package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"time"
)

func listen(t *testing.T, limit int) *Listener {
	l, err := Listen("127.0.0.1:0", limit)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

func dial(t *testing.T, l *Listener) net.Conn {
	c, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func accept(t *testing.T, l *Listener) *Conn {
	c, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c.(*Conn)
}

func TestBytesArriveWholeAndInOrder(t *testing.T) {
	l := listen(t, 1)
	receiver, err := Wrap(dial(t, l).(*net.TCPConn))
	if err != nil {
		t.Fatal(err)
	}
	sender, sent := accept(t, l), make([]byte, 10<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		defer sender.Close()
		for i, part := range slices.Collect(slices.Chunk(sent, 11*bufferSize+7)) {
			write := func() (err error) {
				for p := range slices.Chunk(part, 1+i*i*500) {
					_, err = sender.Write(p)
				}
				return err
			}
			if i%3 == 2 && write() != nil || i%3 != 2 && sender.Gather(write) != nil {
				return
			}
		}
	}()
	if got, err := io.ReadAll(receiver); err != nil || !bytes.Equal(got, sent) || receiver.in != nil {
		t.Fatalf("%d of %d bytes: %v", len(got), len(sent), err)
	}
}

func TestWritesBehindNeverWaitAndKeepTheirOrder(t *testing.T) {
	l := listen(t, 1)
	receiver := dial(t, l)
	sender, sent := accept(t, l), make([]byte, 64<<20) // more than the kernel takes
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	sender.WriteBehind()
	for p := range slices.Chunk(sent, 100_003) {
		if n, err := sender.Write(p); n != len(p) || err != nil {
			t.Fatalf("wrote %d of %d bytes: %v", n, len(p), err)
		}
	}
	if !sender.IsBehind() {
		t.Fatal("it has kept nothing, though nobody reads")
	}
	go func() {
		if sender.CatchUp() == nil && !sender.IsBehind() {
			sender.Close()
		}
	}()
	if got, err := io.ReadAll(receiver); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("%d of %d bytes: %v", len(got), len(sent), err)
	}
}

func TestAGatherThatPanicsKeepsNoBuffer(t *testing.T) {
	l := listen(t, 1)
	dial(t, l)
	c := accept(t, l)
	defer func() {
		if recover() == nil || c.out != nil {
			t.Errorf("it has a buffer of %d bytes", len(c.out))
		}
	}()
	_ = c.Gather(func() error { panic("given up") })
}

// net/http ends a pending read with a deadline, and then reads on.
func TestReadOutlivesItsDeadline(t *testing.T) {
	l := listen(t, 1)
	client, server := dial(t, l), accept(t, l)
	_ = server.SetReadDeadline(time.Now().Add(time.Millisecond))
	_, err := server.Read(make([]byte, 1))
	if timeout, ok := errors.AsType[net.Error](err); !ok || !timeout.Timeout() || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("got %v", err)
	}
	_ = server.SetReadDeadline(time.Time{})
	_, _ = client.Write([]byte("x"))
	if n, err := server.Read(make([]byte, 8)); n != 1 || err != nil {
		t.Fatalf("%d bytes, %v", n, err)
	}
}

func TestConnectionsOverTheLimitAreClosed(t *testing.T) {
	l := listen(t, 1)
	dial(t, l)
	first, over := accept(t, l), dial(t, l)
	accepted := make(chan net.Conn)
	go func() { c, _ := l.Accept(); accepted <- c }()
	if _, err := over.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("got %v", err)
	}
	first.Close()
	first.Close()
	dial(t, l)
	defer (<-accepted).Close()
	if l.Open() != 1 {
		t.Fatalf("%d are open", l.Open())
	}
}
