package manifest

import (
	"lockstep/internal/media/timeline"
)

// A segment that is cut has the parts from one of its ends to the other. The part that holds a splice is listed as two.

// firstPartOf returns the part in which a track's segment n starts, as far as is known. s is nil unless the output splits.
func (p *Parts) firstPartOf(s *splitter, track int, n timeline.Slot) timeline.Slot {
	if !s.startsEarly(track, n) {
		return p.Channel.Slots(n)
	}
	first, _ := CutName{From: s.start(track, n)}.Slots(&p.Channel.Tracks[track].Grid)
	return first
}

// segmentWith returns the segment in which a track's part k ends.
func (p *Parts) segmentWith(s *splitter, track int, k timeline.Slot) timeline.Slot {
	n := p.Channel.SegmentOf(k)
	if p.firstPartOf(s, track, n+1) <= k {
		return n + 1
	}
	return n
}

// TrackSegment is a media sequence number in one track's playlist.
type TrackSegment struct {
	Track  int
	Number timeline.Slot
}

// EarlyStarts returns the first part of those segments at a live window's end that start before their slots. Stored must be its Parts.
func (l Listing) EarlyStarts() map[TrackSegment]timeline.Slot {
	s, starts := l.splitter(), map[TrackSegment]timeline.Slot{}
	for track := range l.Channel.Tracks {
		for n := l.to() - 1; n <= l.to()+1; n++ {
			if s.startsEarly(track, n) {
				starts[TrackSegment{track, n}] = l.Parts.firstPartOf(s, track, n)
			}
		}
	}
	return starts
}

// cutParts is parts for a segment that is cut.
func (t *text) cutParts(s *splitter, breaks *breakTags, track int, n, target int64) {
	p := s.Parts
	own := &p.Channel.Tracks[track]
	from, to := s.start(track, n), s.start(track, n+1)
	first, last := CutName{From: from, To: to}.Slots(&own.Grid)
	if first < p.Rows[0].From || p.isFar(last+1, target) {
		return
	}
	for k := first; k <= last && k < p.to(); k++ {
		name := s.partName(track, n, k)
		if name.To <= to {
			breaks.ranges(p.Channel, p.Rows[k-p.Rows[0].From], k, k+1)
		}
		isUsual := name.Like == n && name.To <= to
		name.From, name.To = max(name.From, from), min(name.To, to)
		if t.raw("#EXT-X-PART:DURATION=").decimal(name.To-name.From, own.Grid.Timescale, 1e6).raw(","); isUsual {
			t.partURI(own, k, "")
		} else {
			t.raw(`URI="`).cutName(own, name).raw(`"`)
		}
		t.raw(",INDEPENDENT=YES\n")
	}
}

// partName returns that of the whole part k, under the map of segment n.
func (s *splitter) partName(track int, n, k timeline.Slot) CutName {
	g := &s.Parts.Channel.Tracks[track].Grid
	like, _ := CutName{From: s.start(track, n)}.Slots(&s.Channel.Tracks[track].Grid)
	return CutName{From: g.Name(k), To: g.Name(k + 1), Like: like, HasLike: true}
}
