package judge

import (
	"slices"
	"time"
)

const (
	// recovery is how long publishing has to catch up once two sites are healthy again.
	recovery = Time(5 * time.Second)
	// margin covers what is in flight when a part fails or returns.
	margin = Time(time.Second)
	// startUp is how long a store that has been started, or can be reached again, needs to be heard.
	startUp = Time(1500 * time.Millisecond)
	// thirdSiteWait is how long an old slot that nobody else witnessed waits for a site that is away.
	thirdSiteWait = Time(5 * time.Minute)

	// EncodersKeep is how long an encoder that resends must keep what no store has taken.
	EncodersKeep = 2 * time.Minute
)

// spans is a set of periods, in any order.
type spans []span

type span struct{ from, to Time }

func spanOf(w Window) span { return span{w.From.UnixNano(), w.To.UnixNano()} }

// touches reports whether any moment of [from, to] is in the set.
func (ss spans) touches(from, to Time) bool {
	return slices.ContainsFunc(ss, func(s span) bool { return s.from <= to && from < s.to })
}

// after returns the first moment at or after t that is not in the set.
func (ss spans) after(t Time) Time {
	for moved := true; moved; {
		moved = false
		for _, s := range ss {
			if s.from <= t && t < s.to {
				t, moved = s.to, true
			}
		}
	}
	return t
}

// longest returns the longest stretch of [from, to) that one period of the set covers.
func (ss spans) longest(from, to Time) (longest Time) {
	for _, s := range ss {
		longest = max(longest, min(s.to, to)-max(s.from, from))
	}
	return longest
}

// add extends the set, joining s to the last period if they meet.
func (ss spans) add(s span) spans {
	if n := len(ss) - 1; n >= 0 && ss[n].from <= s.from && s.from <= ss[n].to {
		ss[n].to = max(ss[n].to, s.to)
		return ss
	}
	return append(ss, s)
}

// health is what the faults meant for one channel.
type health struct {
	paused  spans   // fewer than two sites were healthy
	excused []spans // for each origin: promise 5 did not apply
	unable  []spans // for each origin: the same, for another reason than a wait for encoders
	awaited spans   // the channel waited, since no encoder was at work
	away    []spans // for each site: the other two could decide without hearing it
	blind   []spans // for each site: it may have made no copies
	owed    []spans // for each site: its encoders held copies for a stopped store
	voting  []spans // for each site: it was part of a healthy pair
	unfed   []spans // for each site: its encoder was not working
	down    []spans // for each site: its store was not working
	spoilt  []spans // for each site: it lost copies
}

