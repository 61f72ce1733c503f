package transcoder

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/encoder/tape"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// Slots are owed when their input came, and the live runs could not take it: it had no anchor for longer than the delay line lasts, an earlier
// process received it, or ffmpeg fell behind. A replay makes a few of them from the tape, through a feed of its own. A channel
// has one at a time, so a backlog of any length needs the same memory. The live window goes first, and then the oldest slots.
// Stores wait for owed slots as for any that are pending.

const (
	// replayLasts is how much one replay makes.
	replayLasts = 10 * time.Second
	// pieceSteps is in how many its feed gets a piece.
	pieceSteps = 50
)

// replay makes the slots [from, until) of a stretch, in the tracks that lack them.
type replay struct {
	feed        *feed
	stretch     *stretch
	reads       *stretch // whose anchors its feed has: at first any earlier one that has part of the first slot
	from, until timeline.Slot
	wanted      trackSlots
	again       trackSlots // that its runs have put off
	hasBegun    bool       // its input has reached the first slot
	isLast      bool       // no more of the stretch will come
	pieces      []*piece   // that are yet to be read
	last        *piece     // that was
	steps       [][]byte   // of that, which the feed has yet to get
	clock       time.Duration
	movedAt     time.Duration // when it last read a piece
}

// reviewOwed brings a stretch's owed slots up to date. Those of the input that is not active count only where the other has made nothing.
func (t *Transcoder) reviewOwed(rec *recorder, s *stretch, lacking *trackSlots) {
	var possible slots
	for _, a := range s.anchors {
		possible = possible.Union(span.Range(a.From, a.Until))
	}
	if s.spilled && len(s.anchors) > 0 && rec.feed != nil && rec.feed.reading {
		until, isKnown := rec.spilledUntil(s)
		if isKnown && s == rec.stretch {
			rec.closePiece() // it may have the first of those slots
		}
		received := rec.slotsOf(s).Intersect(span.Range(0, until))
		for i := range t.cfg.Tracks {
			s.owed[i] = s.owed[i].Union(received)
		}
		s.spilled, s.liveFrom = !isKnown, until
	}
	if s.owed.union() == nil {
		return
	}
	if next, from := s.placedAfter(); next != nil { // a slot in which they meet is the later one's
		possible = possible.Intersect(span.Range(0, from))
		for i := 0; i < len(s.owed) && t.cfg.Feed.Conceal; i++ {
			next.owed[i] = next.owed[i].Union(s.owed[i].Minus(possible))
		}
	}
	possible = possible.Minus(leaksOf(t.cfg, s.moved))
	if !t.cfg.Feed.HasBackup() || t.cfg.Feed.Use != "" {
		possible = possible.Intersect(t.turnsOf(s.input))
	}
	if rec.feed == nil || rec.feed.replacedBy != nil {
		possible = nil // the plan now takes other pictures
	}
	possible = possible.Intersect(rec.slotsOf(s)).Minus(t.unaired.madeFrom[s.input.Other()].Minus(t.unaired.madeFrom[s.input]))
	for i := range s.owed {
		s.owed[i] = s.owed[i].Intersect(possible).Intersect(lacking[i])
	}
}

// placedAfter returns the next stretch that has had another series of anchors, and its first slot.
func (s *stretch) placedAfter() (next *stretch, from timeline.Slot) {
	for next = s.next; next != nil && len(s.anchors) > 0; next = next.next {
		if known := slices.Concat(next.anchors, next.recalled); len(known) > 0 && known[0].Series != s.anchors[0].Series {
			return next, known[0].From
		}
	}
	return nil, 0
}

// spilledUntil returns the first slot of a stretch that is left to the live runs, and whether that is final.
func (rec *recorder) spilledUntil(s *stretch) (until timeline.Slot, isKnown bool) {
	f := rec.feed
	switch n := f.cfg.Segment.Into(f.clock.reading); {
	case s != rec.stretch:
		return config.Forever, true
	case s.isLeft:
		return f.cfg.SegmentStart(n) + f.cfg.Slots(1), true
	case f.conceals() && f.hasTurn(n): // they start with a keyframe, which may be in mid-slot
		return n + 1, f.isEncoding()
	default:
		return n, true
	}
}

