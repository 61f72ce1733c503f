package local

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"

	"lockstep/internal/plan/config"
)

// Ports is the most that a plan takes on one host, the console's included.
const Ports = 200

// ReservePorts returns the first of a run of Ports loopback ports that nothing listens on now. They
// lie below the range from which Linux picks the ports of outgoing connections. No other caller, in
// any process, gets the same run until the reservation is closed.
func ReservePorts() (first int, reservation io.Closer, err error) {
	const low, high = 20000, 32600
	for _, run := range rand.Perm((high - low) / Ports) {
		first := low + run*Ports
		// The first port is a console's, so no node wants it for UDP.
		reservation, err := net.ListenPacket("udp", net.JoinHostPort(loopback, strconv.Itoa(first)))
		if err != nil {
			continue
		}
		if allFree(first+1, first+Ports) {
			return first, reservation, nil
		}
		_ = reservation.Close()
	}
	return 0, nil, errors.New("found no run of free ports")
}

func allFree(from, to int) bool {
	for port := from; port < to; port++ {
		address := net.JoinHostPort(loopback, strconv.Itoa(port))
		tcp, err := net.Listen("tcp", address)
		if err != nil || tcp.Close() != nil {
			return false
		}
		udp, err := net.ListenPacket("udp", address)
		if err != nil || udp.Close() != nil {
			return false
		}
	}
	return true
}

// shiftPorts moves every loopback address of a cluster by the same number of ports.
func shiftPorts(c *config.Cluster, by int) {
	shift := func(addresses ...*string) {
		for _, address := range addresses {
			before, after, _ := strings.Cut(*address, loopback+":")
			if port, err := strconv.Atoi(after); err == nil {
				*address = before + net.JoinHostPort(loopback, strconv.Itoa(port+by))
			}
		}
	}
	if c.Source != nil {
		shift(&c.Source.Address, &c.Source.Listen)
	}
	if ch := c.Channel(FeedName); ch != nil && ch.Feed != nil {
		shift(&ch.Feed.Inputs[0], &ch.Feed.Inputs[1], &ch.Feed.Inputs[2])
	}
	for _, site := range c.Sites {
		for i := range site.Encoders {
			shift(&site.Encoders[i].Address, &site.Encoders[i].Listen, &site.Encoders[i].Push)
		}
		for i := range site.Stores {
			shift(&site.Stores[i].Address, &site.Stores[i].Listen)
		}
	}
	for r := range c.Regions {
		shift(&c.Regions[r].URL)
		for i := range c.Regions[r].Packagers {
			p := &c.Regions[r].Packagers[i]
			shift(&p.Viewers, &p.Address, &p.Listen)
		}
	}
}
