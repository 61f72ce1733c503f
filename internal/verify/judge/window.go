package judge

import "slices"

// leastSegments is the fewest that a live window may have, but for a channel's or a track's first.
const leastSegments = 3

// shownLive returns the slots that any live manifest listed, in HLS or DASH, in order.
func (t *track) shownLive() []int64 {
	windows := map[[2]int64]bool{}
	for _, p := range t.playlists {
		for _, a := range answered(p.Answers) {
			windows[[2]int64{a.First, a.Last}] = true
		}
	}
	var slots []int64
	for window := range windows {
		for slot := window[0]; slot <= window[1]; slot++ {
			slots = append(slots, slot)
		}
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}

// playlistWindow is window for HLS.
func (t *track) playlistWindow() int64 {
	if t.channel.Split {
		return t.window() - SplitLookBack
	}
	return t.window()
}

// mustStartBy returns the slot at or before which a live window must start, if a whole one would start at oldest.
// After a long pause a window may start short, but it may never leave out what any live manifest lists.
func (t *track) mustStartBy(shown []int64, oldest, last int64) int64 {
	by := max(oldest, last+1-t.channel.Slots(leastSegments))
	if i, _ := slices.BinarySearch(shown, oldest); i < len(shown) {
		return min(by, shown[i])
	}
	return by
}
