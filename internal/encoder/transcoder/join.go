package transcoder

import (
	"slices"
	"time"

	"lockstep/internal/encoder/tape"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
)

// A feed that conceals fills the segment in which its sender leaves. But the sender may be back before that ends, so the runs are
// first held, with their input open. They take up its first keyframe by the new anchor, and to ffmpeg the absence is a hole like any other:
//
//	frames               0 1 2 3 | 3 3 3 | 4 5 6
//	pictures of          old push | held | new push
//
// The voters are told where the old pictures end, and put the new ones no sooner. All the segment's parts are filled,
// since one that is missing makes the whole a gap. See journal/joining-time-bases.md.

// join is where the feed's pictures last broke off, until runs go on from there.
type join struct {
	anchor.Join
	from, last timeline.Slot // the slots that are to be filled, which end with the last picture's segment
	held       []*Run
	series     uint64        // that placed it
	returnedIn timeline.Slot // the start of the last segment that a sender's first keyframe has begun with no new anchor, or 0
	leftIn     timeline.Slot // the one that the last sender has left short since the other input stood ready, or 0
}

func (r *Run) isHeld() bool { return slices.Contains(r.feed.join.held, r) }

// anchorIn returns the one that the run's copy of slot n names.
func (r *Run) anchorIn(n timeline.Slot) anchor.Anchor {
	for _, a := range r.input.anchorsBefore {
		if n < a.Until {
			return a
		}
	}
	return r.anchor
}

// allRuns returns those that are held too.
func (f *feed) allRuns() []*Run {
	if len(f.join.held) == 0 {
		return f.runs
	}
	return slices.Concat(f.runs, f.join.held)
}

// stateJoin tells the voters.
func (f *feed) stateJoin(free time.Duration, next timeline.PTS) {
	f.join.After = f.recorder.placedBy
	if f.join.Free, f.join.Next = free, next&(timeline.PTSWrap-1); f.isObserved() {
		f.follower.SetJoin(f.which, f.join.Join)
	}
}

// endPush is called when the sender has gone.
func (f *feed) endPush() {
	if len(f.unread) > 0 {
		f.unread[len(f.unread)-1].endsPush = true
	}
	for _, st := range slices.Clone(f.stalls) {
		f.resume(st.stream)
	}
	for _, s := range f.seams.sounds {
		s.ledAt = 0 // no jump of the next push's pictures goes with it
	}
	if f.join.leftIn = 0; f.isCovered && f.conceals() && f.isEncoding() {
		f.join.leftIn = f.firstUnread()
	}
	f.holdEnd()
	f.breakOff()
	if f.isObserved() && f.conceals() {
		f.follower.End(f.which)
	}
}

// holdEnd is called when no more of the sender's pictures will come. It holds the runs of the last one's segment, and pads the others.
func (f *feed) holdEnd() {
	if !f.conceals() || f.isCovered || !f.isEncoding() {
		return
	}
	j, last := &f.join, f.place(f.concealed.furthest, f.clock.anchor)
	f.padHeld()
	n, free := f.cfg.Segment.Into(last+rounding), last+frameOf(f.grid().Rate)
	j.from, j.last, j.series = f.cfg.Segment.Into(free+rounding), f.cfg.SegmentStart(n)+f.cfg.Slots(1)-1, f.clock.anchor.Series
	f.concealed.lackedIn = j.last
	for _, r := range f.runs {
		if !r.ending && r.input.begun && r.from <= j.last && n < r.until {
			r.endBefore(j.last + 1)
			j.held = append(j.held, r)
			j.from = max(j.from, r.firstUnmade()) // all of a slot's tracks must name one anchor
		}
	}
	f.runs = slices.DeleteFunc(f.runs, (*Run).isHeld)
	f.padRuns(0, j.last)
	if f.replay == nil { // a replay's runs go on with any push before their first slot, or they would fill that under an earlier anchor
		free = max(free, f.cfg.Segment.Times(min(j.from, j.last+1)))
	}
	f.stateJoin(free, j.Next)
	if j.from > j.last {
		f.padHeld()
	}
}

