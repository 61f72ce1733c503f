package judge

import "math/big"

// A channel that has parts is judged twice: as a channel of segments, which is what ordinary players
// get, and as one whose slots are the parts. Every promise is checked on the parts. A segment is never
// saved as one thing, and may be whole though no site got all of it, so there those two checks give way
// to this: it must be exactly its parts.

// InParts returns the channel whose slots are this one's parts.
func (ch Channel) InParts() *Channel {
	scale := func(n int64) int64 {
		if n == Endless {
			return Endless
		}
		return n * ch.Parts
	}
	segment, _ := new(big.Rat).SetString(ch.Segment)
	ch.Segment, ch.Cut = quo(segment, whole(ch.Parts)).RatString(), true
	ch.First, ch.End = scale(ch.First), scale(ch.End)
	tracks := make([]Track, len(ch.Tracks))
	for i, t := range ch.Tracks {
		t.First, t.End = scale(t.First), scale(t.End)
		tracks[i] = t
	}
	ch.Tracks = tracks
	return &ch
}

// Joined reports whether the channel's slots are segments that are made of parts.
func (ch *Channel) Joined() bool { return ch.Parts > 0 && !ch.Cut }

// Slots returns how many slots so many segments are.
func (ch *Channel) Slots(segments int64) int64 {
	if ch.Cut {
		return segments * ch.Parts
	}
	return segments
}

// judgeBothWays judges a channel's playlists of segments, and any of parts.
func (tr *trial) judgeBothWays(ch *Channel, playlists []*Playlist, source *Source) {
	byCut := map[bool][]*Playlist{}
	for _, p := range playlists {
		byCut[p.Parts] = append(byCut[p.Parts], p)
	}
	segments := tr.judgeChannel(ch, byCut[false], source)
	if ch.Joined() {
		for i, parts := range tr.judgeChannel(ch.InParts(), byCut[true], source) {
			segments[i].judgeJoints(parts)
		}
	}
}

// judgeJoints checks that a segment is a gap just if one of its parts is, and has its first part's init segment.
func (t *track) judgeJoints(parts *track) {
	blamed := len(t.blamed)
	for slot, segment := range t.entries {
		first, media := slot*t.channel.Parts, int64(0)
		for n := first; n < first+t.channel.Parts; n++ {
			switch part, listed := parts.entries[n]; {
			case !listed:
			case part.Gap && !segment.Gap:
				t.blame(Invented, slot, "listed as media, though its part %d is a gap", n-first)
			case !segment.Gap && part.Init != segment.Init:
				t.blame(Different, slot, "decoded under %s, but its part %d under %s", segment.Init, n-first, part.Init)
			case !part.Gap:
				media++
			}
		}
		if segment.Gap && media == t.channel.Parts {
			t.blame(AvoidableGap, slot, "listed as a gap, though all its parts are media")
		}
	}
	t.report.BadSlots += len(t.blamed) - blamed
}

// ListsParts reports whether its live playlists have parts. Those of a delayed output do not.
func (ch *Channel) ListsParts() bool { return ch.Parts > 0 && ch.Delay == 0 }
