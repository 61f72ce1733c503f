package timeline

import (
	"testing"
	"time"
)

var noon = time.Date(2030, 6, 1, 12, 0, 0, 0, time.UTC)

// hostAt reads a host whose clock is off by so much, some time after noon.
func hostAt(elapsed, off time.Duration) Instant {
	return Instant{Mono: elapsed, Wall: noon.Add(elapsed + off)}
}

func TestASteadyFollowsAStepOnlyOnEvidence(t *testing.T) {
	const hour, later = time.Hour, time.Second
	says := func(basis Basis, off time.Duration) []Said {
		return []Said{{Time: noon.Add(later + off), Basis: basis}}
	}
	for _, c := range []struct {
		what         string
		basis        Basis
		step         time.Duration
		said         []Said
		wall, proven time.Duration // ahead of the counted time
		then         Basis
	}{
		{"alone", Agreed, hour, nil, 0, 0, Agreed},
		{"all hosts step", Agreed, hour, says(Agreed, 0), 0, 0, Agreed},
		{"all hosts step back", Agreed, -hour, says(Agreed, 0), 0, -hour, Agreed},
		{"a new node has the wrong time too", Agreed, hour, says(HostAlone, hour), 0, 0, Agreed},
		{"another has the wrong time, and this host does not", Agreed, 0, says(Agreed, hour), 0, 0, Agreed},
		{"the step was a correction", Agreed, hour, says(Agreed, hour), hour, hour, Agreed},
		{"a small step", Agreed, 5 * time.Second, says(Agreed, 0), later / 100, later / 100, Agreed},
		{"a new node's clock was wrong from its start", HostAlone, 0, says(Agreed, -hour), -hour, -hour, Agreed},
		{"an old member outweighs a new one", HostAlone, 0, append(says(HostAlone, 0), says(Agreed, -hour)...), -hour, -hour, Agreed},
		{"a new cluster", HostAlone, 0, says(HostAlone, 0), 0, 0, Agreed},
		{"a new cluster whose clocks differ", HostAlone, 0, says(HostAlone, hour), 0, 0, HostAlone},
		{"all hosts have booted", AtLeast, hour, says(AtLeast, hour), hour, 0, AtLeast},
		{"and a new one has joined", AtLeast, hour, says(HostAlone, hour), hour, 0, AtLeast},
		{"one has booted with the time at which it stopped", AtLeast, 0, says(AtLeast, 0), 0, 0, AtLeast},
		{"a node with no saved time starts among them", HostAlone, 0, says(AtLeast, -hour), 0, -hour, AtLeast},
		{"and its clock is then set", HostAlone, hour, says(AtLeast, 0), hour, 0, AtLeast},
		{"one host was off for an hour", AtLeast, hour, says(Agreed, hour), hour, hour, Agreed},
		{"one has booted with a wrong clock", AtLeast, hour, says(Agreed, time.Minute), time.Minute, time.Minute, Agreed},
	} {
		host := hostAt(later, c.step)
		s := Steady{Basis: c.basis, Time: noon}.Hear(host, c.said...)
		now, counted := s.Read(host), noon.Add(later)
		if now.Wall.Sub(counted) != c.wall || now.Proven().Sub(counted) != c.proven || s.Basis != c.then {
			t.Errorf("%s: the time moves by %v, of which %v is proven, on basis %d", c.what, now.Wall.Sub(counted), now.Proven().Sub(counted), s.Basis)
		}
	}
}

func TestManySmallStepsDoNotAddUp(t *testing.T) {
	s, host := Steady{Basis: Agreed, Time: noon}, Instant{}
	for i := range time.Duration(1000) {
		host = hostAt(i*time.Second, i*5*time.Second)
		s = s.Hear(host, s.Say(host))
	}
	if gained := s.Read(host).Wall.Sub(noon) - host.Mono; gained > time.Second {
		t.Errorf("a clock that races has gained the node %v", gained)
	}
}

func TestOnlyATimeNearTheHostsConfirmsIt(t *testing.T) {
	s, host := Steady{Basis: AtLeast, Time: noon}, hostAt(0, time.Hour)
	if next, agrees := s.Confirm(host, noon, time.Minute); agrees || next != s {
		t.Error("a source on the old time has confirmed the host's")
	}
	if next, agrees := s.Confirm(host, host.Wall.Add(-time.Second), time.Minute); !agrees || !next.Read(host).Proven().Equal(host.Wall) {
		t.Error("a source on the host's time has not confirmed it")
	}
}

func TestTimeThatOnlyASourceVouchesForIsNeverCertain(t *testing.T) {
	const month = 720 * time.Hour
	host := hostAt(time.Minute, month)
	booted := Steady{Basis: AtLeast, Time: noon}
	first := booted.HearSource(host, host.Wall, time.Minute)
	said := first.Say(host)
	for what, s := range map[string]Steady{
		"the member that hears the source":    first,
		"one that has booted beside it":       booted.Hear(host, said),
		"a new node":                          NewSteady(host).Hear(host, said),
		"a new node whose clock is right":     NewSteady(hostAt(time.Minute, 0)).Hear(hostAt(time.Minute, 0), said),
		"a node that ran, and saw that step":  Steady{Basis: Agreed, Time: noon}.Hear(host, said),
		"the member, once they have answered": first.Hear(host, booted.Hear(host, said).Say(host), NewSteady(host).Say(host)),
	} {
		if !s.Read(host).Proven().Equal(host.Wall) || !s.Certain(host).Equal(noon.Add(time.Minute)) {
			t.Errorf("%s airs by %v, and deletes by %v", what, s.Read(host).Proven(), s.Certain(host))
		}
	}

	again, later := Steady{Basis: AtLeast, Time: said.Time, Mono: host.Mono, Assumed: said.Assumed}, hostAt(time.Minute, 2*month)
	if got := again.HearSource(later, later.Wall, time.Minute).Certain(later); !got.Equal(noon.Add(time.Minute)) {
		t.Errorf("after a second boot it deletes by %v", got)
	}
	confirmed, _ := first.Confirm(host, host.Wall, time.Minute)
	if got := first.Hear(host, confirmed.Say(host)).Certain(host); !got.Equal(host.Wall) {
		t.Errorf("once an operator has confirmed another member's clock, it deletes by %v", got)
	}
}
