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
