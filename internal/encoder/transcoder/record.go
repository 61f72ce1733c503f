package transcoder

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/encoder/tape"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// Every byte that a feed receives also goes into a piece, which is kept until its slots are made here or are on air. Nearly all
// are forgotten within seconds and never reach the disk. unaired.go settles what becomes of the others.

const (
	// A piece ends after so long by the clock or by its pictures, or at so many bytes.
	pieceLasts, mostInPiece = 2 * time.Second, 16 << 20
	// pieceReaches is how far a piece's sound and reordered pictures may lie from its pictures' decode times.
	pieceReaches = time.Second
)

// recorder cuts one feed's bytes into pieces. It outlives its feed until those are settled.
type recorder struct {
	feed    *feed // nil once the plan no longer names it
	pieces  []*piece
	stretch *stretch // the present one
	backlog
	// placedBy is the newest series that any push has had.
	placedBy uint64

	open     tape.Label
	data     []byte
	openedAt time.Duration
	newest   stamp           // of the pictures
	scout    *mpegts.Demuxer // finds them while the feed reads nothing
}

type piece struct {
	*tape.Piece
	label    tape.Label
	stretch  *stretch
	closedAt time.Duration // 0 if an earlier process did that
}

// stretch is an input between two jumps of its timestamps, which one series of anchors places.
type stretch struct {
	id      int64
	input   anchor.Input
	next    *stretch // or nil
	anchors []anchor.Anchor
	// recalled are those that an earlier process had, if the feed conceals. They count once the stretch is over, since no store will then give it any.
	recalled []anchor.Anchor
	moved    time.Duration // see leaksOf
	// spilled says that the feed has let go of some of it for want of an anchor, and unheard that it never read those bytes' cues.
	spilled, unheard bool
	liveFrom         timeline.Slot // the first that is left to live runs, if it was spilled
	isLeft           bool          // by its sender, so its last slot is padded whenever that is made
	overlap          overlap
	owed             trackSlots // that a replay is to try
	stuck            slots      // of those, the ones on which an ffmpeg has hung
}

func (rec *recorder) beginStretch(next *stretch) {
	if s := rec.stretch; s != nil {
		if s.next = next; len(s.anchors) == 0 {
			s.anchors = s.recalled
		}
	}
	rec.stretch = next
}

// noteEnd is called when the sender has gone.
func (rec *recorder) noteEnd() {
	if rec.closePiece(); rec.stretch != nil {
		rec.stretch.isLeft = true
	}
	if last := len(rec.pieces) - 1; last >= 0 && rec.pieces[last].label.Number+1 == rec.open.Number {
		rec.pieces[last].label.EndsPush = true
	}
}

// record has the feed take its next bytes, and keeps them. A jump that they show starts a piece with them.
func (f *feed) record(p []byte) {
	rec := f.recorder
	if len(rec.data) == 0 {
		rec.openPiece()
	}
	if f.reading {
		rec.scout = nil
	} else {
		rec.scoutAhead(p)
	}
	f.receive(p)
	rec.data, rec.open.Ended = append(rec.data, p...), f.now.Wall.Truncate(time.Millisecond)
	if len(rec.data) >= mostInPiece || mpegts.Between(rec.open.First, rec.open.Last) >= pieceLasts {
		rec.closePiece()
	}
}

func (rec *recorder) scoutAhead(p []byte) {
	if rec.scout == nil {
		var video uint16
		rec.scout = &mpegts.Demuxer{Provisional: true, OnUnit: func(u mpegts.Unit) {
			if u.Stream.Kind == mpegts.Pictures && u.Timed {
				if video = cmp.Or(video, u.Stream.PID); video == u.Stream.PID {
					rec.notePicture(u, false)
				}
			}
		}}
		rec.scout.Choose(rec.feed.source.Program)
	}
	_, _ = rec.scout.Write(p) // it never fails
}

