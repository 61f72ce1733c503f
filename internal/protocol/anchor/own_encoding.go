package anchor

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// A site that gets its own encoding shares no marks with the others, so nothing shows whether a difference in timing is a delay
// or other timestamps. Only the plan can say so. A site that is over leastJump from its declared delay gets no anchor, and makes nothing.

// declared returns the delay that the plan gives a site's input.
func (s *Scene) declared(i Input, site outcome.Site) time.Duration {
	return [Inputs]time.Duration{s.Channel.Feed.Delays[site], s.Channel.Feed.BackupDelays[site]}[i]
}

// declaredDelay returns by how much the plan says that an input trails the channel's time here. Its delays
// are those between the sites, so they count from a peer that is placed.
func (v *Voter) declaredDelay(i Input, s *Scene) time.Duration {
	own := s.declared(i, s.Me)
	for site := range outcome.Site(outcome.Sites) {
		if theirs := s.declared(i, site); theirs != own && v.placedPeers(i, s).Has(site) {
			return v.peers[site].Inputs[i].Delay + own - theirs
		}
	}
	// With no such peer, the channel's time is taken to be that of the middle site.
	return borneOut([]time.Duration{-s.declared(i, 0), -s.declared(i, 1), -s.declared(i, 2)}, -own)
}

// undeclared returns how much later than the plan says the site's pictures come, if an anchor is to place them.
func (v *Voter) undeclared(i Input, by Anchor, s *Scene) time.Duration {
	now := v.channelTime(s)
	return now - by.Place(v.inputs[i].reading.by(s.Now), now) - v.declaredDelay(i, s)
}

// hasLostItsGrounds reports whether the input is placed at a delay that nothing accounts for any more, since its address
// or its declared delay has changed. An earlier release may also have placed it to try it out.
func (v *Voter) hasLostItsGrounds(i Input, stamps stamping, s *Scene) bool {
	if !v.isPlaced(i, s) || v.placedFrom[i] == s.source(i) || stamps == stampedAlike {
		return false
	}
	return v.delays[i].Abs() > leastJump && (v.delays[i]-v.declaredDelay(i, s)).Abs() > leastJump
}

// source is a digest of where the site gets an input in this booking of the channel, and with what declared delay.
func (s *Scene) source(i Input) uint64 {
	address := [Inputs]string{s.Channel.Feed.Inputs[s.Me], s.Channel.Feed.Backups[s.Me]}[i]
	return xxh3.HashString(fmt.Sprint(config.WithoutSecrets(address), " ", s.Channel.First)) + uint64(s.declared(i, s.Me))
}
