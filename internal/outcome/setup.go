package outcome

import "github.com/zeebo/xxh3"

// Setup returns a hash of the init segments that a row names, which also tells what tracks it has. Stores keep it in a
// Bookmark, so its input is a released format. It is 0 for a row of format version 1.
func (r Row) Setup() (hash uint64) {
	for track, choice := range r.Tracks {
		if choice.Marks.Has(Text) { // it has one init segment, gap or not
			hash ^= xxh3.HashSeed(nil, uint64(track))
		} else if !choice.Init.IsZero() {
			hash ^= xxh3.HashSeed(choice.Init[:], uint64(track))
		}
	}
	return hash
}
