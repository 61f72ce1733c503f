package timeline

import (
	"math"
	"slices"
	"time"
)

const (
	// MaxSlewed is the largest difference between a host's clock and its Steady that the latter makes up by itself.
	// Two nodes' times agree if they are this close.
	MaxSlewed = 10 * time.Second
	// slewDivisor makes that take a hundred times as long as the difference.
	slewDivisor = 100
)

// Basis says what a Steady's time rests on.
type Basis uint8

const (
	// HostAlone is the host's clock at the node's start. No other node has borne it out yet.
	HostAlone Basis = iota
	// Agreed is a time that another node, a source or an operator has borne out. Part of it may be Assumed.
	Agreed
	// AtLeast is an agreed time from before the host was booted. Nothing says how long the host was off.
	// A host's clock that agrees with it proves nothing, since a host with no battery starts at the time at which it stopped.
	AtLeast
)

// Steady is a node's time of day. It counts on by the monotonic clock, and follows a step of the host's clock only on evidence
// that no time server can have made. Slots that are decided, ends and deletions cannot be undone, so they must not go by a step.
//
// It is a value, and reads no clock itself. journal/steady-time.md has the reasons.
type Steady struct {
	Basis Basis
	Time  time.Time     // at Mono
	Mono  time.Duration // may be negative, for a time that an earlier process has left
	// Assumed is how much of Time was skipped after boots on the word of a source, which may go by the same wrong clocks.
	// Only an operator, or a node that has not skipped it, can show that it has passed.
	Assumed time.Duration
}

// Said is a node's Steady as it tells it to another.
type Said struct {
	Time    time.Time     `json:"time"`
	Basis   Basis         `json:"basis"`
	Assumed time.Duration `json:"assumed_ns,omitzero"`
}

// NewSteady starts from the host's clock.
func NewSteady(host Instant) Steady { return Steady{Time: host.Wall, Mono: host.Mono} }

// counted returns the time that has been counted, with as much of a small step as has been made up.
func (s Steady) counted(host Instant) time.Time {
	elapsed := host.Mono - s.Mono
	counted := s.Time.Add(elapsed)
	if step, most := host.Wall.Sub(counted), elapsed.Abs()/slewDivisor; step.Abs() <= MaxSlewed {
		return counted.Add(min(max(step, -most), most))
	}
	return counted
}

// Read turns a reading of the host's clocks into the node's. After a boot it lets the host's clock place input, since
// only input can show how long the cluster was off.
func (s Steady) Read(host Instant) Instant {
	now := Instant{Mono: host.Mono, Wall: s.counted(host)}
	step := host.Wall.Sub(now.Wall)
	if s.Basis == AtLeast && step > 0 {
		now.Wall, now.Unproven = host.Wall, step
	} else if step < -MaxSlewed {
		now.Unproven = -step
	}
	return now
}

// Certain returns the proven time without what is Assumed. Whatever is deleted for its age goes by this.
func (s Steady) Certain(host Instant) time.Time {
	certain := s.counted(host).Add(-s.Assumed)
	if proven := s.Read(host).Proven(); proven.Before(certain) {
		return proven
	}
	return certain
}

// Step returns how far the host's clock is ahead of the counted time.
func (s Steady) Step(host Instant) time.Duration { return host.Wall.Sub(s.counted(host)) }

// Say returns what the node tells others.
func (s Steady) Say(host Instant) Said { return Said{s.counted(host), s.Basis, s.Assumed} }

// Hear returns the time as of now, given what any other nodes have just said. It must be called every few seconds, since a small
// step is made up at once by as much as the time since the last call allows.
func (s Steady) Hear(host Instant, others ...Said) Steady {
	s.Time, s.Mono = s.counted(host), host.Mono
	references := withBasis(others, Agreed)
	if booted := withBasis(others, AtLeast); len(references) == 0 && s.Basis == HostAlone && len(booted) > 0 {
		return Steady{AtLeast, booted[0].Time, host.Mono, booted[0].Assumed} // it knows no more than they do
	}
	if len(references) == 0 && s.Basis == HostAlone { // the nodes of a new cluster have only each other
		for _, other := range withBasis(others, HostAlone) {
			if agree(other.Time, s.Time) || agree(other.Time, host.Wall) {
				references = append(references, other)
			}
		}
	}
	bearsOutHost := func(other Said) bool {
		sidesWithHost := s.Basis != Agreed || other.Time.Sub(host.Wall).Abs() < other.Time.Sub(s.Time).Abs()
		return sidesWithHost && agree(other.Time, host.Wall)
	}
	switch {
	case slices.ContainsFunc(references, bearsOutHost):
		s = s.skipTo(host.Wall)
	case s.Basis != Agreed && len(references) > 0:
		s = s.skipTo(references[0].Time)
	}
	for _, other := range references {
		if agree(other.Time, s.Time) {
			s.Assumed = min(s.Assumed, other.Assumed)
		}
	}
	return s
}

// skipTo agrees to another time, of which no more is certain than before. Of a host's clock alone, nothing is.
func (s Steady) skipTo(t time.Time) Steady {
	assumed := max(t.Sub(s.Time.Add(-s.Assumed)), 0)
	if s.Basis == HostAlone {
		assumed = math.MaxInt64
	}
	return Steady{Agreed, t, s.Mono, assumed}
}

// Confirm takes the host's clock for right if an operator's is within a margin of it, and reports whether it is.
func (s Steady) Confirm(host Instant, outside time.Time, margin time.Duration) (Steady, bool) {
	if outside.Sub(host.Wall).Abs() > margin {
		return s, false
	}
	return Steady{Basis: Agreed, Time: host.Wall, Mono: host.Mono}, true
}

// HearSource has a node that has booted go by its host's clock, if a source is on air within a margin of that. The time skipped is Assumed.
func (s Steady) HearSource(host Instant, aired time.Time, margin time.Duration) Steady {
	if s.Basis != AtLeast || aired.Sub(host.Wall).Abs() > margin {
		return s
	}
	return s.Hear(host).skipTo(host.Wall)
}

func agree(a, b time.Time) bool { return a.Sub(b).Abs() <= MaxSlewed }

func withBasis(all []Said, basis Basis) []Said {
	return slices.DeleteFunc(slices.Clone(all), func(said Said) bool { return said.Basis != basis })
}
