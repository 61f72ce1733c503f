package store

import (
	"testing"
	"time"
)

func TestAFlushIsNeededOnlyWhileItWouldDoSomething(t *testing.T) {
	r := afterOneSlot(t)
	r.run(time.Second)
	a := r.hosts[0]
	expect := func(after string, want bool) {
		t.Helper()
		if a.NeedsFlush() != want {
			t.Errorf("after %s, NeedsFlush is %v", after, !want)
		}
	}
	_, err := a.Begin(Ref{Channel: r.ch, Slot: r.ch.SlotAt(r.now.Wall)}, r.now)
	r.check(err)
	expect("an upload's start", false)

	a.AfterSync(func() {})
	expect("a wait for the next sync", true)
	a.Flush(r.now)
	expect("its flush", false)

	a.complete(r.ch, r.ch.SlotAt(r.now.Wall), 1000)
	expect("a copy", true)
	a.Flush(r.now)
	isSynced := false
	a.AfterSync(func() { isSynced = true })
	expect("a wait during a write", false)
	for ; len(r.queue) > 0; r.queue = r.queue[1:] {
		r.queue[0]()
	}
	if !isSynced {
		t.Error("the write's end did not flush")
	}
}
