package ownership

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestOnlyAHoldThatKeepsLessGetsANotice(t *testing.T) {
	at := func(s int64) time.Time { return time.Unix(s, 0) }
	closed, open := config.Hold{From: at(10), Until: at(20)}, config.Hold{From: at(10)}
	for name, c := range map[string]struct {
		was, is config.Hold
		notice  bool
	}{
		"the same":       {closed, closed, false},
		"ends later":     {closed, config.Hold{From: at(10), Until: at(30)}, false},
		"starts earlier": {open, config.Hold{From: at(5)}, false},
		"loses its end":  {closed, open, false},
		"gets an end":    {open, closed, true},
		"ends earlier":   {closed, config.Hold{From: at(5), Until: at(19)}, true},
		"starts later":   {closed, config.Hold{From: at(11)}, true},
	} {
		next := Terms{Holds: []KeptHold{{Hold: c.was}}}.nextHolds([]config.Hold{c.is}, Outlook{Host: at(100), Newest: at(100)})
		if (Terms{Holds: next}).Waiting() != c.notice {
			t.Errorf("a hold that %s: %+v", name, next)
		}
	}
}
