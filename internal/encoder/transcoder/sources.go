package transcoder

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// When the plan gives an input another address, programme or stream of pictures, both are read for a while. The old feed goes on until the
// new one has an anchor and a keyframe, and the two then meet at the start of a segment:
//
//	old feed   ... slot 7 | slot 8 |
//	new feed      ^plan  ^keyframe | slot 9 | slot 10 ...

// handOverWithin is how long a feed that the plan no longer names goes on, if the one in its place brings nothing to air.
const handOverWithin = 10 * time.Second

// followSources gives each input a feed that reads what the plan names.
func (t *Transcoder) followSources() {
	before, onAir := t.feeds, t.Active()
	t.takeSwitches()
	t.feeds = nil
	for i, source := range t.cfg.Feed.Sources(t.site) {
		if i < len(before) && before[i].reads(source) && !before[i].showsOtherPictures() {
			t.feeds = append(t.feeds, before[i])
		} else {
			t.feeds = append(t.feeds, newFeed(&t.common, anchor.Input(i), t.log))
			if t.unaired.recorders = append(t.unaired.recorders, t.feeds[i].recorder); before == nil {
				t.feeds[i].recorder.recall(t.tape.Waiting(t.cfg.Name), anchor.Input(i))
			}
			if was := slices.IndexFunc(before, func(f *feed) bool { return f.reads(source) }); was >= 0 {
				t.feeds[i].cues = slices.Clone(before[was].cues) // they are of the same programme
			}
		}
		t.feeds[i].source = source
	}
	for i, old := range before {
		// The primary takes the place of a backup that is removed.
		next := t.feeds[min(i, len(t.feeds)-1)]
		if next != old {
			t.replace(old, next, onAir)
		}
	}
}

// reads reports whether a source is what the feed already takes.
func (f *feed) reads(source config.FeedSource) bool {
	chosen := f.demuxer.Programmes().Chosen
	return source.Address == f.source.Address && (source.Program == 0 || chosen == 0 || source.Program == chosen)
}

// showsOtherPictures reports whether the feed is encoding another stream than the plan names.
func (f *feed) showsOtherPictures() bool {
	pid := f.cfg.PicturesPID()
	return f.isEncoding() && f.video != nil && pid != 0 && pid != f.video.PID
}

func (t *Transcoder) replace(old, next *feed, onAir anchor.Input) {
	if old.replaces != nil {
		old.replaces.yielded = !old.replaces.isObserved()
		old = old.replaces // the plan has changed again, and that one is still on air
	}
	was, is := old.source.Address, next.source.Address
	needsItsPort := was.Excludes(is) || was != is && was.Socket() == is.Socket()
	if !slices.Contains(t.replaced, old) {
		t.replaced = append(t.replaced, old)
	}
	isOnAir := old.which == onAir || old.replacedBy != nil
	old.replacedBy, old.replacedAt, old.isCovered = next, t.now.Mono, false
	next.forerunner, old.forerunner = cmp.Or(old.forerunner, old), nil
	if needsItsPort || !isOnAir {
		old.cutRuns()
		old.source = config.FeedSource{}
	}
	if old.isEncoding() {
		next.replaces, next.from = old, config.Forever
	}
}

// handOver fixes the slot at which each new feed takes over, as soon as that is known.
func (t *Transcoder) handOver() {
	for _, next := range t.feeds {
		old := next.replaces
		if old == nil {
			continue
		}
		from, ready := next.firstWholeSlot()
		if !ready && old.isEncoding() && t.now.Mono-old.replacedAt < handOverWithin {
			continue
		}
		for _, r := range old.runs {
			from = max(from, r.firstUnbegun())
		}
		from = t.cfg.Slots(t.cfg.SegmentFrom(from))
		old.until, next.from, next.replaces = from, from, nil
		old.trimRuns()
	}
}

// firstWholeSlot returns the first that the feed could make of what it has kept.
func (f *feed) firstWholeSlot() (n timeline.Slot, known bool) {
	for _, e := range f.kept.events {
		if e.unit.Key && e.unit.Stream == f.video && f.clock.timed {
			at := f.place(e.unit.PTS, f.clock.anchor)
			return max(f.cfg.Segment.Into(at+soundAhead)+1, f.anchors[0].From), true
		}
	}
	return 0, false
}

// firstUnbegun returns the slot after the last of which a run that is under way owes anything, or 0.
func (r *Run) firstUnbegun() (n timeline.Slot) {
	for _, c := range r.cutters {
		if c.unowed > r.from {
			n = max(n, c.unowed)
		}
	}
	return n
}

// isObserved reports whether the store is told of this feed's pictures. Of two for one input, the old one speaks until the new one can.
func (f *feed) isObserved() bool {
	return f.replay == nil && f.replacedBy == nil || f.replacedBy != nil && !f.yielded && f.replacedBy.replaces == f && !f.replacedBy.clock.begun
}
