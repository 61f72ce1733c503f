package schedule

import (
	"strconv"
	"testing"
	"time"

	"lockstep/internal/control/catalog"
)

const many = 100_000

// rig is one packager's schedule for so many channels of a minute each, one after another.
type rig struct {
	Schedule
	t    *testing.T
	head catalog.State
	now  time.Duration
}

func minute(n int) catalog.Time { return catalog.Time(n+1) * 60_000 }

func (r *rig) commit(c catalog.Command) {
	r.t.Helper()
	if err := r.head.Apply(c, r.head.Mark.UTC()); err != nil {
		r.t.Fatal(err)
	}
	r.Follow(catalog.ArchivedChannels{Serial: r.head.Serial})
}

// visitAll makes the visits that are due an hour later, and returns how many.
func (r *rig) visitAll() int {
	r.now += time.Hour
	due := r.Due(&r.head, "north", r.now)
	duty, _ := r.head.Terms("").Of("north")
	for _, name := range due {
		n, _ := strconv.Atoi(name)
		r.Visited(name, Visit{Serial: r.head.Serial, CaughtUp: r.head.Serial, Present: catalog.Range(minute(n), minute(n+1)).Intersect(duty.Wanted)}, r.now)
	}
	return len(due)
}

func TestOnlyChannelsWithSomethingToDoAreVisitedAndOneMore(t *testing.T) {
	r := &rig{t: t}
	list := catalog.ArchivedChannels{Whole: true, Channels: []catalog.ArchivedChannel{{Name: "theirs", FirstOwner: "other"}}}
	for n := range many {
		list.Channels = append(list.Channels, catalog.ArchivedChannel{Name: strconv.Itoa(n), FirstOwner: "this"})
	}
	r.Follow(list)
	r.ActFor(map[string]bool{"this": true})
	r.commit(catalog.Command{SetRegion: &catalog.SetRegion{Region: "north", Retention: many * time.Minute}})
	expect := func(when string, want int) {
		t.Helper()
		if got := r.visitAll(); got != want {
			t.Fatalf("%s it makes %d visits, and not %d", when, got, want)
		}
	}
	expect("at the start", many)
	expect("with nothing to do", 1)
	r.commit(catalog.Command{Advance: &catalog.Advance{Mark: minute(many + 3), Latest: minute(many + 3)}})
	expect("once three have expired", 3+1)

	r.commit(catalog.Command{SetRegion: &catalog.SetRegion{Region: "north"}})
	if expect("under a longer retention", many); r.CaughtUp() == r.head.Serial {
		t.Error("it had caught up before its visits")
	}
	r.ActFor(map[string]bool{"this": true, "other": true})
	expect("for a first owner that is down", 1+1)
	if expect("afterwards", 1); r.CaughtUp() != r.head.Serial {
		t.Error("it has not caught up")
	}
	r.now += rescanWithin
	expect("half a day later", many+1)
}

func TestASpanThatALateHoldSavesIsVisitedOnceTheLogWouldTakeItsReport(t *testing.T) {
	r := &rig{t: t}
	r.Follow(catalog.ArchivedChannels{Channels: []catalog.ArchivedChannel{{Name: "final", FirstOwner: "this"}}})
	r.ActFor(map[string]bool{"this": true})
	r.commit(catalog.Command{SetRegion: &catalog.SetRegion{Region: "north"}})
	r.Visited("final", Visit{Serial: r.head.Serial, Unowed: true}, 0)
	before := r.Due(&r.head, "north", time.Second)
	r.commit(catalog.Command{CatchUp: &catalog.CatchUp{Region: "north", Serial: r.head.Serial}})
	if after := r.Due(&r.head, "north", time.Second); len(before) != 0 || len(after) != 1 {
		t.Errorf("%v are due before the region has caught up, and %v after", before, after)
	}
}
