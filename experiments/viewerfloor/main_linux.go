// Command viewerfloor is the least that a Go server can do for a viewer: one read, a map lookup, the
// cipher, and as few writes as will do. bench/origin runs it as the floor. It trusts its clients
// completely: a request must come in one piece, and a viewer who does not read stops a whole loop.
package main

import (
	"bytes"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net"
	"os"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const step = 256 << 10 // of a body that is sealed before it is sent

var (
	answers = map[string][]byte{} // whole, by path
	viewers [1 << 16]atomic.Pointer[viewer]
)

type viewer struct {
	socket *socket
	stream io.ReadWriter
}

// socket is a blocking socket that gathers what is written, once it has a buffer for that.
type socket struct {
	net.Conn          // nil; only Read and Write are called
	fd                int
	shaking, answered bool
	gathered          *[]byte
}

func (s *socket) Read(b []byte) (int, error) {
	if s.shaking && s.answered {
		b = b[:min(len(b), 1)] // so that the handshake leaves the first request for epoll to find
	}
	n, err := unix.Read(s.fd, b)
	if n <= 0 {
		return 0, fmt.Errorf("the viewer has gone: %w", err)
	}
	return n, nil
}

func (s *socket) Write(b []byte) (int, error) {
	if s.gathered != nil {
		*s.gathered = append(*s.gathered, b...)
	} else {
		s.answered = true
		s.send(b)
	}
	return len(b), nil
}

func (s *socket) send(b []byte) {
	for n := 0; len(b) > 0 && n >= 0; b = b[max(n, 0):] {
		n, _ = unix.Write(s.fd, b)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	root := flag.String("root", "", "the `folder` to serve")
	listen := flag.String("listen", "", "a loopback `address`")
	certificate := flag.String("certificate", "", "a `file` with a certificate and its key; without one, plain HTTP")
	flag.Parse()
	files := os.DirFS(*root)
	must(0, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			body := must(fs.ReadFile(files, path))
			answers["/"+path] = fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		}
		return err
	}))
	var secure *tls.Config
	if *certificate != "" {
		pair := must(tls.LoadX509KeyPair(*certificate, *certificate))
		secure = &tls.Config{Certificates: []tls.Certificate{pair}, DynamicRecordSizingDisabled: true, NextProtos: []string{"http/1.1"}}
	}
	polls := make([]int, runtime.GOMAXPROCS(0))
	runtime.GOMAXPROCS(2*len(polls) + 1) // so that the runtime never takes a processor from a loop
	for i := range polls {
		polls[i] = must(unix.EpollCreate1(0))
		go serve(polls[i], secure != nil)
	}
	listener := must(net.Listen("tcp", *listen))
	for turn := 0; ; turn++ {
		go adopt(must(listener.Accept()).(*net.TCPConn), secure, polls[turn%len(polls)])
	}
}

func adopt(conn *net.TCPConn, secure *tls.Config, poll int) {
	s := &socket{}
	must(0, must(conn.SyscallConn()).Control(func(fd uintptr) { s.fd = must(unix.Dup(int(fd))) }))
	must(0, conn.Close())
	must(0, unix.SetNonblock(s.fd, false))
	v := &viewer{s, s}
	if secure != nil {
		secured := tls.Server(s, secure)
		s.shaking = true
		_ = secured.Handshake() // a failure shows in the first read
		s.shaking = false
		v.stream = secured
	}
	viewers[s.fd].Store(v)
	must(0, unix.EpollCtl(poll, unix.EPOLL_CTL_ADD, s.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(s.fd)}))
}

func serve(poll int, gather bool) {
	events, in, out := make([]unix.EpollEvent, 512), make([]byte, 4096), make([]byte, 0, 2*step)
	for {
		ready, _ := unix.EpollWait(poll, events, -1)
		for _, event := range events[:max(ready, 0)] {
			v := viewers[event.Fd].Load()
			n, err := v.stream.Read(in)
			if err != nil {
				_ = unix.Close(v.socket.fd)
				continue
			}
			path, _, _ := bytes.Cut(in[len("GET "):n], []byte{' '})
			if !gather {
				v.socket.send(answers[string(path)])
				continue
			}
			v.socket.gathered = &out
			for piece := range slices.Chunk(answers[string(path)], step) {
				out = out[:0]
				_, _ = v.stream.Write(piece)
				v.socket.send(out)
			}
		}
	}
}
