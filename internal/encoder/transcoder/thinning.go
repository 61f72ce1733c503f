package transcoder

import (
	"slices"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// thinning finds the loss of every second picture, whose steps are those of a whole feed that shows each picture twice.
// The pictures' own numbers tell the two apart: in a thinned feed they go on rising at the stated rate.
//
// Where the standard leaves their stride to the encoder, that proves nothing until the feed has been seen whole with it.
type thinning struct {
	last  mpegts.Order
	shown timeline.PTS
	whole time.Duration // the stated frame at which pictures last came one for each stride
}

// lacks takes a picture that p has had, and reports whether one is missing before it, for tracks of up to that rate.
func (t *thinning) lacks(order mpegts.Order, shown timeline.PTS, p *pace, rate timeline.Ratio) bool {
	last, apart := t.last, mpegts.Between(t.shown, shown)
	if t.last, t.shown = order, shown; order.Bits == 0 || last.Bits != order.Bits || p.stated == 0 || len(p.steps) < 2 {
		return false
	}
	rise, mask := order.Stride*int(apart.Round(p.stated)/p.stated), 1<<order.Bits-1
	if rise&mask == 0 || (order.Count-last.Count-rise)&mask != 0 {
		return false
	}
	shortest, longest := slices.Min(p.steps), slices.Max(p.steps)
	if !skips(longest, p.stated, p.stated) {
		t.whole = p.stated
	}
	frame := max(p.stated, frameOf(rate))
	even := longest < shortest*5/4 // and so not film
	return even && (order.Strict || t.whole == p.stated) && skips(shortest, frame, frame)
}
