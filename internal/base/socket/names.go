package socket

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"lockstep/internal/base/hedge"
)

const (
	// nameServers is the most that resolv.conf can name.
	nameServers = 3
	// headStart is how long a name server has before the next is tried too.
	headStart = 250 * time.Millisecond
)

// names finds the addresses of nodes, and remembers them, so that trouble with DNS does not turn a short cut into an outage.
type names struct {
	dialServer func(ctx context.Context, network, address string) (net.Conn, error)

	lookups singleflight.Group
	known   sync.Map // a name to its []netip.Addr
}

var hosts = names{dialServer: new(net.Dialer).DialContext}

// find looks a name up. If that fails or is slow, it returns the addresses that the name had last.
func (n *names) find(ctx context.Context, name string) ([]netip.Addr, error) {
	if address, err := netip.ParseAddr(name); err == nil {
		return []netip.Addr{address}, nil
	}
	answer := n.lookups.DoChan(name, func() (any, error) {
		found, err := n.lookUp(name)
		if err == nil {
			n.known.Store(name, found)
		}
		return found, err
	})
	last, isKnown := n.known.Load(name)
	var slow <-chan time.Time
	if isKnown {
		slow = time.After(headStart)
	}
	select {
	case a := <-answer:
		if a.Err == nil || !isKnown {
			return a.Val.([]netip.Addr), a.Err
		}
	case <-slow:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return last.([]netip.Addr), nil
}

// lookUp asks the next name server as soon as one is slow. The resolver by itself waits 5 s for each, and no dial lasts that long.
func (n *names) lookUp(name string) ([]netip.Addr, error) {
	var failure error
	asked := 0
	found, ok := hedge.Race[int, []netip.Addr]{
		Silent: headStart, Slow: headStart,
		Next: func() (int, bool) { asked++; return asked - 1, asked <= nameServers },
		Try: func(ctx context.Context, skipped int) ([]netip.Addr, error) {
			return n.resolverAfter(skipped).LookupNetIP(ctx, "ip", name)
		},
		Failed: func(skipped int, err error) {
			if skipped == 0 {
				failure = err
			}
		},
		Overtaken: func(int) {},
	}.Run(context.Background())
	if !ok {
		return nil, failure
	}
	return found, nil
}

// resolverAfter returns a resolver that passes over the first so many name servers.
func (n *names) resolverAfter(count int) *net.Resolver {
	var mu sync.Mutex
	var skipped []string
	return &net.Resolver{PreferGo: count > 0, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		mu.Lock()
		if len(skipped) < count && !slices.Contains(skipped, address) {
			skipped = append(skipped, address)
		}
		skips := slices.Contains(skipped, address)
		mu.Unlock()
		if skips {
			return nil, errors.ErrUnsupported
		}
		return n.dialServer(ctx, network, address)
	}}
}

// DialTCP connects to the first of a host's addresses that answers.
func DialTCP(ctx context.Context, address string) (*net.TCPConn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addresses, err := hosts.find(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	for i, ip := range addresses {
		var dialer net.Dialer
		if deadline, ok := ctx.Deadline(); ok {
			dialer.Timeout = time.Until(deadline) / time.Duration(len(addresses)-i)
		}
		var c net.Conn
		if c, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip.Unmap().String(), port)); err == nil {
			return c.(*net.TCPConn), nil
		}
	}
	return nil, err
}
