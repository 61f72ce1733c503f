package config

import (
	"cmp"
	"errors"
	"slices"

	"lockstep/internal/outcome"
)

// IsCutByCluster reports whether the cluster's own encoders cut the channel, and not outside ones.
func (ch *Channel) IsCutByCluster() bool { return !ch.External || ch.Feed != nil }

// EncoderOf returns the name of the encoder that cuts a channel at a site, or "" if it has none. That is its assigned one, or else one of the
// group that ch.Encoders names, or else of the group in which the channel starts, or else any. It stays when the channel moves.
func (c *Cluster) EncoderOf(site outcome.Site, ch *Channel) string {
	if ch.Assigned.Encoders[site] != "" {
		return ch.Assigned.Encoders[site]
	}
	var encoders []Encoder
	if ch.Encoders != "" {
		encoders = c.nodesOf(GroupNamed(ch.Encoders)).Encoders[site]
	}
	if len(encoders) == 0 {
		encoders = c.nodesOf(ch.Group).Encoders[site]
	}
	if len(encoders) == 0 {
		encoders = c.Sites[site].Encoders
	}
	var places []string
	for _, e := range encoders {
		places = append(places, cmp.Or(e.Beside, e.Name))
	}
	if i := slices.Index(places, Rendezvous(ch.Name, places)); i >= 0 {
		return encoders[i].Name
	}
	return ""
}

// SameEncoders returns at how many sites a channel has an encoder in c, and at how many of those it keeps it, as is, in next.
func (c *Cluster) SameEncoders(was *Channel, next *Cluster, is *Channel) (sites, kept int) {
	if !was.IsCutByCluster() {
		return 0, 0
	}
	for site := range outcome.Site(outcome.Sites) {
		if name := c.EncoderOf(site, was); name != "" {
			if sites++; name == next.EncoderOf(site, is) {
				kept++
			}
		}
	}
	return sites, kept
}

// checkEncoders demands that a running channel keeps an encoder at some site. An encoder lets go of a channel,
// or takes one on, as it reads the file, and so leaves a slot short.
func (c change) checkEncoders(was, is *Channel) error {
	handedOver := was.End > was.SlotFrom(c.horizon) && is.IsCutByCluster()
	if sites, kept := c.old.SameEncoders(was, c.next, is); handedOver && sites > 1 && kept == 0 {
		return errors.New("it would change its encoder at every site at once, which leaves a gap; change one site's encoders at a time, or, in folding a move, keep them with `encoders`")
	}
	return nil
}
