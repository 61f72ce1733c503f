package transcoder

import (
	"cmp"
	"slices"
	"time"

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
	stamped mpegts.Order // of the newest picture that has a timestamp, if later ones can be placed by it
}

type waiting struct {
	shown  timeline.PTS
	fields int // a frame's at most, since a unit's later pictures may be shown at any time
}

// take follows bridges, with each picture of a unit. One that has no timestamp is placed by how far its number is from the last that had.
func (r *reorder) take(p mpegts.Picture, isStamped bool, frame time.Duration) {
	if isStamped {
		r.stamped = p.Order
	}
	if p.Repeats > 0 || p.Order.Bits != r.stamped.Bits {
		r.stamped = mpegts.Order{} // the numbers have started again, or do not tell the time
	}
	newest := len(r.waiting) - 1
	if isStamped || r.stamped.Bits == 0 || frame == 0 || newest < 0 || newest >= 2*maxWaiting {
		return
	}
	half := 1 << (p.Order.Bits - 1)
	rise := (p.Order.Count-r.stamped.Count+half)&(2*half-1) - half
	shown := r.waiting[newest].shown + timeline.PTSOf(frame*time.Duration(rise)/time.Duration(p.Order.Stride))
	r.waiting = slices.Insert(r.waiting, newest, waiting{shown & (timeline.PTSWrap - 1), p.Fields})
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
