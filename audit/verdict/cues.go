package verdict

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// sameMoment allows for HLS, DASH and the command each rounding to a millisecond.
func sameMoment(a, b int64) bool { return max(a-b, b-a) <= 1 }

func signalled(b record.Break, f record.Fault) bool {
	if f.Kind == record.FailedCue {
		return f.From.UnixMilli() <= b.Start && b.Start <= f.To.UnixMilli()
	}
	return sameMoment(b.Start, f.From.UnixMilli()) && b.Planned == f.To.Sub(f.From).Milliseconds()
}

// cueTags checks that all tracks have the same CUE tags in a slot. Tags that change on one track are a rewritten entry.
func (j *judge) cueTags() {
	for k, s := range j.listed {
		lead, ok := j.listed[slotKey(k.channel, 0, k.slot)]
		if ok && !k.part && s.Cues+lead.Cues != "" {
			j.require(s.Cues == lead.Cues, CueChanged, k, s.At, func() string { return fmt.Sprintf("%q, but the first track has %q", s.Cues, lead.Cues) })
		}
	}
}

// cues checks that a channel's listed breaks are those that were signalled, and alike in every answer.
func (j *judge) cues(channel int32, all []*record.Manifest) {
	sent := slices.DeleteFunc(slices.Clone(j.Faults), func(f record.Fault) bool {
		isCue := f.Kind == record.Cue || f.Kind == record.FailedCue
		return !isCue || !slices.Contains(f.Channels, j.cluster.Channels[channel].Name)
	})
	first := map[string]record.Break{}
	for _, m := range all {
		for _, b := range m.Breaks {
			k := slotKey(channel, m.Track, m.Last)
			before, again := first[b.ID]
			if !again {
				first[b.ID] = b
				known := slices.ContainsFunc(sent, func(f record.Fault) bool { return signalled(b, f) })
				j.require(known, CueInvented, k, m.Got(), func() string { return fmt.Sprintf("%+v: %s", b, j.describe(m)) })
				continue
			}
			same := sameMoment(b.Start, before.Start) && b.Planned == before.Planned && b.Section == before.Section
			j.require(same, CueChanged, k, m.Got(), func() string { return fmt.Sprintf("%+v became %+v: %s", before, b, j.describe(m)) })
		}
	}
	for _, f := range sent {
		if f.Kind == record.Cue && j.cueOwed(channel, f) {
			j.report.Counts["cues that had to be listed"]++
			j.cueListed(channel, f, all)
		}
	}
}

// cueOwed reports whether a cue must have reached two sites in time. The source repeats it through the whole slot
// before the splice's, so a site that had that slot heard it; and two sites worked from then until the splice's slot was due.
func (j *judge) cueOwed(channel int32, f record.Fault) bool {
	slot := j.cluster.Channels[channel].SlotAt(f.From)
	if before, ok := j.listed[slotKey(channel, 0, slot-1)]; !ok || before.Gap {
		return false
	}
	_, end := j.slotSpan(channel, slot)
	due, sent := end+j.segment(channel), j.At(f.From.Add(-record.CueNotice))
	for i, node := range j.cluster.Nodes {
		if node.Role == layout.Packager && j.owedFor(channel, int32(i), due) >= due-sent {
			return true
		}
	}
	return false
}

// cueListed demands a break's tags on each of its slots, and the break in every manifest that has one of them.
func (j *judge) cueListed(channel int32, f record.Fault, all []*record.Manifest) {
	ch := j.cluster.Channels[channel]
	// The times are known to a millisecond, so next to a boundary either slot may be right.
	out, in := ch.SlotAt(f.From.Add(time.Millisecond)), ch.SlotAt(f.To.Add(-time.Millisecond))
	tags := map[int64]string{}
	for slot := out + 1; slot < in; slot++ {
		tags[slot] = "CUE-OUT-CONT:"
	}
	if out == ch.SlotAt(f.From.Add(-time.Millisecond)) {
		tags[out] = "CUE-OUT:"
	}
	if in == ch.SlotAt(f.To.Add(time.Millisecond)) {
		tags[in] = "CUE-IN"
	}
	for slot, tag := range tags {
		k := slotKey(channel, 0, slot)
		if s, ok := j.listed[k]; ok {
			j.require(strings.Contains(s.Cues, tag), CueLost, k, s.At, func() string { return fmt.Sprintf("%q lacks %s", s.Cues, tag) })
		}
	}
	for _, m := range all {
		if parsed(m) && m.First <= in && m.Last >= out {
			has := slices.ContainsFunc(m.Breaks, func(b record.Break) bool { return signalled(b, f) })
			j.require(has, CueLost, slotKey(channel, m.Track, out), m.Got(), func() string { return "no break: " + j.describe(m) })
		}
	}
}
