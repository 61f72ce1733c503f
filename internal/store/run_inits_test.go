package store

import (
	"fmt"
	"testing"
	"time"
)

func TestEachRunKeepsItsInitSegmentThroughOthersAndARestart(t *testing.T) {
	for _, checkpoint := range []bool{false, true} {
		r := afterOneSlot(t)
		a, ref := r.hosts[0], Ref{Channel: r.ch}
		r.check(a.PutRunInit(ref, "running", []byte("its own"), r.now))
		const standbys = 10 * MaxRuns
		for i := range standbys {
			r.check(a.PutRunInit(ref, fmt.Sprint(i), fmt.Append(nil, "standby ", i), r.now))
			a.RunInit(ref, "running")
		}
		a.commits.CheckpointDue = checkpoint
		r.run(time.Second)
		a.mustOpen()
		for run, want := range map[string]string{"running": "its own", fmt.Sprint(standbys - 1): fmt.Sprint("standby ", standbys-1), fmt.Sprint(standbys - MaxRuns): ""} {
			if got, _ := a.RunInit(ref, run); string(got) != want {
				t.Errorf("run %s has %q; want %q", run, got, want)
			}
		}
		if own, _ := a.OwnInit(r.ch, 0); string(own) != string(initSegment) {
			t.Errorf("uploads that name no run have %q", own)
		}
	}
}

func TestARunsInitSegmentIsNotTakenFromAnOldDisk(t *testing.T) {
	r := afterOneSlot(t)
	a, ref := r.hosts[0], Ref{Channel: r.ch}
	r.check(a.PutRunInit(ref, "run", []byte("first"), r.now))
	r.run(time.Second)
	a.mustOpen()
	if _, sure := a.RunInit(ref, "run"); sure {
		t.Error("it is sure before any witness has spoken")
	}
	a.channels[r.ch.ID()].tracks[0].DoubtOwnInit()
	if got, _ := a.RunInit(ref, "run"); got != nil {
		t.Errorf("it still has %q", got)
	}
}

func TestUploadsThatNameNoRunAreNotReadUnderARunsInitSegment(t *testing.T) {
	r := afterOneSlot(t)
	a := r.hosts[0]
	a.mustOpen()
	a.channels[r.ch.ID()].tracks[0].DoubtOwnInit()
	for _, run := range []string{"first", "second"} {
		r.check(a.PutRunInit(Ref{Channel: r.ch}, run, []byte(run), r.now))
		if got, _ := a.OwnInit(r.ch, 0); got != nil {
			t.Errorf("after run %s they have %q", run, got)
		}
	}
}
