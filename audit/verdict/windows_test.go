package verdict

import (
	"bytes"
	"slices"
	"testing"

	"lockstep/audit/record"
)

// resumed has a window of 9. Two sites are down from 13 s to 30 s, so the edge jumps from slot 5 to slot 14, with a
// window that starts at slot 12.
func resumed() story {
	s := flawless()
	s.Cluster = bytes.Replace(s.Cluster, []byte("window: 3"), []byte("window: 9"), 1)
	s.fault(record.Kill, 13000, 30000, "a", "b")
	s.Manifests = slices.DeleteFunc(s.Manifests, func(m record.Manifest) bool { return m.Last > 5 && m.Last < 14 })
	s.startWindows(0, 0)
	s.startWindows(14, 12)
	return s
}

// startWindows gives a first slot to every live manifest from an edge on.
func (s story) startWindows(edge, first int64) {
	for i, m := range s.Manifests {
		if m.Form <= record.Blocking && m.Last >= edge {
			s.Manifests[i].First = first
		}
	}
}

// show has south answer with a live window.
func (s story) show(at record.Millis, first, last int64) *record.Manifest {
	s.poll(at, last)
	m := &s.Manifests[len(s.Manifests)-1]
	m.First = first
	return m
}

// absent keeps c's store away until 39 s, with the only copy of slot 8, which is listed as a gap at 35 s.
func (s story) absent() {
	s.gap(35000)
	s.fault(record.Kill, 20000, 39000, "c-store")
}

func TestAWindowMayStartShortOnlyAfterALongPause(t *testing.T) {
	for _, c := range []struct {
		name   string
		want   []Check
		change func(story)
	}{
		{"three segments, growing", nil, func(story) {}},
		{"four segments", nil, func(s story) { s.startWindows(14, 11) }},
		{"two segments", []Check{TooShort}, func(s story) { s.startWindows(14, 13) }},
		{"it slides before it is whole", []Check{DroppedEarly}, func(s story) { s.startWindows(17, 13) }},
		{"it grows backwards", []Check{DroppedEarly}, func(s story) { s.startWindows(19, 11) }},
		{"one region starts it elsewhere", []Check{DroppedEarly}, func(s story) { s.show(30400, 11, 14) }},
		{"an MPD is whole meanwhile", []Check{DroppedEarly}, func(s story) { s.show(30400, 6, 14).DASH = true }},
		{"a viewer had seen the oldest slot left out", []Check{DroppedEarly}, func(s story) { s.show(14400, 0, 6) }},
		{"longer than whole", []Check{DroppedEarly, WrongRange}, func(s story) { s.show(30400, 5, 14) }},
		{"start= is short too", []Check{WrongRange}, func(s story) { m := s.show(30400, 12, 14); m.Form, m.Type = record.Event, "EVENT" }},
		{"a skipped slot is never filled in", []Check{Unfilled}, func(s story) { s.Sightings = slices.Delete(s.Sightings, 20, 21) }},
		{"with one site down", []Check{Late, NeedlessSkip}, func(s story) { s.Faults[0].Nodes = []string{"a"} }},
		{"with only the regions cut off", []Check{NeedlessSkip}, func(s story) {
			s.Faults = nil
			s.cut(13000, 30000, []string{"north", "south"}, []string{"a", "b", "c"})
		}},
		{"after a short pause", []Check{Late, NeedlessSkip}, func(s story) { s.Faults = nil; s.fault(record.Kill, 25000, 30000, "a", "b") }},
		{"after two pauses with no time between", nil, func(s story) {
			s.Faults = nil
			s.fault(record.Kill, 13000, 18000, "a", "b")
			s.fault(record.Kill, 23000, 28000, "a", "b")
		}},
		{"a skipped slot is not waited for", []Check{AvoidableGap}, story.absent},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := resumed()
			c.change(s)
			report, err := Judge(s.Record)
			if err != nil {
				t.Fatal(err)
			}
			if !slices.Equal(report.Broken(), c.want) {
				t.Errorf("want %q; got %v", c.want, report.Findings)
			}
		})
	}
}
