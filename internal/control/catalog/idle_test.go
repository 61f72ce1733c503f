package catalog

import (
	"testing"
	"time"
)

func TestRecordingsExpireWithNothingOnAirButNotByOneClock(t *testing.T) {
	now := time.Date(2030, 6, 1, 0, 0, 0, 0, time.UTC)
	ahead := now.Add(1000 * time.Hour)
	for _, clocks := range [][3]time.Time{{now, now, now}, {ahead, now, now}, {now, ahead, now}, {ahead, ahead, now}} {
		for idle, want := range map[bool]Time{true: At(now), false: 0} {
			s, tally := new(State), Tally{Idle: idle}
			tally.Hear(Progress{Region: "north", Packager: "n", Clock: At(clocks[1])})
			tally.Hear(Progress{Region: "south", Packager: "s", Clock: At(clocks[2])})
			var mark Time
			for _, command := range tally.Due(s, map[string][]string{"north": {"n"}, "south": {"s"}}, clocks[0]) {
				mark = command.Advance.Mark
			}
			if mark != want {
				t.Errorf("idle: %v; with the clocks at %v, the mark goes to %v", idle, clocks, mark.UTC())
			}
		}
	}
}
