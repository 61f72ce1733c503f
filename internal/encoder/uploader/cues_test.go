package uploader

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/test/openbug"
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
		switch stated, _ := r.channel.dueSignals(); {
		case slices.ContainsFunc(stated, func(s cue.Signal) bool { return s.Section == string(section) }):
		case outage > DefaultKeep:
			openbug.Expect(t, "cue-lapses-with-keep", "not stated").Errorf("the cue is not stated after %v", outage)
		default:
			t.Errorf("the cue is lost within %v", outage)
		}
	}
}
