package timeline

import "time"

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
	// Agreed is a time that another node, a source or an operator has borne out.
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
}

// Said is a node's Steady as it tells it to another.
type Said struct {
	Time  time.Time `json:"time"`
	Basis Basis     `json:"basis"`
}

// NewSteady starts from the host's clock.
func NewSteady(host Instant) Steady { return Steady{HostAlone, host.Wall, host.Mono} }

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

// Step returns how far the host's clock is ahead of the counted time.
func (s Steady) Step(host Instant) time.Duration { return host.Wall.Sub(s.counted(host)) }

// Say returns what the node tells others.
func (s Steady) Say(host Instant) Said { return Said{s.counted(host), s.Basis} }

// Hear returns the time as of now, given what any other nodes have just said. It must be called every few seconds, since a small
// step is made up at once by as much as the time since the last call allows.
func (s Steady) Hear(host Instant, others ...Said) Steady {
	s.Time, s.Mono = s.counted(host), host.Mono
	references := withBasis(others, Agreed)
	if booted := withBasis(others, AtLeast); len(references) == 0 && s.Basis == HostAlone && len(booted) > 0 {
		return Steady{AtLeast, booted[0], host.Mono} // it knows no more than they do
	}
	if len(references) == 0 && s.Basis == HostAlone { // the nodes of a new cluster have only each other
		for _, t := range withBasis(others, HostAlone) {
			if agree(t, s.Time) || agree(t, host.Wall) {
				references = append(references, t)
			}
		}
	}
	for _, t := range references {
		sidesWithHost := s.Basis != Agreed || t.Sub(host.Wall).Abs() < t.Sub(s.Time).Abs()
		if sidesWithHost && agree(t, host.Wall) {
			return Steady{Agreed, host.Wall, host.Mono}
		}
	}
	if s.Basis != Agreed && len(references) > 0 {
		return Steady{Agreed, references[0], host.Mono}
	}
	return s
}

// Confirm takes the host's clock for right if a time from outside the cluster is within a margin of it, and reports whether it is.
func (s Steady) Confirm(host Instant, outside time.Time, margin time.Duration) (Steady, bool) {
	if outside.Sub(host.Wall).Abs() > margin {
		return s, false
	}
	return Steady{Agreed, host.Wall, host.Mono}, true
}

func agree(a, b time.Time) bool { return a.Sub(b).Abs() <= MaxSlewed }

func withBasis(all []Said, basis Basis) (times []time.Time) {
	for _, said := range all {
		if said.Basis == basis {
			times = append(times, said.Time)
		}
	}
	return times
}
