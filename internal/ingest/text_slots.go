package ingest

import (
	"cmp"
	"slices"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// maxOpenText is how many slots of a text track may be gathered at once, as when a backlog comes beside live ones.
const maxOpenText = 8

// textSlots is the slots that a text track's fragments have lately touched, the latest last. One stays after
// its copy is made, since only the fragment whose request failed may be sent again.
type textSlots []*textSlot

// textSlot is one slot's samples so far, in order and with no overlap. Times are the track's ticks.
type textSlot struct {
	slot    timeline.Slot
	samples []cmaf.Sample
	size    int
	made    bool
	flaws   outcome.Flaws
}

// awaits reports whether slot n has samples, and no copy yet.
func (all textSlots) awaits(n timeline.Slot) bool {
	return slices.ContainsFunc(all, func(t *textSlot) bool { return t.slot == n && !t.made })
}

// turnTo returns slot n, and makes it the latest.
func (all *textSlots) turnTo(n timeline.Slot) *textSlot {
	t := &textSlot{slot: n}
	if i := slices.IndexFunc(*all, func(t *textSlot) bool { return t.slot == n }); i >= 0 {
		t = (*all)[i]
		*all = slices.Delete(*all, i, i+1)
	} else if len(*all) == maxOpenText {
		*all = slices.Delete(*all, 0, 1)
	}
	*all = append(*all, t)
	return t
}

// add takes what samples show in those of the ticks [from, to) for which the slot has nothing yet.
func (t *textSlot) add(samples []cmaf.Sample, from, to int64) error {
	for _, s := range samples {
		start, end := max(from, s.DecodeTime), min(to, endOf(s))
		i, _ := slices.BinarySearchFunc(t.samples, start+1, func(had cmaf.Sample, at int64) int { return cmp.Compare(endOf(had), at) })
		for ; start < end; i++ {
			until := end
			if i < len(t.samples) {
				until = min(end, t.samples[i].DecodeTime)
			}
			if start < until {
				if t.size+len(s.Data) > MaxText || len(t.samples) == cmaf.MaxSamples/4 {
					return refuse(ErrTooLarge, "slot %d has over %d bytes of subtitles, or over %d samples", t.slot, MaxText, cmaf.MaxSamples/4)
				}
				t.samples, t.size = slices.Insert(t.samples, i, cmaf.Sample{DecodeTime: start, Duration: until - start, Data: s.Data}), t.size+len(s.Data)
			}
			start = endOf(t.samples[i])
		}
	}
	return nil
}

func (t *textSlot) has(tick int64) bool {
	return slices.ContainsFunc(t.samples, func(s cmaf.Sample) bool { return s.DecodeTime <= tick && tick < endOf(s) })
}

func (t *textSlot) covered() (ticks int64) {
	for _, s := range t.samples {
		ticks += s.Duration
	}
	return ticks
}

// end returns where its last sample ends, or 0.
func (t *textSlot) end() int64 {
	if len(t.samples) == 0 {
		return 0
	}
	return endOf(t.samples[len(t.samples)-1])
}

func endOf(s cmaf.Sample) int64 { return s.DecodeTime + s.Duration }
