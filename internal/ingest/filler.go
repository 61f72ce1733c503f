package ingest

import (
	"math"
	"slices"

	"lockstep/internal/outcome"
)

// A styp box with the brand slat marks its segment as filler. A fragment with no styp is part of the segment that starts
// last before it, as far as that segment reaches, which depends on what is known of the encoder:
//
//	it has given programme a styp since its init segment      with no limit
//	it had before, and the init segment is the same           twice the longest segment of that programme
//	neither                                                   one of the channel's segments
//
// The second may be another encoder, which gives only filler a styp. It shows that by programme where a styp was due.
// Any init segment may be another's, so the segments before it then reach no further than is usual.
// A named run's own init segment, sent again, changes none of this.
// Nor does filler reach across frames that were missed in a restart, if a styp was due by then.
//
// A request goes by its own styp boxes. Before its first, it goes by those of its run's other requests,
// since each chunk of a segment may be a request. One that may have overtaken a styp waits for it first. Places are where frames are decoded, or for subtitles ticks.

const (
	// maxSegments is how many of an encoder's segments a track remembers.
	maxSegments = 32
	// longestSegment is the most that is expected of them, in the channel's segments.
	longestSegment = 8
)

// typedSegment is one that began with a styp.
type typedSegment struct {
	filler bool
	from   int64
	to     int64 // a fragment that starts here or later is not its own
	length int64 // of one of the channel's segments that starts at from
	came   int64 // where its unbroken frames end
	waited bool  // in vain, for the frames that follow those
	stale  bool  // it is from before a restart, and not known to have been the last
	paused bool  // it is filler from before a restart, and no later frames have come since
}

// lasting returns a `to` for so long a segment. It is a little early, since segments differ by a frame or so.
func (s *typedSegment) lasting(length int64) int64 {
	return s.from + max(s.length, length-max(s.length/16, 1))
}

// interrupt makes a segment reach no further than is usual, or than it has come.
func (s *typedSegment) interrupt(usual int64) {
	s.to = min(s.to, max(s.came, s.lasting(usual)))
}

// resume hears the first new frames after a restart. If some are missing, a styp may have gone with them.
func (s *typedSegment) resume(at, usual int64) {
	if s.paused = false; at > s.came && at >= s.lasting(usual) {
		s.interrupt(usual)
		s.stale = true
	}
}

// typing is what the styp boxes of a run have said.
type typing struct {
	sure     bool            // since its init segment, it has given programme one
	all      bool            // since then it has sent one, and is taken to give every segment one
	longest  int64           // of the segments of programme while it was sure; 0 once it is another encoder
	segments []*typedSegment // in the order that they came
	news     bool            // an init segment has come since the last fragment
	blind    blindSpot
}

// blindSpot is where frames were first taken for programme with no styp to show it.
type blindSpot struct {
	noted bool
	after *typedSegment // the last that was known; it may be nil
	from  int64
}

func (b blindSpot) follows(s *typedSegment) bool { return b.noted && b.after == s }

// marks is what a request's styp boxes have said.
type marks struct {
	typed   bool          // it has had one
	filler  bool          // the last had the brand
	segment *typedSegment // nil until a frame has followed that
}

// hearInit notes an init segment, and whether it is the same as the last.
func (t *typing) hearInit(same bool) {
	t.sure, t.all, t.news = false, false, true
	if !same {
		t.longest = 0
	}
	for _, s := range t.segments {
		s.interrupt(t.longest)
	}
}

// segment notes a styp box.
func (u *Upload) segment(isFiller bool) {
	u.began, u.marks = 0, marks{typed: true, filler: isFiller}
	if t := &u.run.typing; !u.Passed {
		t.sure = t.sure || !isFiller
		t.all = t.sure || t.longest > 0
	}
}

