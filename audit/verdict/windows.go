package verdict

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"lockstep/audit/record"
)

// window is the slots that a live manifest lists.
type window struct{ first, last int64 }

// wholeFrom is where a whole window with this edge starts.
func (j *judge) wholeFrom(channel int32, edge int64) int64 {
	return max(j.cluster.Channels[channel].First, edge+1-j.cluster.Window)
}

// fewest is the length of the shortest window allowed: three segments, and three target durations.
func (j *judge) fewest(channel int32) int64 {
	segment := j.cluster.Channels[channel].Segment()
	target := max(time.Second, segment.Round(time.Second))
	return max(3, int64((3*target+segment-1)/segment))
}

// windows checks a channel's live windows that start short, and notes the slots that they skipped. Promise 3 lets an
// entry go only by age, so no live manifest, earlier or later, may list a slot that a short window leaves out. It follows
// that all regions and formats start it alike, and that it keeps its first slot until it is whole.
func (j *judge) windows(channel int32, all []*record.Manifest) {
	shown := map[window]*record.Manifest{} // the first answer with each
	for _, m := range all {
		if w := (window{m.First, m.Last}); parsed(m) && m.Form <= record.Blocking && shown[w] == nil {
			shown[w] = m
		}
	}
	ordered := slices.SortedFunc(maps.Keys(shown), func(a, b window) int { return cmp.Or(cmp.Compare(a.last, b.last), cmp.Compare(a.first, b.first)) })
	for i, w := range ordered {
		m, whole := shown[w], j.wholeFrom(channel, w.last)
		if w.first <= whole {
			continue
		}
		k := slotKey(channel, m.Track, w.last)
		j.require(w.last+1-w.first >= j.fewest(channel), TooShort, k, m.Got(), func() string { return j.describe(m) })
		other := slices.IndexFunc(ordered, func(o window) bool { return o.first < w.first && o.last >= whole })
		j.require(other < 0, DroppedEarly, k, m.Got(), func() string {
			return fmt.Sprintf("%s, but %s", j.describe(m), j.describe(shown[ordered[other]]))
		})
		// With no earlier window, the pause may have been before the record.
		if other >= 0 || i == 0 || ordered[i-1].first == w.first {
			continue
		}
		j.report.Counts["live windows that started short"]++
		j.require(j.longPause(channel, w), NeedlessSkip, k, m.Got(), func() string { return j.describe(m) + ", with no pause as long as the window" })
		from, _ := j.slotSpan(channel, ordered[i-1].last+1)
		to, _ := j.slotSpan(channel, w.first)
		j.skipped[channel] = append(j.skipped[channel], span{from, to})
	}
}

// longPause reports whether the faults account for a pause that was as long as a whole window, and lasted into a short
// one. Promise 5 lets publishing stand still from three segments before the last pair of sites parts, until three
// segments after a pair meets.
func (j *judge) longPause(channel int32, w window) bool {
	segment := j.segment(channel)
	_, reached := j.slotSpan(channel, w.first)
	_, outages := j.hindered(channel, j.last)
	var pause span
	for i, outage := range outages {
		if i == 0 || outage.from > pause.to {
			pause.from = outage.from - 3*segment
		}
		pause.to = outage.to + 3*segment
		if pause.to-pause.from >= record.Millis(j.cluster.Window)*segment && pause.from <= reached && reached <= pause.to {
			return true
		}
	}
	return false
}

// liveUntil is when a slot or a part becomes older than the live window: by age, or since a short window starts after it.
func (j *judge) liveUntil(k key) record.Millis {
	start, end := j.span(k)
	aged := end + record.Millis(j.cluster.Window+1)*j.segment(k.channel)
	for _, skip := range j.skipped[k.channel] {
		if skip.from <= start && start < skip.to {
			return min(aged, skip.to)
		}
	}
	return aged
}
