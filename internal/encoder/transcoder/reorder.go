package transcoder

import (
	"cmp"
	"slices"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// maxWaiting is twice the frames that a decoder may hold, since fields may come singly.
const maxWaiting = 32

// reorder has the pictures that are decoded and not yet shown. Decode times skip with nothing missing where a feed's
// reorder delay shrinks, as at a splice or a rise of its rate, and then these fill the time up to the keyframe.
//
// A picture that was lost since the last is shown after that one was decoded, and before the keyframe, so it leaves a hole among them.
type reorder struct {
	waiting []waiting
}

type waiting struct {
	shown  timeline.PTS
	fields int // a frame's at most, since a unit's later pictures may be shown at any time
}

// bridges takes a picture that p has not had yet, and reports whether it is a keyframe before which every picture is there to be shown.
func (r *reorder) bridges(u mpegts.Unit, p *pace, rate timeline.Ratio) bool {
	fields := min(cmp.Or(p.fields, 2), 2)
	if n := len(r.waiting); n > 0 {
		r.waiting[n-1].fields = fields // only now are its untimed units counted
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(w waiting) bool { return mpegts.Between(p.last, w.shown) <= 0 })
	r.waiting = append(r.waiting[max(len(r.waiting)-maxWaiting, 0):], waiting{shown: u.PTS})
	if step := mpegts.Between(p.last, u.DTS); !u.Key || len(p.steps) == 0 || step <= 0 || step > leap {
		return false
	}
	inOrder := func(a, b waiting) int { return cmp.Compare(mpegts.Between(b.shown, a.shown), 0) }
	last := waiting{p.last, fields}
	for _, w := range slices.SortedFunc(slices.Values(r.waiting), inOrder) {
		if lacksPicture(mpegts.Between(last.shown, w.shown), last.fields, p.frame(rate), p.steps) {
			return false
		}
		last = w
	}
	return last.shown == u.PTS && mpegts.Between(u.DTS, u.PTS) >= 0
}
