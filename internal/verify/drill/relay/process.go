package relay

import (
	"context"
	"errors"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"sync"
	"time"
)

// Network is relays in a process of their own, so that they share neither a scheduler nor a limit of
// open files with thousands of viewers. Paths have names. It is safe for concurrent use.
type Network struct {
	cmd    *exec.Cmd
	client *rpc.Client
}

// Request holds the arguments of any call to the process.
type Request struct {
	Path, Back, Target string
	Delay              time.Duration
	Seed               uint64
	Trouble            Trouble
}

// pipes joins a process's two ends into one connection.
type pipes struct {
	io.Reader
	io.WriteCloser
}

// Start runs a command that calls Serve. It ends when this process does.
func Start(argv ...string) (*Network, error) {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stderr = os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	return &Network{cmd, rpc.NewClient(pipes{out, in})}, nil
}

// Pid returns the process's id.
func (n *Network) Pid() int { return n.cmd.Process.Pid }

// Close ends the process, and every connection through it.
func (n *Network) Close() error { return errors.Join(n.client.Close(), n.cmd.Wait()) }

// NewPath makes a path.
func (n *Network) NewPath(name string, delay time.Duration, seed uint64) error {
	return n.client.Call("Relays.NewPath", Request{Path: name, Delay: delay, Seed: seed}, nil)
}

// Listen is the function Listen.
func (n *Network) Listen(target, out, back string) (address string, err error) {
	err = n.client.Call("Relays.Listen", Request{Target: target, Path: out, Back: back}, &address)
	return address, err
}

// Add is Path.Add.
func (n *Network) Add(path string, t Trouble) (end func() error, err error) {
	var number int
	err = n.client.Call("Relays.Add", Request{Path: path, Trouble: t}, &number)
	return func() error { return n.client.Call("Relays.End", number, nil) }, err
}

// Carried is Path.Carried.
func (n *Network) Carried(path string) (bytes int64, err error) {
	err = n.client.Call("Relays.Carried", path, &bytes)
	return bytes, err
}

// Serve does a Network's bidding, over standard input and output, until they close.
func Serve() error {
	server := rpc.NewServer()
	if err := server.RegisterName("Relays", &service{paths: map[string]*Path{}}); err != nil {
		return err
	}
	server.ServeConn(pipes{os.Stdin, os.Stdout})
	return nil
}

// service has Network's methods in the form that net/rpc asks for.
type service struct {
	mu    sync.Mutex
	paths map[string]*Path
	ends  []func()
}

func (s *service) NewPath(r Request, _ *bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.paths[r.Path] = NewPath(r.Delay, r.Seed)
	return nil
}

func (s *service) Listen(r Request, address *string) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	*address, err = Listen(context.Background(), r.Target, s.paths[r.Path], s.paths[r.Back])
	return err
}

func (s *service) Add(r Request, number *int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	*number, s.ends = len(s.ends), append(s.ends, s.paths[r.Path].Add(r.Trouble))
	return nil
}

func (s *service) End(number int, _ *bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ends[number]()
	return nil
}

func (s *service) Carried(path string, bytes *int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	*bytes = s.paths[path].Carried()
	return nil
}
