package judge

import (
	"maps"
	"slices"
)

// judgeBlack checks that black input was published only if no healthy site had the programme in time.
func (t *track) judgeBlack() {
	for _, slot := range slices.Sorted(maps.Keys(t.reads)) {
		if !slices.ContainsFunc(t.reads[slot], func(r Read) bool { return r.Shape.Black }) {
			continue
		}
		disturbed, blackened := make([]bool, len(t.record.Cluster.Sites)), false
		for _, loss := range t.source.losses() {
			if (loss.Track == "" || loss.Track == t.name) && t.grid.hit(slot, loss.From, loss.To) {
				disturbed[loss.Site], blackened = true, blackened || loss.Black
			}
		}
		if !blackened {
			continue // once in a billion frames, the programme's own token looks like that
		}
		t.report.Seen.Black++
		start, listed := t.source.wall(t.grid.Bounds(slot).Start), t.firstListed(slot)
		for site, name := range t.record.Cluster.Sites {
			h := t.health
			if !disturbed[site] && h.madeCopy(site, start, listed) && h.voting[site].longest(start-recovery, listed) == listed-start+recovery {
				t.blame(Black, slot, "it has black pictures, though %s had the programme and was healthy", name)
			}
		}
	}
}