// turnsOf returns the slots in which an input is the active one.
func (t *Transcoder) turnsOf(input anchor.Input) (turns slots) {
	for _, s := range slices.Concat(anchor.Switches{{Input: anchor.Primary}}, t.switches) {
		if rest := span.Range(s.From, config.Forever); s.Input == input {
			turns = turns.Union(rest)
		} else {
			turns = turns.Minus(rest)
		}
	}
	return turns
}

// startReplay starts the next, unless the processors are needed for live slots.
func (t *Transcoder) startReplay() {
	if t.replay != nil || slices.ContainsFunc(t.all(), (*feed).isCatchingUp) {
		return
	}
	// An input fills in for the active one only where that has had its try.
	busy := t.making()
	var untried [anchor.Inputs]slots
	for rec, s := range t.unaired.stretches {
		if untried[s.input] = untried[s.input].Union(s.owed.union()); t.awaitsAnchor(rec, s) {
			untried[s.input] = untried[s.input].Union(rec.slotsOf(s))
		}
	}
	const recent, old, stuck = 0, 1, 2
	for turn := range stuck + 1 {
		for rec, s := range t.unaired.stretches {
			ready := s.owed.union().Minus(busy.union()).Minus(untried[s.input.Other()].Minus(t.turnsOf(s.input)))
			switch {
			case turn == recent && !s.unheard: // otherwise older input may have the cue of a break that is still running
				ready = ready.Minus(s.stuck).Minus(span.Range(0, t.cfg.SegmentStart(t.out.WindowFrom())))
			case turn <= old:
				ready = ready.Minus(s.stuck)
			}
			if len(ready) > 0 && t.replayFrom(rec, s, ready[0], ready[1], untried[s.input.Other()].Has(ready[0])) {
				return
			}
		}
	}
}

// replayFrom starts a replay of the first of some slots, unless part of those is yet to be in a closed piece. isBacked says that the other input could fill in.
func (t *Transcoder) replayFrom(rec *recorder, s *stretch, from, until timeline.Slot, isBacked bool) (started bool) {
	// A replay can begin with no part that only repeats a push's last picture, so the one before ends with a segment.
	until = min(until, t.cfg.Slots(t.cfg.SegmentFrom(from+max(t.cfg.Segment.Into(replayLasts), 1))))
	p := &replay{stretch: s, reads: s, from: from, until: until, clock: t.now.Mono, movedAt: t.now.Mono}
	newest := rec.pieces[len(rec.pieces)-1]
	isGrowing := len(rec.data) > 0 || !s.isLeft && t.now.Mono-rec.feed.receivedAt < silence
	if s == rec.stretch && isGrowing && newest.stretch == s && newest.label.To-t.cfg.Segment.Into(2*pieceReaches)-1 <= p.until {
		return false
	}
	var lead leadIn
	for _, one := range rec.newestFirst {
		isOwn := (one.stretch == s || len(p.pieces) > 0 && p.joins(one, t.cfg)) && one.label.From <= p.until && p.from < one.label.To
		if isOwn && one.label.First != tape.None { // a push's tables are in the stretch before it
			p.reads = one.stretch
		}
		if lead.takes(one) || isOwn {
			p.pieces = slices.Insert(p.pieces, 0, one)
		}
		if isOwn {
			lead.begin(&one.label)
		}
	}
	if t.awaitsMove(p) {
		return false
	}
	for i := range s.owed {
		p.wanted[i] = s.owed[i].Intersect(span.Range(p.from, p.until))
	}
	p.feed, p.isLast = t.newReplayFeed(p, rec.feed.source), s != rec.stretch || s.isLeft
	if isBacked && t.switches.At(from) == s.input {
		p.feed.isCovered, p.feed.backedFrom = true, 1
	}
	rec.feed.say("slots that could not be encoded as they came are made from the input on disk", "slot", from)
	t.replay = p
	return true
}

