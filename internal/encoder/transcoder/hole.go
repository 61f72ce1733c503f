package transcoder

import (
	"slices"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// A hole of over mostConcealed is not filled. To a feed that conceals it is an end and a return, as if the sender had hung up:
// the segments on its two sides are padded, and only those between are gaps.

// crossHole is called before the runs get the first picture after such a hole. It reports whether they may go on across it.
func (f *feed) crossHole(next mpegts.Unit) (goesOn bool) {
	if f.isCovered || !f.clock.timed {
		return false
	}
	returnsIn := f.segmentOf(next.PTS)
	if returnsIn == f.segmentOf(f.concealed.furthest) {
		return true
	}
	streams := []*mpegts.Stream{f.video}
	for _, st := range f.stalls {
		streams = append(streams, st.stream)
		f.heardAt[st.stream] = f.now.Mono // a sound that comes back just after the picture must not pass for one that has stopped
	}
	for _, s := range streams {
		if f.padUpToHole(s); s != f.video {
			f.soundOf(s).lose()
		}
	}
	if f.join.returnedIn = returnsIn; next.Key {
		return false
	}
	if _, placed := f.anchorOf(returnsIn); !placed || returnsIn < f.cfg.First || returnsIn >= f.cfg.End {
		return false
	}
	f.accompany(next)
	f.takeUp(picturesLane, returnsIn) // the picture is predicted from those before the hole
	running := len(f.runs)
	for l := range lane(len(f.cfg.Tracks)) {
		f.coverSlot(l, returnsIn, next, f.place(next.PTS, f.clock.anchor))
	}
	for _, r := range f.runs[running:] {
		f.prime(r)
	}
	return true
}

// padUpToHole ends the runs of a stream with the segment in which it broke off.
func (f *feed) padUpToHole(s *mpegts.Stream) {
	launchAt := f.launchAt // the runs after the hole are not to wait for those before it
	f.resume(s)
	f.launchAt = launchAt
	for i := 0; i < len(f.runs); i++ { // padding one that copies starts another
		if r := f.runs[i]; r.reads(s) {
			last := f.cfg.Segment.Into(max(r.input.furthest, r.input.to) + rounding)
			r.padThrough(f.cfg.SegmentStart(last) + f.cfg.Slots(1) - 1)
		}
	}
}

// hasStalled reports whether a stream's runs were cut since it fell silent.
func (f *feed) hasStalled(s *mpegts.Stream) bool {
	return slices.ContainsFunc(f.stalls, func(st stall) bool { return st.stream == s })
}

// segmentOf returns the first slot of the segment in which a picture is shown.
func (f *feed) segmentOf(shown timeline.PTS) timeline.Slot {
	return f.cfg.SegmentStart(f.cfg.Segment.Into(f.place(shown, f.clock.anchor) + rounding))
}
