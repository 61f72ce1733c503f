package ingest

import "lockstep/internal/media/timeline"

// An upload under way makes the store wait for its slot, and the whole channel waits with it. So an encoder
// that keeps trying a segment which can never be taken must not count as delivering it. Each try is still
// read, and one that succeeds is as good as any.

// A slot is futile after one refusal, or after two requests that broke off: one may be the network's doing.
const brokeOff, wasRefused, futileFrom = 1, 2, 2

// failures is the last few slots of a track whose uploads have failed through no fault of the store's.
type failures struct {
	recent [16]struct {
		slot   timeline.Slot
		weight int
	}
	next int
}

func (f *failures) note(slot timeline.Slot, weight int) {
	for i := range f.recent {
		if known := &f.recent[i]; known.slot == slot {
			known.weight += weight
			return
		}
	}
	f.recent[f.next].slot, f.recent[f.next].weight = slot, weight
	f.next = (f.next + 1) % len(f.recent)
}

func (f *failures) futile(slot timeline.Slot) bool {
	for _, known := range f.recent {
		if known.slot == slot {
			return known.weight >= futileFrom
		}
	}
	return false
}

// noteFailure follows a request that ends before its slot has a verdict.
func (u *Upload) noteFailure(weight int) {
	v := &u.visit
	storeIsToBlame := v.refused != nil && mayPass(v.refused) || v.copy != nil && v.copy.refused != nil
	if v.begun && !v.over && !storeIsToBlame {
		u.Track.failures.note(v.Slot, weight)
	}
}
