package transcoder

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// While the active input is broken at this site, the other one makes its slots. Stores rank such copies last, so one is
// published only where there would have been a gap, as in the slot during which the primary dies or its timestamps jump.
//
// Only slots of which the active input has made no track are filled, since its sound would outrank the other's and go out
// under the other's pictures. Nothing is filled while an input is pinned: the other may be carrying something else.

// deadAfter is how long an input that the voters have just left must have been silent for its open slots to be given up.
const deadAfter = 700 * time.Millisecond

// fill is the slots [from, until) that an input makes although it is not active. It is open while until is config.Forever.
type fill struct {
	by          anchor.Input
	from, until timeline.Slot
	// The same input may still be finishing the fill before.
	lastFrom, lastUntil timeline.Slot
}

func (f fill) gives(input anchor.Input, n timeline.Slot) bool {
	return f.by == input && (f.from <= n && n < f.until || f.lastFrom <= n && n < f.lastUntil)
}

// cutDeadFeeds is called at a switch. The backup must learn of a slot to fill before it empties its delay line.
func (t *Transcoder) cutDeadFeeds() {
	for _, f := range t.feeds {
		hasFailed := t.now.Mono-f.clock.at >= deadAfter || t.follower.Lags(f.which)
		if hasFailed && f.which != t.switches.At(config.Forever) {
			f.cutRuns()
			t.openFill(f)
		}
	}
}

// fillBeforeResuming sees to a loss that comes in one burst with the next keyframe, so that no tick finds the feed without runs.
func (t *Transcoder) fillBeforeResuming(f *feed) {
	if f == t.timeTeller() && !f.isEncoding() && len(f.kept.events) == 0 {
		t.openFill(f)
	}
}

// openFill has the other input go on from where a feed has broken off, if it has.
func (t *Transcoder) openFill(broken *feed) {
	t.noteReadiness()
	mayFill := t.cfg.Feed.HasBackup() && t.cfg.Feed.Use == "" && t.fill.until != config.Forever
	if !mayFill || broken.isEncoding() {
		return
	}
	other := t.feeds[broken.which.Other()]
	if broken.launchAt == 0 && other.backfilledTo() == 0 {
		return // one that awaits its first keyframe is not broken
	}
	from := max(broken.brokenFrom(), other.madeTo, other.backfilledTo())
	if !broken.isActiveIn(from) {
		return
	}
	last := t.fill
	if t.fill = (fill{by: broken.which.Other(), from: from, until: config.Forever}); last.by == t.fill.by {
		t.fill.lastFrom, t.fill.lastUntil = last.from, last.until
		if last.lastUntil >= last.from {
			t.fill.lastFrom = min(last.lastFrom, last.from)
		}
	}
	t.feeds[t.fill.by].refill(max(from, t.fill.lastUntil))
}

func (f *feed) oldestToFill() timeline.Slot { return f.current() - f.cfg.Slots(2) }

// brokenFrom returns the first slot to fill for a feed whose runs have been cut.
func (f *feed) brokenFrom() timeline.Slot {
	from := max(f.madeTo, f.oldestToFill())
	for _, r := range f.allRuns() {
		for _, c := range r.cutters {
			if len(c.pending) > 0 {
				from = max(from, c.pending[len(c.pending)-1]+1)
			}
		}
	}
	return from
}

// closeFill ends an open one at the first slot that the active input can make again, or that is no longer that input's.
func (t *Transcoder) closeFill() {
	if t.fill.until != config.Forever {
		return
	}
	if !t.cfg.Feed.HasBackup() {
		t.fill = fill{}
		return
	}
	filler, broken := t.feeds[t.fill.by], t.feeds[t.fill.by.Other()]
	if t.cfg.Feed.Use != "" || t.Active() == filler.which {
		t.fill.until = filler.current() + 1
	}
	for _, r := range broken.runs {
		if r.lane == picturesLane && !r.ending {
			t.fill.until = min(t.fill.until, r.firstUnmade())
		}
	}
	if t.fill.until != config.Forever {
		filler.trimRuns()
	}
}
