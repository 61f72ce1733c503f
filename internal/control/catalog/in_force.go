package catalog

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// InForce is a retention as operators are shown it, and as releases up to 01d3ce3 noted it in their archives.
type InForce struct {
	Keeps   time.Duration `json:"in_force_ns"`         // 0 is for ever
	Pending time.Duration `json:"pending_ns,omitzero"` // a shorter one that the plan asks for
	Due     time.Time     `json:"due,omitzero"`        // when that takes effect
}

// InForce returns a channel's retention in a region, or with no channel the region's own.
func (s *State) InForce(region, channel string) (r InForce) {
	p := s.pair(region, s.channel(channel))
	if p.keeps() != Forever {
		r.Keeps = p.keeps()
	}
	planned := cmp.Or(p.channel.Retention.Planned, p.region.Retention.Planned)
	if planned < p.keeps() {
		p.channel.Holds, p.region.Reprieved = nil, Wait{}
		r.Pending, r.Due = planned, p.due().UTC()
	}
	return r
}

// Lapsing returns those of a channel's holds that have left the plan, and still stand in a region.
func (s *State) Lapsing(region, channel string) (standing []Hold) {
	p := s.pair(region, s.channel(channel))
	for _, h := range p.channel.Holds {
		if p.runs(h.Lapses) {
			standing = append(standing, h)
		}
	}
	return standing
}

// Releasing reports whether a channel's own retention has been shortened, or a hold dropped, and that is yet to take effect in a region.
func (s *State) Releasing(region, channel string) bool {
	p := s.pair(region, s.Channels[channel])
	p.region.Retention.Wait, p.region.Reprieved = Wait{}, Wait{}
	return p.due() != 0
}

// GivenUp returns the times of a channel that an operator has given up in a region.
func (s *State) GivenUp(region, channel string) Set { return s.Channels[channel].In[region].GivenUp }

// ReprievedUntil returns when a region will begin to delete from an archive that it found with recordings. It is 0 unless it is waiting for that.
func (s *State) ReprievedUntil(region string) Time {
	r := s.Regions[region]
	if !r.ordinary(s.Mark).runs(r.Reprieved) {
		return 0
	}
	return r.Reprieved.Due
}

// Departure is a region that has left the plan while it owed what no other does. Viewers get 503 for that until Due, and then 410.
type Departure struct {
	Region string    `json:"region"`
	Due    time.Time `json:"due"`
}

// Departures returns them by name. No archive reports their recordings as a hole, since none of those in the plan owes them.
func (s *State) Departures() (departures []Departure) {
	for _, name := range slices.Sorted(maps.Keys(s.Regions)) {
		if s.IsLeaving(name) && s.owesAlone(name) {
			departures = append(departures, Departure{name, s.Regions[name].Left.Due.UTC()})
		}
	}
	return departures
}

// IsLeaving reports whether a region has left the plan, and the notice of that still runs.
func (s *State) IsLeaving(region string) bool {
	r := s.Regions[region]
	return r.hasLeft() && !s.isGone(r)
}

// owesAlone reports whether a region owes anything, of any channel, that no region in the plan does.
func (s *State) owesAlone(region string) bool {
	channels := slices.AppendSeq([]Channel{s.channel("")}, maps.Values(s.Channels))
	return slices.ContainsFunc(channels, func(ch Channel) bool {
		alone := s.pair(region, ch).owed().Minus(Range(0, ch.Begins))
		for name, other := range s.Regions {
			if !other.hasLeft() {
				alone = alone.Minus(s.pair(name, ch).owed())
			}
		}
		return len(alone) > 0
	})
}