// joins reports whether a piece of an earlier stretch can have pictures of the replay's first slot, as live runs would have joined them.
func (p *replay) joins(earlier *piece, cfg *config.Channel) bool {
	return cfg.Feed.Conceal && len(earlier.stretch.anchors) > 0 && p.from == p.stretch.anchors[0].From
}

// notePicture takes each timed picture as it comes. Runs start with those of the first stretch, and each later one brings its own anchors.
func (p *replay) notePicture(u mpegts.Unit) {
	f, in := p.feed, p.last
	switch isLeadIn := f.launchAt == math.MaxInt64; {
	case mpegts.Between(in.label.First, u.DTS) < 0 || mpegts.Between(u.DTS, in.label.Last) < 0: // it may be the last of the stretch before
	case isLeadIn && in.stretch == p.reads:
		f.launchAt = 0
	case !isLeadIn && in.stretch != p.reads:
		f.partTimeBases(u)
		f.leaveTimeBase()
		f.cutRuns()
		p.reads, f.anchors, f.stalls, f.past = in.stretch, in.stretch.anchors, nil, kept{}
	}
}

// newReplayFeed returns one whose anchors are fixed, whose turn is the replay's slots, and that tells the voters nothing.
func (t *Transcoder) newReplayFeed(p *replay, source config.FeedSource) *feed {
	c, input := t.common, p.stretch.input
	c.resuming, c.losingSound, c.fill = func(*feed) {}, func(*feed, *mpegts.Stream) {}, fill{}
	c.switches = anchor.Switches{{From: math.MinInt64, Input: input.Other()}, {From: p.from, Input: input}, {From: p.until, Input: input.Other()}}
	answer := &anchor.Answer{Number: t.follower.Decided(), Now: t.cfg.Segment.Times(p.from), Moves: t.follower.Moves()}
	answer.Inputs[input].Selection = t.follower.Recorded(input)
	c.follower = anchor.NewFollower(0)
	c.follower.Hear(answer, t.now.Mono)

	f := newFeed(&c, input, slog.New(slog.DiscardHandler))
	f.recorder.stretch = p.stretch
	f.replay, f.source, f.anchors, f.launchAt = p, source, p.reads.anchors, math.MaxInt64
	if !p.stretch.unheard {
		f.demuxer.OnCue = nil
	}
	f.followPlan()
	f.startReading()
	return f
}

// tendReplay reads a piece at each tick, and ends the replay once its runs have.
func (t *Transcoder) tendReplay() {
	p := t.replay
	if p == nil {
		return
	}
	if len(p.pieces) > 0 && len(p.steps) == 0 {
		if data, ready := p.pieces[0].Bytes(); ready {
			p.open(data)
			p.movedAt = t.now.Mono
		}
	}
	p.read()
	movedAt, isOver := p.movedAt, len(p.pieces)+len(p.steps) == 0
	if isOver {
		// An earlier process may have made the slots after the last piece that it kept.
		if p.isLast && p.last != nil && (p.last.closedAt != 0 || p.last.label.EndsPush) {
			p.feed.holdEnd()
		}
		p.feed.padHeld()
		p.feed.cutRuns()
	}
	for _, r := range p.feed.runs {
		movedAt, isOver = max(movedAt, r.gaveAt), isOver && r.over
	}
	for _, cause := range p.feed.failures {
		t.feeds[0].say("ffmpeg ended while it made slots from the input on disk", "slot", p.from, "cause", cause)
	}
	made := span.Range(p.from, p.until)
	switch {
	case isOver:
		for i := range p.stretch.owed {
			p.stretch.owed[i] = p.stretch.owed[i].Minus(made.Minus(p.again[i]))
		}
	case t.now.Mono-movedAt > MaxBehind:
		// A hung ffmpeg or disk cannot be told from a starved one. So these are tried again after all others, and no store waits for them.
		p.feed.abortRuns()
		p.stretch.stuck = p.stretch.stuck.Union(made)
	default:
		return
	}
	t.replay, t.unaired.reviewAt = nil, 0
}

