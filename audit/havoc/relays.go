package havoc

import (
	"io"
	"log"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"lockstep/audit/layout"
)

const relaysVariable = "LOCKSTEP_AUDIT_RELAYS"

// Relays carry every connection between two places. A cut holds bytes, as TCP does while its packets are lost.
// They have a process of their own, since they and the viewers together need more files than one may open.
type Relays struct {
	mu   sync.Mutex
	cuts map[[2]string]int // by the places that bytes go from and to
}

// Link is the way from a place to a node.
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

type pipes struct {
	io.Reader
	io.WriteCloser
}

// ServeRelays returns at once, unless this process was started to be the relays. Call it first in main.
func ServeRelays() {
	if os.Getenv(relaysVariable) == "" {
		return
	}
	if err := rpc.Register(&Relays{cuts: map[[2]string]int{}}); err != nil {
		log.Fatal(err)
	}
	rpc.ServeConn(pipes{os.Stdin, os.Stdout})
	os.Exit(0)
}

// startRelays starts a process that ends when the client is closed.
func startRelays() (*rpc.Client, error) {
	command := exec.Command("/proc/self/exe")
	command.Env, command.Stderr = append(os.Environ(), relaysVariable+"=1"), os.Stderr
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
func (r *Relays) Open(link Link, address *string) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	*address = listener.Addr().String()
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				log.Fatal("the relays failed, so this run shows nothing: ", err)
			}
			far, err := net.Dial("tcp", link.To.Address)
			if err != nil {
				near.Close()
				continue
			}
			go r.carry(near, far, [2]string{link.From, link.To.Place}, link.Delay)
			go r.carry(far, near, [2]string{link.To.Place, link.From}, link.Delay)
		}
	}()
	return nil
}

// carry copies one direction. Its end, too, waits for a cut to heal.
func (r *Relays) carry(from, to net.Conn, path [2]string, delay time.Duration) {
	type packet struct {
		due  time.Time
		data []byte
	}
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
		if _, err := to.Write(p.data); err != nil {
			from.Close()
		}
	}
}

func (r *Relays) isCut(path [2]string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.cuts[path] > 0
}

// Cut makes or heals a cut.
func (r *Relays) Cut(c Cut, _ *bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, a := range c.From {
		for _, b := range c.To {
			r.cuts[[2]string{a, b}] += c.Change
		}
	}
	return nil
}
