package ingest

import "slices"

// A styp box with the brand slat marks its segment as filler. That lasts until the next styp. From an encoder that is
// not known to give other segments one too, it ends with the last fragment that starts within one of the channel's segments.
//
// A request goes by its own styp boxes. Before its first, it goes by those of the track's other requests,
// since each chunk of a segment may be a request.

const (
	maxFillerSpans = 8
	// longestSegment is how many of the channel's segments with no styp show that another encoder has taken over.
	longestSegment = 8
)

// fillerSpan is the frames of a filler segment, by where they are decoded. For subtitles it is ticks.
type fillerSpan struct {
	from, to int64
	open     bool // no styp has followed it
}

func (s fillerSpan) has(decoded int64, typesAll bool) bool {
	return s.from <= decoded && (decoded < s.to || s.open && typesAll)
}

// marks is what a request's styp boxes have said.
type marks struct {
	typed  bool // it has had one
	fresh  bool // no frame has followed the last
	filler bool // the last had the brand
	span   fillerSpan
}

// segment notes a styp box.
func (u *Upload) segment(isFiller bool) {
	u.began, u.marks = 0, marks{typed: true, fresh: true, filler: isFiller}
	// An encoder may send its init segment before each segment, or when it reconnects within one.
	u.Track.typesAll = u.Track.typesAll || u.Track.typedAll || !isFiller
}

// isFiller reports whether the fragment that starts at `at` is part of a filler segment. One of the channel's segments
// that began with it would end at segmentEnd. It must be asked of each fragment in turn.
func (u *Upload) isFiller(at, segmentEnd int64) bool {
	m, t := &u.marks, u.Track
	length := max(segmentEnd-at, 1)
	sinceTyped := (at - t.typedAt + length/2) / length // in the channel's segments
	t.typedAll = t.typedAll && (m.fresh || sinceTyped < longestSegment)
	if !m.typed {
		// The start of a filler segment, sent again without the brand, is programme in its place.
		t.fillers = slices.DeleteFunc(t.fillers, func(s fillerSpan) bool { return s.from == at })
		return slices.ContainsFunc(t.fillers, func(s fillerSpan) bool { return s.has(at, t.typesAll) })
	}
	if m.fresh {
		m.fresh, t.typedAt = false, at
		t.endFiller(at)
		if t.typesAll && sinceTyped <= longestSegment {
			// It is as long as the one before, even if the encoder reconnects within it. Segments may differ by a frame.
			segmentEnd = max(segmentEnd, at+sinceTyped*(length-1))
		}
		if m.filler {
			m.span = fillerSpan{at, segmentEnd, true}
			t.fillers = append(t.fillers[max(0, len(t.fillers)+1-maxFillerSpans):], m.span)
		}
	}
	return m.filler && (t.typesAll || at < m.span.to)
}

// endFiller notes that a segment starts with that frame.
func (t *Track) endFiller(decoded int64) {
	for i := range t.fillers {
		s := &t.fillers[i]
		if s.has(decoded, t.typesAll) {
			s.to = decoded
		}
		s.open = s.open && decoded < s.from
	}
}
