package controlnode

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
)

func hostAhead(by time.Duration) func() timeline.Instant {
	return func() timeline.Instant {
		host := timeline.Host()
		host.Wall = host.Wall.Add(by)
		return host
	}
}

func saveOnce(t *testing.T, k *timekeeper) {
	_ = os.Remove(k.path) // there may be none
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		for _, err := os.Stat(k.path); err != nil; _, err = os.Stat(k.path) {
			time.Sleep(choresEvery / 10)
		}
	}()
	k.keepSaving(ctx)
}

func TestANodeThatRestartsUnderAWrongClockKeepsItsTime(t *testing.T) {
	dir := t.TempDir()
	first := newTimekeeper(timeline.Host, nil, dir)
	first.confirm(time.Now(), time.Minute)
	saveOnce(t, first)

	next := newTimekeeper(hostAhead(720*time.Hour), nil, dir)
	if off := time.Since(next.now().Proven()); off.Abs() > time.Minute || next.status().Step < 719*time.Hour {
		t.Errorf("its proven time is off by %v, and it reports %+v", off, next.status())
	}
	if boot, _ := timeline.Boot(); boot != "" && next.now().Unproven != 0 {
		t.Error("it has lost count, though its host has not been booted")
	}
}

// booted returns the timekeeper of a node that last saved its time in an earlier boot.
func booted(t *testing.T, host func() timeline.Instant, saved time.Time) *timekeeper {
	t.Helper()
	dir := t.TempDir()
	text, _ := json.Marshal(savedTime{Time: saved, Boot: "an earlier one"})
	if err := os.WriteFile(filepath.Join(dir, TimeFile), text, 0o600); err != nil {
		t.Fatal(err)
	}
	return newTimekeeper(host, nil, dir)
}

func (k *timekeeper) hear(others ...timeline.Said) {
	k.change(func(s timeline.Steady, host timeline.Instant) timeline.Steady { return s.Hear(host, others...) })
}

func TestAfterABootOnlyInputProvesTheTimeForWhichTheHostWasOff(t *testing.T) {
	stopped := time.Now().Add(-24 * time.Hour)
	k := booted(t, timeline.Host, stopped)
	k.hearAired(stopped, 2*time.Minute)
	if now := k.now(); now.Proven().Sub(stopped) > time.Minute || time.Since(now.Wall) > time.Minute || !k.status().Booted {
		t.Errorf("with no input its time is %+v", now)
	}
	k.hearAired(time.Now().Add(-time.Second), 2*time.Minute)
	if now := k.now(); time.Since(now.Proven()) > time.Minute || k.status().Step != 0 || k.status().Booted {
		t.Errorf("with a channel on air its time is %+v", now)
	}
}

func TestMembersThatBootWithWrongClocksDeleteNothingEarly(t *testing.T) {
	const month = 720 * time.Hour
	host := hostAhead(month)
	k := booted(t, host, time.Now())
	k.hearAired(host().Wall, 2*time.Minute)
	saveOnce(t, k)
	k = newTimekeeper(host, nil, filepath.Dir(k.path))
	markAhead := func() time.Duration {
		m := &member{node: &Node{time: k}}
		m.tally.Hear(catalog.Progress{Region: "north", Packager: "n", Newest: catalog.At(host().Wall)})
		due := m.tallied(new(catalog.State), map[string][]string{"north": {"n"}}, k.now().Proven())
		return time.Until(due[0].Advance.Mark.UTC()).Round(time.Hour)
	}
	if ahead := markAhead(); ahead != 0 || k.status().Assumed.Round(time.Hour) != month {
		t.Errorf("the mark for deleting is %v ahead, and the node reports %+v", ahead, k.status())
	}
	k.confirm(host().Wall, timeline.MaxSlewed)
	if ahead := markAhead(); ahead != month || k.status() != (TimeStatus{}) {
		t.Errorf("once an admin has confirmed the clock, the mark is %v ahead, and the node reports %+v", ahead, k.status())
	}
}

func TestASlotFromBeforeABootBearsNoClockOut(t *testing.T) {
	stopped := time.Now()
	for _, ahead := range []time.Duration{0, 90 * time.Second} { // the first is a host that starts at the time at which it stopped
		k := booted(t, hostAhead(ahead), stopped.Add(-saveTimeEvery))
		k.hearAired(stopped, 2*time.Minute)
		if steady, _ := k.read(); steady.Basis != timeline.AtLeast {
			t.Errorf("a clock that is %v past the last slot counts as proven", ahead)
		}
	}
}

// A node reads the same if its clock is right, so these two must take it. See the limits in docs/promises.md.
func TestAWrongTimeThatNothingContradictsCostsNoMoreThanItsError(t *testing.T) {
	for name, start := range map[string]func(host func() timeline.Instant) *timekeeper{
		"all hosts have booted, and a source agrees": func(host func() timeline.Instant) *timekeeper {
			k := booted(t, host, time.Now())
			k.hearAired(host().Wall, 2*time.Minute)
			return k
		},
		"a new cluster": func(host func() timeline.Instant) *timekeeper {
			k := newTimekeeper(host, nil, t.TempDir())
			k.hear(timeline.Said{Time: host().Wall, Basis: timeline.HostAlone})
			return k
		},
	} {
		wrongBy := time.Hour
		k := start(func() timeline.Instant { return hostAhead(wrongBy)() })
		expect := func(when string, ahead, provenAhead, step time.Duration) {
			t.Helper()
			now := k.now()
			got := [...]time.Duration{time.Until(now.Wall), time.Until(now.Proven()), k.status().Step}
			for i, want := range [...]time.Duration{ahead, provenAhead, step} {
				if got[i].Round(time.Minute) != want {
					t.Errorf("%s, %s: its time, its proven time and its host's clock are ahead by %v", name, when, got)
				}
			}
		}
		expect("at first", time.Hour, time.Hour, 0)
		wrongBy = 24 * time.Hour
		expect("after a further step", time.Hour, time.Hour, 23*time.Hour)
		wrongBy = 0
		expect("once the clock is right", time.Hour, 0, -time.Hour)
		k.confirm(time.Now(), timeline.MaxSlewed)
		expect("once an admin has said so", 0, 0, 0)
	}
}

func FuzzSavedTime(f *testing.F) {
	f.Add([]byte(`{"time":"2030-06-01T12:00:00Z","boot":"b","uptime_ns":5}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, TimeFile), text, 0o600); err != nil {
			t.Fatal(err)
		}
		if now := newTimekeeper(timeline.Host, nil, dir).now(); now.Unproven < 0 {
			t.Errorf("%q gives %+v", text, now)
		}
	})
}
