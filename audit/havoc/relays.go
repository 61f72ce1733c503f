package havoc

import (
	"errors"
	"io"
	"log"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"lockstep/audit/layout"
)

const relaysVariable = "LOCKSTEP_AUDIT_RELAYS"

// Relay carries every connection of one link. A cut holds bytes, as TCP does while its packets are lost.
// Each has a process of its own, since all together need more files than one may open.
type Relay struct {
	mu         sync.Mutex
	cuts       map[[2]string]int // by the places that bytes go from and to
	limit      Limit
	busy       map[[2]string]time.Time // when each direction will have sent what it has taken
	open, peak int                     // connections
	sockets    sync.Map                // those that are open, as keys
}

// Link is the way from a place, or from an encoder, to a node.
type Link struct {
	From  string
	To    layout.Node
	Delay time.Duration
}

// Cut adds one cut, or with a Change of -1 heals one, for the bytes that go from some places to others.
type Cut struct {
	From, To []string
	Change   int
}

// Limit caps the bytes a second, each way, between two places. It replaces the last, and a Rate of 0 lifts it.
type Limit struct {
	Between [2]string
	Rate    float64
}

type pipes struct {
	io.Reader
	io.WriteCloser
}

// ServeRelays returns at once, unless this process was started to be a relay. Call it first in main.
func ServeRelays() {
	if os.Getenv(relaysVariable) == "" {
		return
	}
	if err := rpc.Register(&Relay{cuts: map[[2]string]int{}, busy: map[[2]string]time.Time{}}); err != nil {
		log.Fatal(err)
	}
	rpc.ServeConn(pipes{os.Stdin, os.Stdout})
	os.Exit(0)
}

// startRelay starts a process that ends when the client is closed.
func startRelay() (*rpc.Client, error) {
	command := exec.Command("/proc/self/exe")
	command.Env, command.Stderr = append(os.Environ(), relaysVariable+"=1", "GOMAXPROCS=1"), os.Stderr
	requests, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	answers, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	return rpc.NewClient(pipes{answers, requests}), command.Start()
}

// Open starts to relay a link.
func (r *Relay) Open(link Link, address *string) error {
	host, _, _ := net.SplitHostPort(link.To.Address) // so that nodes which share a host are still seen to
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		return err
	}
	*address = listener.Addr().String()
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				log.Fatal("a relay failed, so this run shows nothing: ", err)
			}
			far, err := net.Dial("tcp", link.To.Address)
			if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
				log.Fatal("a relay failed, so this run shows nothing: ", err)
			} else if err != nil {
				near.Close()
				continue
			}
			go func() {
				r.count(1)
				defer r.count(-1)
				r.carry(near, far, [2]string{link.From, link.To.Place}, link.Delay)
			}()
			go r.carry(far, near, [2]string{link.To.Place, link.From}, link.Delay)
		}
	}()
	return nil
}

// carry copies one direction. Its end, too, waits for a cut to heal.
func (r *Relay) carry(from, to net.Conn, path [2]string, delay time.Duration) {
	type packet struct {
		due  time.Time
		data []byte
	}
	r.sockets.Store(to, true)
	defer r.sockets.Delete(to)
	packets := make(chan packet, 256)
	go func() {
		defer close(packets)
		buffer := make([]byte, 32<<10)
		for {
			size, err := from.Read(buffer)
			packets <- packet{time.Now().Add(delay), slices.Clone(buffer[:size])}
			if err != nil {
				return
			}
		}
	}()
	defer to.Close()
	for p := range packets {
		time.Sleep(time.Until(p.due))
		for r.isCut(path) {
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(r.queue(path, len(p.data)))
		if _, err := to.Write(p.data); err != nil {
			from.Close()
		}
	}
}

// queue is how long so many bytes must wait for a limited link. A single packet counts but goes first, as on a link that
// queues fairly.
func (r *Relay) queue(path [2]string, size int) time.Duration {
	const packet, burst = 1500, 10 * time.Millisecond // the burst makes up for timers that are late
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.limit.Rate == 0 || r.limit.Between != path && r.limit.Between != [2]string{path[1], path[0]} {
		return 0
	}
	if idle := time.Now().Add(-burst); r.busy[path].Before(idle) {
		r.busy[path] = idle
	}
	r.busy[path] = r.busy[path].Add(time.Duration(float64(size) / r.limit.Rate * float64(time.Second)))
	if size <= packet {
		return 0
	}
	return time.Until(r.busy[path])
}

// Reset breaks every connection, and loses the bytes that are on their way.
func (r *Relay) Reset(bool, *bool) error {
	for socket := range r.sockets.Range {
		_ = socket.(*net.TCPConn).SetLinger(0) // it may have just closed
		socket.(net.Conn).Close()
	}
	return nil
}

// Limit sets or lifts the limit.
func (r *Relay) Limit(l Limit, _ *bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.limit = l
	return nil
}

func (r *Relay) count(change int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open += change
	r.peak = max(r.peak, r.open)
}

// Peak gives the most connections that were open at once.
func (r *Relay) Peak(_ bool, peak *int) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	*peak = r.peak
	return nil
}

func (r *Relay) isCut(path [2]string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.cuts[path] > 0
}

// Cut makes or heals a cut.
func (r *Relay) Cut(c Cut, _ *bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, a := range c.From {
		for _, b := range c.To {
			r.cuts[[2]string{a, b}] += c.Change
		}
	}
	return nil
}
