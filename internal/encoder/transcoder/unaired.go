package transcoder

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/encoder/tape"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// Invariant: a piece is forgotten only when every track of each of its slots has been made here, or is on air from elsewhere.
// Until then it waits, on disk once a slot is a segment overdue. If the stores say that a slot is a gap, and nothing here can make it,
// the piece is left on disk for an operator, with those before it that a decoder needs.

// reviewEvery is how often pieces are looked at, when nothing has changed that a store must hear of at once.
const reviewEvery = 250 * time.Millisecond

type (
	slots      = span.Set[timeline.Slot]
	trackSlots [config.MaxTracks]slots
)

func (all *trackSlots) union() (some slots) {
	for _, s := range all {
		some = some.Union(s)
	}
	return some
}

// unaired is what a channel knows of the slots for which it has pieces.
type unaired struct {
	recorders []*recorder
	settled   trackSlots // made here, or on air
	lost      trackSlots // gaps, by the stores' word
	madeFrom  [2]slots   // by input: those of which this site has made any track
	keptBack  []made     // see upload
	reviewAt  time.Duration

	awaitsStart bool // as of the last review; see start.go
}

func (u *unaired) noteMade(f *feed, track int, n timeline.Slot) {
	u.settled[track], u.madeFrom[f.which] = u.settled[track].Union(span.Range(n, n+1)), u.madeFrom[f.which].Union(span.Range(n, n+1))
}

// hear takes a store's answer on the slots that were asked about.
func (u *unaired) hear(reply wire.Reply) {
	for i, ranges := range reply.Aired {
		u.settled[i] = u.settled[i].Union(wire.SetOf(ranges))
	}
	for i, ranges := range reply.Lost {
		u.lost[i] = u.lost[i].Union(wire.SetOf(ranges))
	}
}

// tendTape keeps pieces, replays and the uploader in step with the feeds.
func (t *Transcoder) tendTape() {
	for _, rec := range t.unaired.recorders {
		if !slices.Contains(t.all(), rec.feed) {
			rec.end()
		}
		if rec.feed != nil {
			rec.followFeed()
		}
	}
	t.tendReplay()
	if t.now.Mono >= t.unaired.reviewAt {
		t.unaired.reviewAt = t.now.Mono + reviewEvery
		t.review(goingOn)
		t.startReplay()
	}
}

// An occasion is why pieces are reviewed.
type occasion int

const (
	goingOn  occasion = iota
	stopping          // the process ends, and the next may go on with them
	moved             // another encoder has the channel, and stores may still say what has aired
	deleted           // the plan no longer has the channel
)

// review saves or forgets each piece, and tells the uploader which slots are owed and which the stores are to be asked about.
func (t *Transcoder) review(why occasion) {
	u, current := t.unaired, t.timeTeller().current()
	var lacking, overdue, undecided, owed, awaited trackSlots
	making := t.making()
	t.noteWait()
	for i, track := range t.cfg.Tracks {
		from, until := t.cfg.Span(i)
		if u.awaitsStart {
			from = t.cfg.EarliestSlot()
		}
		if track.Kind != config.Text {
			lacking[i] = span.Range(from, min(until, t.cfg.End)).Minus(u.settled[i])
		}
		if why == deleted { // nobody wants its live slots
			lacking[i] = lacking[i].Minus(span.Range(current-t.cfg.Slots(1), config.Forever))
		}
		overdue[i] = lacking[i].Intersect(span.Range(0, current-t.cfg.Slots(1)))
	}
	for rec, s := range u.stretches {
		t.reviewOwed(rec, s, &lacking)
		for i := range t.cfg.Tracks {
			owed[i], awaited[i] = owed[i].Union(s.owed[i]), awaited[i].Union(s.owed[i].Minus(s.stuck))
			if t.awaitsAnchor(rec, s) {
				awaited[i] = awaited[i].Union(rec.slotsOf(s).Intersect(lacking[i]).Intersect(span.Range(0, current)))
			}
		}
	}
	var asks, kept slots
	for i := range t.cfg.Tracks {
		unknown := lacking[i].Minus(u.lost[i])
		undecided[i], asks = unknown.Union(owed[i]).Union(making[i]), asks.Union(unknown.Minus(making[i]))
	}
	for _, rec := range u.recorders {
		t.reviewPieces(rec, &lacking, &overdue, &undecided, why)
		kept = kept.Union(rec.slotsOf(nil))
	}
	u.recorders = slices.DeleteFunc(u.recorders, func(rec *recorder) bool { return rec.feed == nil && len(rec.pieces) == 0 })
	u.forgetBut(kept.Union(span.Range(current-t.cfg.Segment.Into(2*MaxBehind), config.Forever)))
	if why != moved { // otherwise no slot is to come from here
		kept = kept.Intersect(span.Range(0, current))
	}
	if !u.awaitsStart { // otherwise no store has those slots
		t.out.SetUnmade(awaited[:len(t.cfg.Tracks)], asks.Intersect(kept))
	}
}

// making returns the slots that the live runs owe.
func (t *Transcoder) making() (all trackSlots) {
	for _, f := range t.all() {
		for _, r := range f.allRuns() {
			for _, c := range r.cutters {
				for _, n := range c.pending {
					all[c.index] = all[c.index].Union(span.Range(n, n+1))
				}
			}
		}
	}
	return all
}