// healthOf works out a channel's health. Two sites are healthy while their stores work and can talk
// to each other. An origin owes promise 5 while it works and can talk to such a site.
// A channel that waits owes it only while some encoder is at work.
func healthOf(c *Cluster, outages []Outage, segment time.Duration, waits bool) *health {
	sites := len(c.Sites)
	h := &health{
		excused: make([]spans, len(c.Origins)), unable: make([]spans, len(c.Origins)),
		owed: make([]spans, sites), voting: make([]spans, sites), unfed: make([]spans, sites),
		away: make([]spans, sites), blind: make([]spans, sites), down: make([]spans, sites), spoilt: make([]spans, sites),
	}
	if site := slices.Index(c.Sites, c.Tiebreaker); site >= 0 {
		h.blind[site], h.unfed[site] = spans{{0, Endless}}, spans{{0, Endless}}
	}
	moments := []Time{0}
	for _, o := range outages {
		s := spanOf(o.Window)
		moments = append(moments, s.from, s.to)
		site := slices.Index(c.Sites, o.Place)
		if site < 0 {
			continue
		}
		if o.Resent && (o.Part == Store || o.Part == Encoder) {
			h.owed[site] = append(h.owed[site], span{s.from - margin, s.to + max(recovery, Time(segment))})
		} else if o.Part == Encoder || o.Part == Store || o.Part == Disk {
			h.blind[site] = append(h.blind[site], span{s.from - margin, s.to + Time(segment)})
		}
		if o.Part == Encoder {
			h.unfed[site] = append(h.unfed[site], s)
		}
		if o.Part == Disk || o.Part == Damage {
			h.spoilt[site] = append(h.spoilt[site], s)
		}
	}
	slices.Sort(moments)
	moments = append(slices.Compact(moments), Endless-recovery)

	lostState, sweep := make([]bool, sites), sweepOf(outages)
	for i, from := range moments[:len(moments)-1] {
		to := moments[i+1]
		now := sweep.at(from)
		voting := votingSites(c, now, lostState)
		quorum := slices.Contains(voting, true)
		if !quorum {
			h.paused = h.paused.add(span{from, to})
		}
		isWaiting := waits && !slices.ContainsFunc(c.Sites, func(site string) bool { return site != c.Tiebreaker && !isOut(now, Encoder, site) })
		if isWaiting {
			h.awaited = h.awaited.add(span{from, to})
		}
		for site, name := range c.Sites {
			if voting[site] && (isWaiting || !isHeldUp(now, name)) {
				h.voting[site] = h.voting[site].add(span{from, to})
			} else if quorum {
				h.away[site] = h.away[site].add(span{from, to + margin})
			}
			if isOut(now, Store, name) || isOut(now, Disk, name) {
				h.down[site] = h.down[site].add(span{from, to})
			}
		}
		for n, origin := range c.Origins {
			reaches := false
			for site, name := range c.Sites {
				reaches = reaches || voting[site] && !isCut(now, name, origin.Region)
			}
			isUnable := !reaches || isOut(now, Packager, origin.Name) || isOut(now, Packager, origin.Region)
			if isUnable {
				h.unable[n] = h.unable[n].add(span{from, to + recovery})
			}
			if isUnable || isWaiting {
				h.excused[n] = h.excused[n].add(span{from, to + recovery})
			}
		}
	}
	return h
}

// madeCopy reports whether a site that got every frame of [start, end) must have saved a copy.
func (h *health) madeCopy(site int, start, end Time) bool {
	saved := h.owed[site].after(end)
	return saved-end <= Time(EncodersKeep)+recovery && !h.blind[site].touches(start, saved)
}

// observed reports whether any site but one had a store or an encoder at work as a slot ended.
func (h *health) observed(but int, end Time) bool {
	for site := range h.down {
		if site != but && (h.down[site].after(end) == end || h.unfed[site].after(end) == end) {
			return true
		}
	}
	return false
}

// votingSites returns which sites are part of a healthy pair under these outages. A site that lost
// its disk stays in lost state, and out of any pair, until it can talk to both of the others.
func votingSites(c *Cluster, now []Outage, lostState []bool) []bool {
	peers := func(site int) (n int) {
		for other, name := range c.Sites {
			if other != site && !lostState[other] && !isOut(now, Store, name) && !isCut(now, c.Sites[site], name) {
				n++
			}
		}
		return n
	}
	for site, name := range c.Sites {
		lostState[site] = lostState[site] || isOut(now, Disk, name)
	}
	for site, name := range c.Sites {
		if !isOut(now, Disk, name) && !isOut(now, Store, name) && peers(site) == len(c.Sites)-1 {
			lostState[site] = false
		}
	}
	voting := make([]bool, len(c.Sites))
	for site, name := range c.Sites {
		voting[site] = !lostState[site] && !isOut(now, Store, name) && !isOut(now, Quorum, "") && peers(site) > 0
	}
	return voting
}

// isHeldUp reports whether a site's encoder is silent, and will deliver afterwards.
func isHeldUp(now []Outage, site string) bool {
	return slices.ContainsFunc(now, func(o Outage) bool { return o.Part == Encoder && o.Place == site && o.Resent })
}

func isOut(now []Outage, part Part, place string) bool {
	return slices.ContainsFunc(now, func(o Outage) bool { return o.Part == part && (o.Place == place || part == Quorum) })
}

func isCut(now []Outage, a, b string) bool {
	return slices.ContainsFunc(now, func(o Outage) bool {
		return o.Part == Link && (o.Place == a && o.Peer == b || o.Place == b && o.Peer == a)
	})
}