// open goes on to the next piece.
func (p *replay) open(data []byte) {
	f, next := p.feed, p.pieces[0]
	p.pieces = p.pieces[1:]
	if p.last != nil && next.label.Number != p.last.label.Number+1 || len(data) == 0 {
		f.now.Mono = p.clock
		f.receive(mpegts.Hole(math.MaxInt64))
		if f.conceals() && f.video != nil && len(data) > 0 && !next.followsRestart() {
			f.loss(f.video) // the pieces between have aired, so their slots are not to be concealed
			f.breakOff()
		}
	}
	if p.last != nil {
		if p.last.label.EndsPush {
			f.endPush()
		}
		if p.last.label.EndsPush && f.launchAt == math.MaxInt64 {
			f.past = kept{} // no run is to start in that push, whose timestamps may be those of the next
		}
		absent := max(next.label.Began.Sub(p.last.label.Ended), 0)
		if p.clock += absent; next.label.First == tape.None { // it may have only tables, and reading it takes as long as any
			absent += max(pieceLasts-next.label.Ended.Sub(next.label.Began), 0)
		}
		for s := range f.heardAt {
			f.heardAt[s] += absent // a sound that comes back just after the first keyframe must not pass for one that has stopped
		}
	}
	p.last = next
	p.steps = slices.Collect(slices.Chunk(data, len(data)/pieceSteps+1))
}

// read gives the feed that piece at an even pace of its own time, which stands still while a picture is examined.
func (p *replay) read() {
	for f := p.feed; len(p.steps) > 0; p.steps, p.clock = p.steps[1:], p.clock+pieceLasts/pieceSteps {
		f.now.Mono = p.clock + pieceLasts/pieceSteps
		if f.receive(p.steps[0]); f.demuxer.InDoubt() {
			p.steps[0] = nil
			return
		}
		reached := f.clock.reading
		if f.conceals() { // a push may end before its decode times get there
			reached = max(reached, f.place(f.concealed.furthest, f.clock.anchor)+rounding)
		}
		if !p.hasBegun && f.launchAt != math.MaxInt64 && f.clock.timed && f.cfg.Segment.Into(reached) >= p.from {
			p.hasBegun = true
			for l := picturesLane; int(l) < len(f.cfg.Tracks); l++ {
				f.takeUp(l, p.from)
			}
		}
	}
}

// wants reports whether a feed is to start a run of some tracks. A replay passes over those that it does not lack. Its pictures wait for
// the last keyframe before its first slot, which spares decoding, and any damage in the slot before.
func (f *feed) wants(tracks []int) bool {
	return slices.ContainsFunc(tracks, func(i int) bool {
		return f.replay == nil || f.replay.wanted[i] != nil && (f.replay.hasBegun || f.laneOf(i) != picturesLane)
	})
}

// putOff ends a run, and leaves to a replay what it owes from a slot on.
func (r *Run) putOff(from timeline.Slot) {
	f := r.feed
	for _, c := range r.cutters {
		switch failed := len(c.pending) > 0 || f.failures[r.lane] != ""; {
		case f.replay != nil && failed: // all its slots are on the tape, though it may not have been given them
			f.replay.again[c.index] = f.replay.again[c.index].Union(span.Range(from, r.until))
		case len(c.pending) > 0:
			owed := &r.input.stretch.owed[c.index]
			*owed, f.unaired.reviewAt = owed.Union(span.Range(max(from, c.pending[0]), c.pending[len(c.pending)-1]+1)), 0
		}
	}
	r.abort()
}