// isFiller reports whether the fragment [at, end) is part of a filler segment. One of the channel's segments
// that began with it would have that length. It must be asked of each fragment in turn.
func (u *Upload) isFiller(at, end, length int64) bool {
	if u.Passed {
		return false // its boxes are a store's, and say nothing of the encoder
	}
	m, t := &u.marks, &u.run.typing
	u.retyped, t.news = u.retyped || t.news, false
	if m.typed && m.segment == nil {
		m.segment, u.retyped = t.begin(at, max(length, 1), m.filler), true
	}
	s, branded := m.segment, m.filler
	if s == nil {
		u.awaitStyp(at)
		if s = t.lastBefore(at); s == nil {
			return false
		}
		if s.paused && end > s.came {
			s.resume(at, t.longest)
		}
		// The start of a filler segment, sent again without the brand, is programme in its place.
		s.filler = s.filler && s.from != at
		branded = s.filler
	}
	if at < s.to && at-s.came < s.length/2 {
		s.came = max(s.came, end)
	}
	if branded && at < s.to {
		return true
	}
	t.hearProgramme(s, at, end)
	return false
}

// awaitStyp gives frames that are missing before a place half a segment to come, if a styp was due among them.
// It unlocks the track meanwhile. They may be lost, so the rest of their segment does not wait again.
func (u *Upload) awaitStyp(at int64) {
	t, until := &u.run.typing, u.Host.Now().Mono+u.Channel.SegmentDuration()/2
	for u.mayResume() && t.all {
		s := t.lastBefore(at)
		known := s != nil && !s.stale
		switch {
		case known && (s.waited || at <= max(s.came, s.from+s.length)):
			return
		case !known && (u.Run == "" || t.blind.follows(s) || !u.opensSlot()):
			return // only a name shows that this is the encoder which gave every segment a styp before the restart
		case u.Host.Now().Mono >= until:
			if known {
				s.waited = true
			}
			return
		}
		u.Track.mu.Unlock()
		u.Host.Sleep(RecheckEvery)
		u.Track.mu.Lock()
	}
}

// opensSlot reports whether the current fragment has a slot's first frame.
func (u *Upload) opensSlot() bool {
	return u.opensText || slices.ContainsFunc(u.chunks, func(c chunk) bool { return c.opens })
}

// stypFlaws follows isFiller. It returns the flaw of a fragment that counts as programme only because no styp said
// otherwise, though one was due or filler came last. That holds until the next styp, or for the longest segment.
func (u *Upload) stypFlaws(at, length int64) outcome.Flaws {
	if !u.mayResume() || u.filler || u.marks.segment != nil && !u.marks.filler {
		return 0
	}
	t := &u.run.typing
	s := t.lastBefore(at)
	missed := t.all && (s == nil || s.stale || s.waited && at > s.came)
	if afterFiller := s != nil && s.filler; !missed && !afterFiller || !u.opensSlot() {
		return 0
	}
	if !t.blind.follows(s) {
		t.blind = blindSpot{noted: true, after: s, from: at}
	}
	if at >= t.blind.from+longestSegment*length {
		return 0
	}
	return outcome.MissingStyp
}

// begin notes a segment, in place of any that started there.
func (t *typing) begin(at, length int64, filler bool) *typedSegment {
	s := &typedSegment{filler: filler, from: at, to: math.MaxInt64, length: length, came: at}
	if !t.sure {
		s.to = s.lasting(2 * t.longest)
	}
	t.add(s)
	return s
}

func (t *typing) add(s *typedSegment) {
	t.segments = slices.DeleteFunc(t.segments, func(old *typedSegment) bool { return old.from == s.from })
	t.segments = append(t.segments[max(0, len(t.segments)+1-maxSegments):], s)
}

// lastBefore returns the segment that starts last at or before a place, or nil.
func (t *typing) lastBefore(at int64) (last *typedSegment) {
	for _, s := range t.segments {
		if s.from <= at && (last == nil || s.from > last.from) {
			last = s
		}
	}
	return last
}

// hearProgramme learns from a fragment of programme whose last styp began s.
func (t *typing) hearProgramme(s *typedSegment, at, end int64) {
	switch most := longestSegment * s.length; {
	case s.stale:
	case t.sure:
		t.longest = max(t.longest, s.length, min(s.came-s.from, most))
	case t.longest > 0:
		// An encoder that reconnects may go on within a later segment, so only frames just after a segment's start tell.
		due := func(by int64) int64 { return (by - s.from - s.length/4) / t.longest }
		if due(end) > due(at) || at-s.from >= most {
			t.all, t.longest = false, 0
		}
	}
}
