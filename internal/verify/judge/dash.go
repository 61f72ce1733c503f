package judge

import (
	"maps"
	"slices"
)

// judgeDASH checks the MPD against HLS. It must list every slot of its window, as media or as a
// marked gap just as HLS does, and hold every slot that is due.
func (t *track) judgeDASH() {
	slots, shown := slices.Sorted(maps.Keys(t.entries)), t.shownLive()
	for _, p := range t.playlists {
		if !p.DASH {
			continue
		}
		for _, e := range p.Entries {
			if !t.absent(e.Slot) {
				t.compare(e)
			}
		}
		for _, a := range answered(p.Answers) {
			t.judgeMPD(a, slots, shown)
		}
	}
}

// compare checks what an MPD says of a slot against what HLS says.
func (t *track) compare(dash Entry) {
	switch hls, known := t.entries[dash.Slot]; {
	case dash.leftOut() && known && !hls.Gap:
		t.blame(Different, dash.Slot, "media in HLS, but left out of DASH")
	case dash.leftOut():
		t.blame(Different, dash.Slot, "left out of DASH, with no gap marked")
	case hls.IsCut(): // it has the map of the slot before, and only its body tells of a gap
	case known && hls.Gap && !dash.Gap:
		t.blame(Different, dash.Slot, "a gap in HLS, but media in DASH")
	case known && !hls.Gap && dash.Gap:
		t.blame(Different, dash.Slot, "media in HLS, but a gap in DASH")
	case known && hls.Init != dash.Init && !dash.InBreak && dash.Slot%t.channel.Slots(1) == 0: // HLS names it once for all of a segment's parts
		t.blame(Different, dash.Slot, "decoded under %s in HLS, but %s in DASH", hls.Init, dash.Init)
	}
}

// judgeMPD checks both ends of one MPD. slots are those that HLS listed, and shown those of live manifests, in order.
func (t *track) judgeMPD(a Answer, slots, shown []int64) {
	next := t.grid.SlotAt(a.Edition + Time(rounding))
	if next < t.channel.End && t.due(next, int(a.Origin)) < a.Sent {
		t.blame(Late, next, "%s gave an MPD from before its end at %.3f s", t.origin(a.Origin), t.since(a.Sent))
	}
	oldest, _ := slices.BinarySearch(slots, t.mustStartBy(shown, next-t.window(), next-1))
	for _, slot := range slots[oldest:] {
		switch {
		case a.First <= slot && slot <= a.Last:
		case slot < next:
			t.compare(Entry{Slot: slot, Gap: true})
		case t.due(slot, int(a.Origin)) < a.Sent:
			t.blame(Late, slot, "not in the MPD of %s at %.3f s", t.origin(a.Origin), t.since(a.Sent))
		default:
			return
		}
	}
}
