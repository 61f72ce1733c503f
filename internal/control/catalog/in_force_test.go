package catalog

import (
	"errors"
	"testing"
	"time"
)

func TestOnlyAHoldThatKeepsLessGetsANotice(t *testing.T) {
	closed, open := Range(10, 20), Range(10, Never)
	for name, c := range map[string]struct {
		was, is Set
		notice  bool
	}{
		"is the same":    {closed, closed, false},
		"ends later":     {closed, Range(10, 30), false},
		"starts earlier": {open, Range(5, Never), false},
		"loses its end":  {closed, open, false},
		"gets an end":    {open, closed, true},
		"ends earlier":   {closed, Range(5, 19), true},
		"starts later":   {closed, Range(11, Never), true},
	} {
		var s State
		err := errors.Join(
			s.Apply(Command{SetRegion: &SetRegion{"north", time.Hour}}, time.Unix(100, 0)),
			s.Apply(Command{SetChannel: &SetChannel{Channel: "news", Held: c.was}}, time.Unix(100, 0)),
			s.Apply(Command{SetChannel: &SetChannel{Channel: "news", Held: c.is}}, time.Unix(100, 0)),
		)
		if err != nil || s.Releasing("north", "news") != c.notice || len(s.Lapsing("north", "news")) > 0 != c.notice {
			t.Errorf("a hold that %s: %+v, %v", name, s.Channels, err)
		}
	}
}

func TestARegionThatLeavesIsNamedWhileItAloneOwesSomething(t *testing.T) {
	add := func(r *rig) { r.do(Command{SetRegion: &SetRegion{"west", 10 * time.Hour}}) }
	for name, c := range map[string]struct {
		leaves string
		first  func(*rig)
		named  bool
	}{
		"it kept the least":                     {"north", func(*rig) {}, false},
		"it kept the most":                      {"south", func(*rig) {}, true},
		"its successor has not copied the past": {"south", add, true},
		"its successor has copied the past": {"south", func(r *rig) {
			add(r)
			r.do(Command{CatchUp: &CatchUp{Region: "west", Serial: r.Serial}})
		}, false},
	} {
		r := newRig(t, map[string]time.Duration{"north": time.Hour, "south": 10 * time.Hour})
		r.pass(20 * time.Hour)
		c.first(r)
		r.do(Command{RemoveRegion: &RemoveRegion{c.leaves}})
		r.pass(time.Minute)
		departures := r.Departures()
		if len(departures) > 0 != c.named {
			t.Errorf("%s: the departures are %v", name, departures)
		}
		r.pass(Notice)
		if len(r.Departures()) > 0 {
			t.Errorf("%s: it is named after its notice", name)
		}
	}
}
