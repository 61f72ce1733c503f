package source

import (
	"fmt"
	"maps"
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Shard is the encoders that one of several sources feeds: at each site every Of-th, starting with position Index.
// The zero Shard feeds them all. An encoder thus hears from one source, which alone gets its receipts.
type Shard struct{ Index, Of int }

func (s Shard) feeds(site *config.Site, encoder string) bool {
	if s.Of <= 1 {
		return encoder != ""
	}
	position := slices.IndexFunc(site.Encoders, func(e config.Encoder) bool { return e.Name == encoder })
	return position >= 0 && position%s.Of == s.Index
}

// noteShare adds the channels that this shard feeds at a site to a record, and returns their name there. A lone source has none.
func (s *Source) noteShare(r *Record, site outcome.Site) (name string) {
	if s.shard.Of <= 1 {
		return ""
	}
	if name = fmt.Sprint(s.cluster.Sites[site].Name, "/", s.shard.Index); r.Shares[name] == nil {
		for _, ch := range s.channels {
			if ch.outlets[site] != nil {
				r.Shares[name] = append(r.Shares[name], ch.cfg.Name)
			}
		}
	}
	return name
}

// Join adds another shard's account of the same time. The result speaks only for the time that both cover.
// Shards take no faults, so they have no Clocks.
func (r *Record) Join(other Record) {
	if other.Started.After(r.Started) {
		r.Started = other.Started
	}
	if other.Through.Before(r.Through) {
		r.Through = other.Through
	}
	if other.Forgotten.After(r.Forgotten) {
		r.Forgotten = other.Forgotten
	}
	r.Ranges = append(r.Ranges, other.Ranges...)
	r.Holdups = append(r.Holdups, other.Holdups...)
	r.Overflows = append(r.Overflows, other.Overflows...)
	maps.Copy(r.Shares, other.Shares)
}
