package config

import (
	"cmp"
	"slices"

	"lockstep/internal/outcome"
)

// A feed that is sent to one host reaches only the encoders there, and nothing tells its sender to go elsewhere. So such a channel
// leaves that host only when an operator says where it is to go, or takes the host's last encoder out of the plan.

// pushedTo returns the address on which a site's encoder listens for each of the channel's pushed inputs.
// Any encoder can join a multicast group, call an SRT sender or fetch from a gateway, so those are left out.
func (ch *Channel) pushedTo(site outcome.Site) (hosts []string) {
	if ch.Feed == nil {
		return nil
	}
	for _, s := range ch.Feed.Sources(site) {
		if s.Address.listens() && !s.Address.isMulticast() {
			hosts = append(hosts, s.Address.Socket().Host)
		}
	}
	return hosts
}

func (e *Encoder) host() string { return Node{Address: e.Address}.Host() }

// CanCut reports whether one of a site's encoders would get a channel's input, were it assigned the channel.
func (c *Cluster) CanCut(site outcome.Site, ch *Channel, encoder string) bool {
	e := c.Encoder(site, encoder)
	if e == nil || !ch.IsCutByCluster() {
		return false
	}
	return len(ch.pushedTo(site)) == 0 || e.host() == c.Encoder(site, c.EncoderOf(site, ch)).host()
}

// KeepingPushedFeeds returns the assignments under which a channel's pushed feeds still arrive, once c has given way to next.
func (c *Cluster) KeepingPushedFeeds(was *Channel, next *Cluster, is *Channel) Assignments {
	kept := *is
	for site := range outcome.Site(outcome.Sites) {
		listener := c.Encoder(site, c.EncoderOf(site, was))
		if listener == nil || len(was.pushedTo(site)) == 0 {
			continue
		}
		if redirects(site, was, is) {
			kept.Assigned.Encoders[site] = ""
		} else if name := next.encoderAt(site, &kept, listener); name != "" {
			kept.Assigned = next.WithEncoder(&kept, site, name)
		}
	}
	return kept.Assigned
}

// redirects reports whether an operator has changed where a channel's feed goes: its encoders' group, or the hosts that it names.
func redirects(site outcome.Site, was, is *Channel) bool {
	group := func(ch *Channel) string { return cmp.Or(ch.Encoders, GroupLabel(ch.Group)) }
	hosts := func(ch *Channel) []string { return slices.Compact(ch.pushedTo(site)) }
	return group(was) != group(is) || !slices.Equal(hosts(was), hosts(is))
}

// encoderAt returns the encoder that gets what was sent to an earlier plan's, or "" if there is none.
func (c *Cluster) encoderAt(site outcome.Site, ch *Channel, listener *Encoder) string {
	host := listener.host()
	if same := c.Encoder(site, listener.Name); same != nil {
		host = same.host()
	}
	names := []string{c.EncoderOf(site, ch), listener.Name}
	for _, e := range c.Sites[site].Encoders {
		names = append(names, e.Name)
	}
	for _, name := range names {
		if e := c.Encoder(site, name); e != nil && e.host() == host {
			return name
		}
	}
	return ""
}