// padRuns ends those from the i-th on with slot n.
func (f *feed) padRuns(i int, n timeline.Slot) {
	for ; i < len(f.runs); i++ { // padding one that copies starts another, which encodes that slot
		if r := f.runs[i]; !r.ending {
			r.padThrough(n)
		}
	}
}

// padHeld fills the rest of the segment that is held, if one is.
func (f *feed) padHeld() {
	j, running := &f.join, len(f.runs)
	if len(j.held) > 0 {
		f.runs, j.held = append(f.runs, j.held...), nil
		f.padRuns(running, j.last)
		f.stateJoin(f.cfg.Segment.Times(j.last+1), j.Next)
	}
}

// tendHeld pads the segment once nothing more can come for it: its time is up, or the pictures that came in time get no anchor.
func (f *feed) tendHeld() {
	for _, r := range f.join.held {
		for _, c := range r.cutters {
			c.owe(f.current())
		}
	}
	awaitsAnchor := !f.clock.timed && len(f.kept.events) > 0 && f.kept.age(f.now.Mono) < keepFor/2
	if len(f.join.held) > 0 && !awaitsAnchor && (!f.clock.timed || f.current() > f.join.last) {
		f.notePadding()
		f.padHeld()
	}
}

// partTimeBases is called with the first picture of a new one, before the runs are cut.
func (f *feed) partTimeBases(first mpegts.Unit) {
	c := &f.clock
	step := mpegts.Between(c.lastDTS, first.DTS)
	f.join.Replaced = nil
	c.slipped = 0 < step && step <= leap && (f.conceals() || !f.isCovered && f.isEncoding())
	if f.holdEnd(); c.slipped || f.cfg.CopiesPictures() {
		f.padHeld() // the new pictures start with no keyframe, or with one that must start a slot
	}
	if !c.slipped || f.conceals() {
		f.stateJoin(f.join.Free, first.PTS)
		return
	}
	// The slot that the old runs leave short is made anew, so its pictures are still to air.
	short := f.cfg.Segment.Times(min(f.firstUnread(), f.cfg.Segment.Into(c.reading)))
	f.stateJoin(short, c.lastDTS-timeline.PTSOf(c.reading-short))
}

// joinRecalled states the join, if the time base before was an earlier process's. A replay fills the segment in which that ends.
func (f *feed) joinRecalled() {
	rec := f.recorder
	next := rec.open.Shown
	for _, p := range rec.newestFirst {
		switch {
		case p.label.First == tape.None:
		case p.stretch == rec.stretch:
			next = p.label.Shown
		case len(p.stretch.anchors) == 0:
		case p.closedAt == 0 && f.join.Free == 0:
			f.joinAfter(p, next)
			return
		default:
			return
		}
	}
}

// joinAfter states that the segment of a piece's last picture is taken. The join outlasts the piece, which goes once that has aired.
func (f *feed) joinAfter(p *piece, next timeline.PTS) {
	last, _ := p.timeOf(f.cfg, p.label.Last)
	f.stateJoin(f.cfg.Segment.Times(f.cfg.SegmentStart(f.cfg.Segment.Into(last+rounding))+f.cfg.Slots(1)), next)
}

// leaveOverlap keeps in files what a stretch's first anchor puts where the one before has been. Those slots count as made, so nothing else would.
func (rec *recorder) leaveOverlap(s *stretch, a anchor.Anchor) {
	f := rec.feed
	s.overlap = overlap{a, f.join.Free}
	// A feed that has slipped is to air the last pictures of the stretch before too.
	losesSome := f.clock.slipped && !f.conceals() && s.overlap.has(f, f.join.Next)
	for _, p := range rec.pieces {
		if losesSome && p.stretch.next == s && p.label.Last != tape.None && mpegts.Between(f.join.Next, p.label.Last) >= 0 {
			p.label.Left = true
		}
		if p.stretch == s {
			p.leaveIfOverlapped(f)
		}
	}
}

