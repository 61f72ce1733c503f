package transcoder

import (
	"slices"

	"lockstep/internal/protocol/anchor"
)

// early is output that was made by an anchor before the source's time reached that anchor's first slot.
//
// Such an anchor is a step forward, which repeats some pictures. They do not belong in its slots if the timestamps jump before those,
// or the voters withdraw it. So the output waits. No viewer does: the slots before it are not yet made.
type early struct {
	anchor  anchor.Anchor
	deliver func()
}

func (r *Run) isEarly() bool { return !r.outlived && r.anchor.From > r.feed.clock.reached }

// leaveTimeBase is called at a jump. The runs that were not early go on to finish their slots, whatever the next time base has reached.
func (f *feed) leaveTimeBase() {
	f.discardEarly(func(anchor.Anchor) bool { return true })
	for _, r := range f.allRuns() {
		r.outlived = !r.isEarly()
	}
	f.clock.reached = 0
}

// emit hands some of a run's output to the uploader, now or when its anchor takes over.
func (r *Run) emit(deliver func()) {
	if r.isEarly() {
		r.feed.early = append(r.feed.early, early{r.anchor, deliver})
		return
	}
	deliver()
}

// release delivers what is no longer early, in the order that it was made.
func (f *feed) release() {
	f.early = slices.DeleteFunc(f.early, func(e early) bool {
		due := e.anchor.From <= f.clock.reached
		if due {
			e.deliver()
		}
		return due
	})
}

// discardEarly forgets all that was made by the anchors still to come which match.
func (f *feed) discardEarly(which func(anchor.Anchor) bool) {
	for _, r := range f.runs {
		if r.isEarly() && !r.over && which(r.anchor) {
			r.abort()
		}
	}
	f.early = slices.DeleteFunc(f.early, func(e early) bool { return which(e.anchor) })
}
