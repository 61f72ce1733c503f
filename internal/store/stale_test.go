package store

import (
	"testing"
	"time"
)

func TestAProgressReportThatWaitedOutAPauseDoesNotSetTheClockBack(t *testing.T) {
	r := afterOneSlot(t)
	all, a := r.hosts, r.hosts[0]
	ch := a.channels[r.ch.ID()]
	old := ProgressReport{Now: ch.Now()}
	r.hosts = nil
	r.run(20 * time.Second)
	if a.State(r.ch, old, r.now); ch.Now() != old.Now+20*time.Second {
		t.Errorf("its time is %v after the pause; want %v", ch.Now(), old.Now+20*time.Second)
	}
	r.hosts = all
	r.run(time.Second)
	if a.State(r.ch, old, r.now); ch.Now() != old.Now {
		t.Errorf("a source that has gone back to %v is at %v", old.Now, ch.Now())
	}
}
