package havoc

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"lockstep/audit/layout"
)

// network relays every connection between two places, with the reference load's round trips. A cut holds bytes, as
// TCP does while its packets are lost.
type network struct {
	listeners []net.Listener
	mu        sync.Mutex
	cuts      map[[2]string]int // by the places that bytes go from and to
}

// roundTrip gives the reference load's round trip from a place to a node's.
func roundTrip(c *layout.Cluster, from, to string) time.Duration {
	a, b := slices.Index(c.Sites, from), slices.Index(c.Sites, to)
	switch {
	case b < 0:
		return 80 * time.Millisecond
	case a < 0:
		return [...]time.Duration{10, 45, 80}[(b+slices.Index(c.Regions, from))%3] * time.Millisecond
	}
	return [...]time.Duration{20, 60, 50}[a+b-1] * time.Millisecond
}

// rewire restarts each store and packager on a cluster file of its own, in which other places have relays' addresses.
func (c *Cluster) rewire(ctx context.Context) error {
	text, err := os.ReadFile(c.Config)
	if err != nil {
		return err
	}
	cluster, err := layout.Parse(text)
	if err != nil {
		return err
	}
	for _, place := range slices.Concat(cluster.Sites, cluster.Regions) {
		relays := map[string]string{}
		for _, n := range cluster.Nodes {
			if n.Place == place || n.Role != layout.Store && (n.Role != layout.Packager || slices.Contains(cluster.Sites, place)) {
				continue
			}
			if relays[n.Address], err = c.network.relay(ctx, place, n, roundTrip(cluster, place, n.Place)/2); err != nil {
				return err
			}
		}
		own := regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllFunc(text, func(address []byte) []byte {
			if relay, ok := relays[string(address)]; ok {
				return []byte(relay)
			}
			return address
		})
		file := filepath.Join(c.Dir, place+".yaml")
		if err := os.WriteFile(file, own, 0o640); err != nil {
			return err
		}
		for _, p := range c.Processes {
			if p.Place == place && p.Role != layout.Encoder {
				p.kill()
				p.Argv[slices.Index(p.Argv, "--config")+1] = file
				err = errors.Join(err, p.restart())
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *network) relay(ctx context.Context, from string, to layout.Node, delay time.Duration) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	n.listeners = append(n.listeners, listener)
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", to.Address)
			if err != nil {
				near.Close()
				continue
			}
			go n.carry(ctx, near, far, [2]string{from, to.Place}, delay)
			go n.carry(ctx, far, near, [2]string{to.Place, from}, delay)
		}
	}()
	return listener.Addr().String(), nil
}

// carry copies one direction. Its end, too, waits for a cut to heal.
func (n *network) carry(ctx context.Context, from, to net.Conn, path [2]string, delay time.Duration) {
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
		for n.isCut(path) && wait(ctx, 20*time.Millisecond) {
		}
		if _, err := to.Write(p.data); err != nil {
			from.Close()
		}
	}
}

func (n *network) isCut(path [2]string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.cuts[path] > 0
}

// cut adds one cut, or with -1 heals one, for the bytes that go from some places to others.
func (n *network) cut(from, to []string, change int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range from {
		for _, b := range to {
			n.cuts[[2]string{a, b}] += change
		}
	}
}

func (n *network) close() {
	for _, listener := range n.listeners {
		listener.Close()
	}
}
