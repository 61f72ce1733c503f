package config

import (
	"fmt"
	"net"
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// PortHandover is the least time between two channels that need different sockets on one port. In it the first one's
// last frames come, and the second one's sender connects and reaches a keyframe.
const PortHandover = 10 * time.Second

// Address returns where a site gets the feed.
func (f *Feed) Address(site outcome.Site) FeedAddress {
	address, _ := ParseFeedAddress(f.Inputs[site]) // it was checked when it was read
	return address
}

// FeedPort is a port on which an encoder's host receives a channel's feed.
type FeedPort struct {
	Site outcome.Site
	Host string // in the encoder's own address
	Port uint16
}

// FeedPorts returns the ports that a channel takes while it is on air. Only channels that have one in common can clash.
func (c *Cluster) FeedPorts(ch *Channel) (ports []FeedPort) {
	for site := range outcome.Site(outcome.Sites) {
		if ch.Feed == nil || ch.Feed.Address(site).Mode == SRTCaller {
			continue
		}
		name, encoders := c.EncoderOf(site, ch), c.Sites[site].Encoders
		if i := slices.IndexFunc(encoders, func(e Encoder) bool { return e.Name == name }); i >= 0 {
			host, _, _ := net.SplitHostPort(encoders[i].Address)
			ports = append(ports, FeedPort{site, host, ch.Feed.Address(site).Port})
		}
	}
	return ports
}

// CheckSharedPort says why two channels cannot both have a port of theirs, if they cannot.
// One may follow the other on the same input with no time between, since both then read one socket.
func (c *Cluster) CheckSharedPort(port FeedPort, ch, other *Channel) error {
	if !onAirWithin(PortHandover, ch, other) {
		return nil
	}
	ours, theirs, site := ch.Feed.Address(port.Site), other.Feed.Address(port.Site), c.Sites[port.Site].Name
	switch {
	case ours.Excludes(theirs):
		return fmt.Errorf("at %s, channel %s listens on port %d in another way; give them different ports, or leave %s between them",
			site, other.Name, port.Port, PortHandover)
	case !onAirWithin(0, ch, other) || ours.Socket() != theirs.Socket() || ours.isMulticast() || ours.toldApart(theirs):
		return nil
	case ours == theirs && ch.Feed.Program != other.Feed.Program && min(ch.Feed.Program, other.Feed.Program) != 0:
		return nil // each takes its own programme of one multiplex
	case ours.Mode == SRTListener:
		return fmt.Errorf("at %s, channel %s listens on port %d at the same time; give each its own streamid, or its own port", site, other.Name, port.Port)
	}
	return fmt.Errorf("at %s, channel %s has the input %s at the same time; end it first, or use another port", site, other.Name, theirs)
}

// onAirWithin reports whether each of two channels starts before the other has been over for a margin.
func onAirWithin(margin time.Duration, a, b *Channel) bool {
	startsBeforeEnd := func(a, b *Channel) bool {
		return b.End == Forever || a.Start(a.First).Before(b.Start(b.End).Add(margin))
	}
	return startsBeforeEnd(a, b) && startsBeforeEnd(b, a)
}

// feedPorts has the channels that have been read, by the ports that they take.
type feedPorts map[FeedPort][]*Channel

func (taken feedPorts) add(c *Cluster, ch *Channel, feed value) {
	if feed.r.failed() {
		return
	}
	for _, port := range c.FeedPorts(ch) {
		for _, other := range taken[port] {
			if err := c.CheckSharedPort(port, ch, other); err != nil {
				feed.failf("%v", err)
				return
			}
		}
		taken[port] = append(taken[port], ch)
	}
}
