package controlnode

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
)

func hostAhead(by time.Duration) func() timeline.Instant {
	return func() timeline.Instant {
		host := timeline.Host()
		host.Wall = host.Wall.Add(by)
		return host
	}
}

func TestANodeThatRestartsUnderAWrongClockKeepsItsTime(t *testing.T) {
	dir := t.TempDir()
	first := newTimekeeper(timeline.Host, nil, dir)
	first.confirm(time.Now(), time.Minute)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		for _, err := os.Stat(first.path); err != nil; _, err = os.Stat(first.path) {
			time.Sleep(choresEvery / 10)
		}
	}()
	first.keepSaving(ctx)

	next := newTimekeeper(hostAhead(720*time.Hour), nil, dir)
	if off := time.Since(next.now().Proven()); off.Abs() > time.Minute || next.status().Step < 719*time.Hour {
		t.Errorf("its proven time is off by %v, and it reports %+v", off, next.status())
	}
	if boot, _ := timeline.Boot(); boot != "" && next.now().Unproven != 0 {
		t.Error("it has lost count, though its host has not been booted")
	}
}

func TestAfterABootOnlyInputProvesTheTimeForWhichTheHostWasOff(t *testing.T) {
	dir, stopped := t.TempDir(), time.Now().Add(-24*time.Hour)
	text, _ := json.Marshal(savedTime{Time: stopped, Boot: "an earlier one"})
	if err := os.WriteFile(filepath.Join(dir, TimeFile), text, 0o600); err != nil {
		t.Fatal(err)
	}
	k := newTimekeeper(timeline.Host, nil, dir)
	k.hearDecided(stopped, 2*time.Minute)
	if now := k.now(); now.Proven().Sub(stopped) > time.Minute || time.Since(now.Wall) > time.Minute || !k.status().Booted {
		t.Errorf("with no input its time is %+v", now)
	}
	k.hearDecided(time.Now().Add(-time.Second), 2*time.Minute)
	if now := k.now(); time.Since(now.Proven()) > time.Minute || k.status() != (TimeStatus{}) {
		t.Errorf("with a channel on air its time is %+v", now)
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