// awaitsAnchor reports whether a stretch lacks one only because stores are away.
func (t *Transcoder) awaitsAnchor(rec *recorder, s *stretch) bool {
	isUnplaced := s == rec.stretch && s.spilled && len(s.anchors) == 0 || rec.awaits(s)
	return isUnplaced && rec.newest.at != 0 && t.storesAreAway(s)
}

func (t *Transcoder) storesAreAway(s *stretch) bool {
	return !t.follower.Answered() || t.follower.Waits(s.input, t.now.Mono)
}

func (u *unaired) forgetBut(kept slots) {
	for _, sets := range [][]slots{u.settled[:], u.lost[:], u.madeFrom[:]} {
		for i := range sets {
			sets[i] = sets[i].Intersect(kept)
		}
	}
}

// reviewPieces goes from the newest to the oldest, since a piece that stays needs some of those before it.
func (t *Transcoder) reviewPieces(rec *recorder, lacking, overdue, undecided *trackSlots, why occasion) {
	var inUse, saved, left leadIn
	if f := rec.feed; why == goingOn && f != nil && t.now.Mono-f.receivedAt < keepFor {
		inUse.begin(&rec.open)
	}
	takesAll, oldest := why != goingOn || rec.isAllDue(t.now.Mono), len(rec.pieces)
	for i, p := range rec.newestFirst {
		leadsInUse, leadsSaved, leadsLeft := inUse.takes(p), saved.takes(p), left.takes(p)
		if !takesAll && !leadsLeft && i < len(rec.pieces)-newestReviewed {
			break
		}
		oldest = i
		isOld := why == moved || p.closedAt == 0 || t.now.Mono-p.closedAt > keepFor
		isNeeded := p.touches(lacking)
		waits := isNeeded && why != deleted && (!isOld || p.touches(undecided) || rec.mayYetMake(p))
		if waits {
			inUse.begin(&p.label)
		}
		isUrgent := why == stopping || p.touches(overdue) || len(p.stretch.anchors) == 0 && t.storesAreAway(p.stretch)
		saves := waits && (isOld || isUrgent)
		if saves {
			saved.begin(&p.label)
		}
		isLost := isNeeded && !waits || p.isPutOffPastEnd(t.cfg)
		if isLost {
			left.begin(&p.label)
		}
		p.label.Left = p.label.Left || leadsLeft || isLost
		if label := p.label; label.Left || saves || leadsSaved {
			label.Left = label.Left && !waits && !leadsSaved
			p.Save(label)
		}
		if waits || leadsInUse || why != deleted && rec.isJoinedTo(p) {
			continue
		}
		if rec.pieces[i] = nil; !p.label.Left {
			p.Drop()
		}
	}
	kept := slices.DeleteFunc(rec.pieces[oldest:], func(p *piece) bool { return p == nil || p.IsGone() })
	if rec.pieces = rec.pieces[:oldest+len(kept)]; takesAll {
		rec.noteAllReviewed(t.now.Mono)
	}
}

// touches reports whether the piece has any of some slots, in a track that its input had.
func (p *piece) touches(some *trackSlots) bool {
	for i, s := range some {
		if p.label.Lacks&(1<<i) == 0 && s.Overlaps(p.label.From, p.label.To) {
			return true
		}
	}
	return false
}

// mayYetMake reports whether a gap could still get a late copy from the piece, once its stretch has an anchor or its feed goes on.
func (rec *recorder) mayYetMake(p *piece) bool {
	if p.stretch != rec.stretch && !rec.awaits(p.stretch) || p.label.First == tape.None {
		return false
	}
	return len(p.stretch.anchors) == 0 || slices.ContainsFunc(rec.feed.stalls, func(st stall) bool { return st.from < p.label.To })
}

// leadIn picks the pieces that a decoder needs before some other: back to one with a keyframe, and one more for the tables and that keyframe's first bytes.
type leadIn struct {
	from, before int64 // the numbers that it may take
	hasFound     bool
}

// mostLeadIn bounds those of a feed that has no keyframes.
const mostLeadIn = 16

func (l *leadIn) begin(of *tape.Label) { *l = leadIn{from: of.Number - mostLeadIn, before: of.Number} }

// takes is given the pieces from the newest to the oldest.
func (l *leadIn) takes(p *piece) bool {
	if n := p.label.Number; n != l.before-1 || n < l.from {
		return false
	}
	if l.before--; l.hasFound {
		l.from = l.before
	}
	l.hasFound = p.label.Key != tape.None
	return true
}

// SaveInput puts on the tape all input whose slots are unsettled. Call it before the process ends.
func (t *Transcoder) SaveInput() {
	for _, rec := range t.unaired.recorders {
		if rec.feed == nil {
			continue
		}
		if rec.closePiece(); t.conceals() {
			rec.noteEnd()
		}
	}
	t.review(stopping)
}

// leaveTape puts there what the ended runs have not made. If the channel has only moved, the uploader asks the stores about those
// slots, and the files of any that have aired are removed.
func (t *Transcoder) leaveTape() {
	for _, rec := range t.unaired.recorders {
		rec.end()
	}
	if !t.out.IsPlanned() {
		t.review(deleted)
		t.out.SetUnmade(nil, nil)
		return
	}
	t.review(moved)
	t.out.Hear = func(_ string, reply wire.Reply) {
		t.unaired.hear(reply)
		t.review(moved)
	}
}

// end parts a recorder from its feed.
func (rec *recorder) end() {
	if rec.feed != nil {
		rec.closePiece()
		rec.feed, rec.stretch = nil, nil
	}
}
