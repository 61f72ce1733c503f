package anchor

import (
	"slices"
	"time"
)

// The channel's time is the middle of what the sites say, among those with the best Basis. So it comes from
// the hosts' clocks only until a feed has been placed, and one site moves it only if the others know less.

// ownClock is this voter's estimate.
type ownClock struct {
	shift      time.Duration // the channel's time less monotonic time
	remembered bool          // it has come from a feed, here or at a peer
}

func (v *Voter) channelTime(s *Scene) time.Duration { return s.Now + v.clock.shift }

func (v *Voter) active(s *Scene) Input { return v.decision.Switches.At(s.slotAt(v.channelTime(s))) }

// ownClock returns what this site has to say of the time.
func (v *Voter) ownClock(s *Scene) Clock {
	active := v.active(s)
	byFeed, known := v.feedTime(active, s)
	switch {
	case known && s.Now-v.inputs[active].placed.at < maxDelay+silence: // until a slower site has seen the same jump or silence
		return Clock{s.Host, byFeed, ByFeed}
	case v.clock.remembered:
		return Clock{s.Host, v.channelTime(s), ByMemory}
	case v.timed:
		return Clock{s.Host, s.Host + v.ahead, ByDisk}
	}
	return Clock{s.Host, s.Host + v.decision.Lead, ByHost}
}

func (v *Voter) keepTime(s *Scene) {
	own := v.ownClock(s)
	best, times, delay := own.Basis, []time.Duration{own.Channel}, v.delays[v.active(s)]
	for _, p := range v.current(s) {
		if p.Clock.Basis > best {
			best, times, delay = p.Clock.Basis, nil, p.Inputs[v.active(s)].Delay
		}
		if p.Clock.Basis == best {
			times = append(times, p.Clock.Channel+s.Now-p.heardAt)
		}
	}
	skipped := v.decision.lastSkip(s)
	for i, t := range times {
		times[i] = skipped.past(t, s)
	}
	slices.Sort(times)
	// Of two feeds the later is the less delayed. Of two hosts the earlier is safer, since stores hold back slots that have yet to happen.
	now := times[(len(times)-1)/2]
	if best >= ByMemory {
		now = times[len(times)/2]
	}
	if best == ByFeed && len(times) == 1 {
		now += delay // or the time would fall back whenever a slow site is left alone
	}
	// Memories are not compared, or each message's time on its way would set them all back.
	if best != ByMemory || !v.clock.remembered {
		v.clock = ownClock{now - s.Now, best >= ByMemory}
	}
	v.clock.shift = skipped.past(v.channelTime(s), s) - s.Now
	ahead := v.channelTime(s) - s.Host
	if v.clock.remembered && (!v.timed || (ahead-v.ahead).Abs() > leastJump/4) {
		v.timed, v.ahead, v.dirty = true, ahead, true
	}
}

// leads returns how far the channel's time is ahead of each host's clock that is known.
func (v *Voter) leads(s *Scene) []time.Duration {
	now := v.channelTime(s)
	all := []time.Duration{now - s.Host}
	for _, p := range v.current(s) {
		all = append(all, now-(p.Clock.Host+s.Now-p.heardAt))
	}
	return all
}

// borneOut returns the greatest departure from a norm that two of the measurements show, or the only one's.
func borneOut(measured []time.Duration, norm time.Duration) time.Duration {
	if len(measured)%2 == 0 {
		measured = append(measured, norm)
	}
	slices.Sort(measured)
	return measured[len(measured)/2] - norm
}