// overlap is a stretch's first anchor, and the time until which the stretch before had the slots.
type overlap struct {
	anchor anchor.Anchor
	until  time.Duration
}

func (o overlap) has(f *feed, shown timeline.PTS) bool {
	return o.until > 0 && f.place(shown, o.anchor)+rounding < o.until
}

func (p *piece) leaveIfOverlapped(f *feed) {
	if p.label.First == tape.None {
		return
	}
	if p.stretch.overlap.has(f, p.label.Shown) {
		p.label.Left = true
	} else {
		p.stretch.overlap = overlap{} // timestamps come round again
	}
}

// bridgeSlip starts the first runs of a time base from the past, if its pictures go on from those of the last.
func (f *feed) bridgeSlip() {
	c := &f.clock
	if !c.slipped {
		return
	}
	c.slipped = false
	n := max(c.anchor.From, f.cfg.First, f.cfg.SegmentStart(f.cfg.Segment.Into(f.place(f.join.Next, c.anchor)+rounding)))
	for l := picturesLane; int(l) < len(f.cfg.Tracks); l++ {
		f.takeUp(l, n)
	}
	f.stateJoin(0, 0)
}

// rejoin takes each keyframe that may start runs. The held ones go on with it if it lies in the rest of their segment.
func (f *feed) rejoin(key mpegts.Unit) {
	j := &f.join
	if j.Free == 0 || !f.clock.timed {
		return
	}
	a, placed := f.anchorOf(j.last)
	at := f.place(key.PTS, a) + rounding
	if placed && f.hasTurn(j.from) && j.Free <= at && f.cfg.Segment.Into(at) <= j.last {
		f.choosePictures()
		f.chooseSounds()
		held := j.held
		j.held = nil
		for _, r := range held {
			f.runs = append(f.runs, r.goOn(key, a))
		}
	}
	f.padHeld()
	if n := f.cfg.Segment.Into(f.place(key.PTS, f.clock.anchor) + rounding); n > j.last && f.clock.anchor.Series == j.series {
		j.returnedIn = f.cfg.SegmentStart(n)
	}
	f.stateJoin(0, 0)
}

// goOn has a held run read on from a keyframe, as an anchor places that. It returns the run that then has the segment.
func (r *Run) goOn(key mpegts.Unit, a anchor.Anchor) *Run {
	f, in, source := r.feed, r.input, r.feed.sourceOf(r.lane)
	in.joinedIn = max(f.join.from, a.From)
	r.anchor.Until = in.joinedIn
	in.anchorsBefore = append(in.anchorsBefore, r.anchor)
	moved := r.anchor.Offset - a.Offset
	if r.anchor, r.key = a, (r.key+moved)&(timeline.PTSWrap-1); r.firstWritten != nil {
		*r.firstWritten += moved
	}
	switch sameCodec := source.Type == r.listed.Type; {
	case r.ending:
	case r.lane != picturesLane && !sameCodec:
		r.padThrough(f.cfg.Segment.Into(r.timeOf(key.PTS) + rounding))
	case r.lane != picturesLane:
		in.stream = source
		for _, u := range f.soundOf(source).recent {
			if r.timeOf(u.PTS) > in.to {
				r.take(u)
			}
		}
	case sameCodec && r.converts(f.form.VideoFormat):
		in.stream, r.resumedAt = source, r.timeOf(key.PTS)
	default:
		// The old ffmpeg fills the absence. One that looks ahead may be given no frame that is then left out.
		until := r.timeOf(key.PTS)
		if r.looksAhead() {
			until -= frameOf(f.grid().Rate)
		}
		if until > in.furthest+rounding {
			r.fillTo(until)
		}
		in.stream = source
		return r.successor(key)
	}
	return r
}