// notePicture takes each timed picture as it comes, and whether the follower has begun a time base with it.
func (rec *recorder) notePicture(u mpegts.Unit, begins bool) {
	f, isFirst := rec.feed, rec.newest.at == 0
	startsAnew := rec.stretch.isLeft && f.conceals() && mpegts.Between(rec.newest.last, u.DTS) <= 0
	jumps := (rec.newest.jumpsTo(u.DTS, f.now.Mono, f.conceals()) || startsAnew) && rec.scout != nil || begins
	if isFirst {
		jumps = !rec.goesOnAt(u.DTS)
	}
	if jumps {
		rec.closePiece()
		rec.beginStretch(&stretch{id: rec.open.Number, input: f.which})
		rec.openPiece()
	}
	rec.stretch.isLeft = false
	if rec.open.Last = u.DTS; rec.open.First == tape.None {
		rec.open.First, rec.open.Shown = u.DTS, u.PTS
	}
	if u.Key && rec.open.Key == tape.None {
		rec.open.Key = u.DTS
	}
}

func (rec *recorder) openPiece() {
	f := rec.feed
	began := f.now.Wall.Truncate(time.Millisecond)
	number := cmp.Or(rec.open.Number, began.UnixMilli())
	if rec.stretch == nil {
		rec.stretch = &stretch{id: number, input: f.which}
	}
	rec.openedAt, rec.open = f.now.Mono, tape.Label{
		Channel: f.cfg.Name, Fingerprint: f.cfg.Fingerprint(), Input: f.which, Number: number, Stretch: rec.stretch.id, Began: began, Ended: began,
		PerSegment: f.cfg.Slots(1), First: tape.None, Last: tape.None, Key: tape.None,
	}
}

// followsRestart reports whether the piece is its process's first, which is numbered by its time.
func (p *piece) followsRestart() bool { return p.label.Number == p.label.Began.UnixMilli() }

func (rec *recorder) closePiece() {
	if len(rec.data) == 0 {
		return
	}
	f := rec.feed
	p := &piece{Piece: f.tape.New(rec.data), label: rec.open, stretch: rec.stretch, closedAt: f.now.Mono}
	began := f.channelNow() - (f.now.Mono - rec.openedAt)
	ended := began + p.label.Ended.Sub(p.label.Began)
	if f.conceals() && p.label.First != tape.None {
		ended += 2 * f.cfg.SegmentDuration() // its anchor may move it to clear the push before
	}
	p.cover(f.cfg, began, ended)
	p.place(f.cfg)
	p.leaveIfOverlapped(f)
	for i, track := range f.cfg.Tracks {
		if f.reading && track.Kind == config.Audio && f.heardAt[f.sounds[i].stream] < rec.openedAt {
			p.label.Lacks |= 1 << i
		}
	}
	rec.pieces, rec.data = append(rec.pieces, p), make([]byte, 0, len(rec.data)*9/8)
	rec.addToIndex(p)
	rec.open.Number++
}

// cover gives the piece the slots of a time since the epoch.
func (p *piece) cover(cfg *config.Channel, from, to time.Duration) {
	p.label.From = max(cfg.Segment.Into(from-pieceReaches), 0)
	p.label.To = max(cfg.Segment.Into(to+pieceReaches), p.label.From) + 1
}

// place gives the piece the slots of its pictures, if it has some and an anchor.
func (p *piece) place(cfg *config.Channel) {
	if p.label.First != tape.None && len(p.stretch.anchors) > 0 {
		from, _ := p.timeOf(cfg, p.label.First)
		to, by := p.timeOf(cfg, p.label.Last)
		p.cover(cfg, from, to)
		if cfg.Feed.Conceal { // the segment in which a push begins is made whole by it
			p.label.From = cfg.SegmentStart(p.label.From)
		}
		if p.stretch.next != nil { // a push that was replaced fills its last segment
			p.label.To = cfg.Slots(cfg.SegmentFrom(p.label.To))
		}
		p.label.Moved = p.stretch.moved
		p.label.Anchor = anchor.Anchor{From: by.From, Offset: by.Offset & (timeline.PTSWrap - 1), Series: by.Series}
	}
}

