package config

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// PortHandover is the least time between two channels that need different sockets on one port. In it the first one's
// last frames come, and the second one's sender connects and reaches a keyframe.
const PortHandover = 10 * time.Second

// FeedSource is a programme at an address.
type FeedSource struct {
	Address FeedAddress
	Program uint16 // 0 for the only one there is
}

// HasBackup reports whether the feed has a second input.
func (f *Feed) HasBackup() bool { return f.Backups != [outcome.Sites]string{} }

// Sources returns what a site takes as its primary input, and then as its backup if there is one. A tiebreaker may have neither.
func (f *Feed) Sources(site outcome.Site) []FeedSource {
	if f.Inputs[site] == "" {
		return nil
	}
	sources := []FeedSource{{sourceAddress(f.Inputs[site], primaryPush), f.Program}}
	if f.Backups[site] == "" {
		return sources
	}
	backup := FeedSource{Address: sourceAddress(f.Backups[site], backupPush)}
	if backup.Address.Mode != Pushed {
		backup.Program = cmp.Or(f.BackupProgram, f.Program)
	}
	return append(sources, backup)
}

// toldApart reports whether one host can take both, and get different programmes.
func (s FeedSource) toldApart(o FeedSource) bool {
	ownProgrammes := s.Address == o.Address && s.Program != o.Program && min(s.Program, o.Program) != 0
	return s.Address.Socket() != o.Address.Socket() || s.Address.toldApart(o.Address) || ownProgrammes
}

func (s FeedSource) takesTurnsWith(o FeedSource) bool {
	return !s.Address.isMulticast() && !s.toldApart(o)
}

// TakesTurnsWith reports whether two channels have an input on a port that only one at a time can take.
func (ch *Channel) TakesTurnsWith(other *Channel, port FeedPort) bool {
	return slices.ContainsFunc(ch.Feed.On(port), func(ours FeedSource) bool { return slices.ContainsFunc(other.Feed.On(port), ours.takesTurnsWith) })
}

// On returns the sources that are received on a port.
func (f *Feed) On(port FeedPort) []FeedSource {
	return slices.DeleteFunc(f.Sources(port.Site), func(s FeedSource) bool { return !s.Address.listens() || s.Address.Port != port.Port })
}

// FeedPort is a port on which an encoder's host receives a channel's feed.
type FeedPort struct {
	Site outcome.Site
	Host string // in the encoder's own address
	Port uint16
}

// FeedPorts returns the ports that a channel takes while it is on air. Only channels that have one in common can clash.
func (c *Cluster) FeedPorts(ch *Channel) (ports []FeedPort) {
	if ch.Feed == nil {
		return nil
	}
	for site := range outcome.Site(outcome.Sites) {
		name, encoders := c.EncoderOf(site, ch), c.Sites[site].Encoders
		i := slices.IndexFunc(encoders, func(e Encoder) bool { return e.Name == name })
		for _, source := range ch.Feed.Sources(site) {
			if i >= 0 && source.Address.listens() {
				host, _, _ := net.SplitHostPort(encoders[i].Address)
				ports = append(ports, FeedPort{site, host, source.Address.Port})
			}
		}
	}
	return slices.Compact(ports)
}

// CheckSharedPort says why two channels cannot both have a port of theirs, if they cannot.
// One may follow the other on the same input with no time between, since both then read one socket.
func (c *Cluster) CheckSharedPort(port FeedPort, ch, other *Channel) error {
	if !onAirWithin(PortHandover, ch, other) {
		return nil
	}
	for _, ours := range ch.Feed.On(port) {
		for _, theirs := range other.Feed.On(port) {
			if err := checkSharing(c.Sites[port.Site].Name, ch, other, ours, theirs); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkSharing(site string, ch, other *Channel, ours, theirs FeedSource) error {
	port := ours.Address.Port
	switch {
	case ours.Address.Excludes(theirs.Address):
		return fmt.Errorf("at %s, channel %s listens on port %d in another way; give them different ports, or leave %s between them",
			site, other.Name, port, PortHandover)
	case !onAirWithin(0, ch, other) || !ours.takesTurnsWith(theirs):
		return nil
	case ours.Address.Mode == SRTListener:
		return fmt.Errorf("at %s, channel %s listens on port %d at the same time; give each its own streamid, or its own port", site, other.Name, port)
	}
	return fmt.Errorf("at %s, channel %s has the input %s at the same time; end it first, or use another port", site, other.Name, theirs.Address)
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
	if feed.r.failed() || feed.r.inherited {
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
