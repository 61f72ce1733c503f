package uploader

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

func TestTheCueOfABreakThatStillRunsIsStatedAfterAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{DefaultKeep, DefaultKeep + time.Minute} {
		r := newChainRig(t, false)
		r.uploader.Abandoned = func(*config.Channel, int, timeline.Slot) {}
		r.make(0, 1, Complete)
		r.uploader.Answered(r.uploads[0], NoAnswer, "", 0)
		section := scte35.Insert(scte35.Action{Verb: scte35.Out, Duration: cue.Ticks(2 * DefaultKeep)}, timeline.PTSOf(time.Second))
		if err := r.channel.Cue(section, 0); err != nil {
			t.Fatal(err)
		}
		r.make(1, r.channel.cfg.Segment.Into(outage), Complete)
		if stated, _ := r.channel.dueSignals(); !slices.ContainsFunc(stated, func(s cue.Signal) bool { return s.Section == string(section) }) {
			t.Errorf("the cue is lost within %v", outage)
		}
	}
}

func TestACancelIsStatedForAsLongAsItsCue(t *testing.T) {
	r := newChainRig(t, false)
	r.channel.timed = true
	for _, verb := range []scte35.Verb{scte35.Out, scte35.Cancel} {
		if err := r.channel.Cue(scte35.Insert(scte35.Action{Verb: verb}, timeline.PTSOf(time.Minute)), 0); err != nil {
			t.Fatal(err)
		}
	}
	for ; r.channel.sourceNow < 2*time.Minute; r.channel.sourceNow += time.Second {
		stated, _ := r.channel.dueSignals()
		if want := map[bool]int{true: 2}[r.channel.sourceNow <= time.Minute+signalLingers]; len(stated) != want {
			t.Fatalf("after %v, %d signals are stated, want %d", r.channel.sourceNow, len(stated), want)
		}
	}
}
