package mpegts

import "lockstep/internal/media/timeline"

const (
	nullPID = 0x1fff
	// clockRate and clockWrap are those of the programme's clock references.
	clockRate, clockWrap = 300 * timeline.PTSRate, 300 * int64(timeline.PTSWrap)
	// longestInterval is twice what the standard allows between two references.
	longestInterval = clockRate / 5
	// steadyAfter is how long at one rate shows that a stream keeps it.
	steadyAfter = 10 * clockRate
	// hiddenLoss is the fewest packets that can go missing with no counter showing it.
	hiddenLoss = 16
)

// tally counts a stream's packets between its clock references. One that is stuffed to a constant rate, as most
// broadcast feeds are, then shows every loss. Neither the packets' counters nor an HEVC decoder do.
type tally struct {
	clock   int64 // the last reference
	packets int64 // since then
	perTick float64
	kept    int64 // for how long the stream has had that rate
	stuffed bool  // and null packets

	// A shortfall with no counter skipping may be a filter's work upstream, which every site would take for a loss.
	// So the rate must then be kept for twice as long as it was, before it is trusted again.
	doubt   int64
	skipped bool // a counter has, since the last reference
	// lowered is the rate of the last interval, if that had such a shortfall. The next shows whether the sender keeps to it.
	lowered float64
}

// steady reports whether the next reference will say if the packets since the last are all there.
func (t *tally) steady() bool {
	return t.stuffed && t.kept >= max(steadyAfter, t.doubt) && float64(t.packets) < t.perTick*longestInterval
}

// count takes each packet of the stream, and reports whether it shows that some since the last reference were lost.
func (t *tally) count(p []byte, clockPID uint16) (checked, lost bool) {
	id := pidAt(p[1:])
	t.packets, t.stuffed = t.packets+1, t.stuffed || id == nullPID
	if id != clockPID || p[1]&0x80 != 0 || p[3]&0x20 == 0 || p[4] < 7 || p[5]&0x10 == 0 {
		if lost = t.lowered > 0 && !t.steady(); lost { // the reference that would tell has not come
			*t = tally{doubt: t.doubt}
		}
		return false, lost
	}
	base := int64(p[6])<<25 | int64(p[7])<<17 | int64(p[8])<<9 | int64(p[9])<<1 | int64(p[10]>>7)
	clock := 300*base + int64(p[10]&1)<<8 + int64(p[11])
	ticks := float64(max((clock-t.clock+clockWrap)%clockWrap, 1))
	missing := t.perTick*ticks - float64(t.packets)
	lost = t.steady() && missing > hiddenLoss-1 && p[5]&0x80 == 0 // or else the sender has said that its clock jumps
	switch {
	case t.lowered > 0:
		lost = t.skipped || float64(t.packets) > t.lowered*ticks+1
		t.lowered, missing = 0, hiddenLoss // either way, the rate is to be learned anew
	case lost && !t.skipped:
		t.lowered, t.clock, t.packets = float64(t.packets)/ticks, clock, 0
		return false, false
	}
	if t.skipped {
		t.doubt = 0
	} else if lost {
		t.doubt = 2 * t.kept
	}
	if t.kept += int64(ticks); missing < -1 || missing > 1 {
		t.kept, t.stuffed = 0, false
	}
	t.clock, t.perTick, t.packets, t.skipped = clock, float64(t.packets)/ticks, 0, false
	return true, lost
}
