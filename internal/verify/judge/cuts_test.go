package judge

import (
	"testing"
	"time"
)

// cut has the segment of a slot listed and served with some frames.
func (s *scene) cut(slot, from, to int64) {
	e := find(s.hls.Entries, func(e Entry) bool { return e.Slot == slot })
	e.Name, e.Until, e.Length, e.Date, e.Target = from*1001, to*1001, time.Duration((to-from)*1001e9/30000), from*1001e9/30000, 4
	for i := range s.hls.Reads {
		if r := &s.hls.Reads[i]; r.Slot == slot && !r.Copy {
			r.Hash, r.Shape.DecodeTime, r.Shape.Samples = 7, e.Name, int32(to-from)
		}
	}
}

func TestASplitOutputMayMoveABoundaryAndLoseNothing(t *testing.T) {
	splice := frameOf(victim-1) + 20
	for name, c := range map[string]struct {
		spoil func(*scene)
		want  Kind
	}{
		"as it should":        {func(*scene) {}, ""},
		"on another output":   {func(s *scene) { s.Cluster.Channels[0].Split = false }, WrongLength},
		"a frame is lost":     {func(s *scene) { s.cut(victim, splice+1, frameOf(victim+1)) }, WrongLength},
		"the tail is lost":    {func(s *scene) { s.cut(victim, frameOf(victim), frameOf(victim+1)) }, WrongLength},
		"the body is short":   {func(s *scene) { s.served(0).Shape.Samples-- }, WrongLength},
		"regions differ":      {func(s *scene) { s.served(1).Hash++ }, Different},
		"one site has it":     {func(s *scene) { s.copyAt(1).Status = 404 }, Unsaved},
		"a slate for nothing": {func(s *scene) { s.served(0).Shape.Filler = true }, AvoidableGap},
		"a blackout leaks": {func(s *scene) {
			ch := &s.Cluster.Channels[0]
			ch.Blackouts, ch.EarlyBlackouts = []Blackout{{victim, victim + 1}}, []Blackout{{victim, victim + 1}}
		}, Invented},
	} {
		s := healthy()
		s.Cluster.Channels[0].Split = true
		s.cut(victim-1, frameOf(victim-1), splice)
		s.cut(victim, splice, frameOf(victim+1))
		c.spoil(s)
		if report := verdictOn(t, s); report.Clean() != (c.want == "") || c.want != "" && report.ByKind[c.want] == 0 {
			t.Errorf("%s:\n%v", name, report)
		}
	}
}

func TestABlackoutsSlateIsNotCountedAsAGap(t *testing.T) {
	s, planned := healthy(), []Blackout{{victim, victim + 1}}
	s.Cluster.Channels[0].Blackouts, s.Cluster.Channels[0].EarlyBlackouts = planned, planned
	s.gap()
	if report := verdictOn(t, s); report.Seen.Gaps != 0 || report.Seen.BlackedOut != 1 || report.Lag.Gaps.Count != 0 {
		t.Errorf("the report is\n%v", report)
	}
}