// timeOf returns the time since the epoch of one of the piece's timestamps, and the anchor that puts it there. Its stretch must have an anchor.
func (p *piece) timeOf(cfg *config.Channel, t timeline.PTS) (at time.Duration, by anchor.Anchor) {
	for _, by = range slices.Backward(p.stretch.anchors) {
		if at = by.Place(t, cfg.Segment.Times(p.label.From)); cfg.Segment.Into(at) >= by.From {
			break
		}
	}
	return at, by
}

// spill notes that the feed lets go of some of its input. If that had no anchor yet, it is replayed once it has.
func (f *feed) spill() {
	if s := f.recorder.stretch; s != nil && !f.clock.timed {
		if f.clock.slipped && !f.conceals() && !s.spilled {
			f.recorder.takeOverFrom(f.join.Next)
		}
		s.spilled, s.unheard = true, s.unheard || !f.reading
	}
}

// takeOverFrom gives the present stretch the pieces of the one before that have pictures from a timestamp on, since its anchor is to air those.
func (rec *recorder) takeOverFrom(next timeline.PTS) {
	for _, p := range slices.Backward(rec.pieces) {
		if p.stretch == rec.stretch {
			continue
		}
		if p.stretch.next != rec.stretch || p.stretch.owed.union() != nil || p.label.Last != tape.None && mpegts.Between(next, p.label.Last) < 0 {
			return
		}
		p.stretch, p.label.Stretch, p.label.Anchor, rec.isIndexed = rec.stretch, rec.stretch.id, anchor.Anchor{}, false
	}
}

// followFeed ends the open piece when that is due, and tells the voters what the tape has that awaits an anchor.
func (rec *recorder) followFeed() {
	f := rec.feed
	if f.now.Mono-rec.openedAt >= pieceLasts {
		rec.closePiece()
	}
	if rec.newest.at == 0 && f.reading && f.conceals() && f.isObserved() {
		rec.endRecalled()
	}
	s := rec.stretch
	if s == nil || !f.clock.begun || rec.newest.at == 0 || len(f.anchors) > 0 || !f.isObserved() {
		return
	}
	if i := slices.IndexFunc(rec.pieces, func(p *piece) bool { return p.stretch == s && p.label.First != tape.None }); s.spilled && i >= 0 {
		f.follower.Extend(f.which, rec.pieces[i].label.First)
	}
	// Once a push has a few pieces, further ones change little of where it meets those before.
	if isNew := rec.open.Number-s.id < 3; f.conceals() && len(s.recalled) == 0 && (isNew || rec.isDueNext(f.now.Mono)) {
		f.joinRecalled()
		f.stateReplaced()
	}
}

func (rec *recorder) setAnchors(s *stretch, anchors []anchor.Anchor) {
	if len(s.anchors) == 0 && len(anchors) > 0 {
		if rec.leaveOverlap(s, anchors[0]); rec.feed.conceals() {
			rec.placedBy = max(rec.placedBy, anchors[0].Series)
		}
	}
	s.anchors, s.moved, rec.feed.unaired.reviewAt = anchors, 0, 0 // the voters record how far their anchors move it
	for _, p := range rec.pieces {
		if p.stretch == s {
			p.leaveIfDisplaced()
			p.place(rec.feed.cfg)
		}
	}
	rec.isIndexed, rec.dueAt = false, 0
}

// leaveIfDisplaced keeps in files a piece that an earlier process had placed, if another series now puts it well before that.
// Those slots may have aired other pictures, so nothing else would.
func (p *piece) leaveIfDisplaced() {
	was, anchors := p.label.Anchor, p.stretch.anchors
	isPlacedAnew := p.closedAt == 0 && was.Series != 0 && len(anchors) > 0 && anchors[0].Series != was.Series
	if isPlacedAnew && mpegts.Between(anchors[0].Offset, was.Offset) > leap {
		p.label.Left = true
	}
}
