package transcoder

import (
	"slices"

	"lockstep/internal/plan/config"
)

// early is output that was made by an offset before the source's time reached that offset's first slot.
//
// Such an offset may be a step forward, or be meant for a jump back that is still to come. Then the pictures before the jump
// do not belong in its slots. Only the feed can tell, so the output waits. No viewer does: the slots before it are not yet made.
type early struct {
	offset  config.FeedOffset
	deliver func()
}

func (r *Run) isEarly() bool { return r.offset.From > r.channel.clock.reached }

// emit hands some of a run's output to the uploader, now or when its offset takes over.
func (r *Run) emit(deliver func()) {
	if r.isEarly() {
		r.channel.early = append(r.channel.early, early{r.offset, deliver})
		return
	}
	deliver()
}

// release delivers what is no longer early, in the order that it was made.
func (ch *Channel) release() {
	ch.early = slices.DeleteFunc(ch.early, func(e early) bool {
		due := e.offset.From <= ch.clock.reached
		if due {
			e.deliver()
		}
		return due
	})
}

// discardEarly forgets all that was made by the offsets still to come which match.
func (ch *Channel) discardEarly(which func(config.FeedOffset) bool) {
	for _, r := range ch.runs {
		if r.isEarly() && !r.over && which(r.offset) {
			r.abort()
		}
	}
	ch.early = slices.DeleteFunc(ch.early, func(e early) bool { return which(e.offset) })
}
