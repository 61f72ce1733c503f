package ingest

import (
	"errors"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

var errIncarnationEnded = errors.New("the store failed during the request, and may have lost its earlier slots")

// visit is one request's passage through one slot.
type visit struct {
	store.Ref
	serial uint64 // among its track's, from 1
	begun  bool
	over   bool // its verdict is given, and further frames of the slot are ignored
	futile bool // it is another try of a slot that has failed, so nothing waits for it

	incarnation Incarnation
	keep        bool  // the store needs the slot
	late        bool  // only as a late copy, so its resend is no reason to wait for other slots
	passed      bool  // another store of the site takes it
	refused     error // why neither can have it

	copy       *assembly // nil while the frames before this request's have not come
	cursor     cursor    // its assembly is nil unless the current chunk goes into the copy
	parking    *parked   // set if the current chunk is kept for later
	recording  bool      // the current chunk goes into Upload.recorded
	verdict    Verdict   // Complete while it still may be
	incomplete bool      // it is Short for a fault that has been reported
	differs    bool      // it is over since it repeated frames with other bytes
	frames     int64
	last       int64 // decoded, of the last of those

	reportAt time.Duration
}

// startChunk decides where a chunk's bytes go.
func (u *Upload) startChunk(r *chunk) error {
	v := &u.visit
	if r.slot < 0 {
		u.leave(true)
		return nil // priming, before the epoch
	}
	inOrder := v.begun && r.slot == v.Slot && !r.opens
	if !inOrder {
		if err := u.enter(r); err != nil {
			return err
		}
	}
	if u.filler {
		v.verdict = Filler
	}
	v.recording = false
	switch g := &u.config.Grid; {
	case v.over, v.incomplete, v.verdict == Filler:
	case r.keyless:
		return u.markIncomplete(refuse(ErrMisaligned, "slot %d does not start with a keyframe; expected one presented at %d ticks of %d a second", r.slot, g.Name(r.slot), g.Timescale))
	case v.verdict == Short:
	case inOrder && r.frames[0].decoded <= v.last:
		return u.markIncomplete(refuse(ErrMisaligned, "a fragment goes back by %d frames within slot %d", v.last+1-r.frames[0].decoded, r.slot))
	default:
		u.record(r)
		u.route(r, inOrder)
	}
	return nil
}

// enter starts a visit to a chunk's slot.
func (u *Upload) enter(r *chunk) error {
	v := &u.visit
	movesOn := v.begun && r.slot > v.Slot
	u.leave(movesOn && v.copy != nil || !u.mayResume())
	u.collect()
	u.turnToIncarnation()
	u.visits, u.recorded.Buf = u.visits+1, u.recorded.Buf[:0]
	u.Track.visits++
	*v = visit{Ref: u.ref(r.slot), serial: u.Track.visits, begun: true, futile: u.Track.failures.futile(r.slot), incarnation: u.incarnation, reportAt: u.Host.Now().Mono + progressEvery}
	v.refused = u.incarnation.Do(func(s Store, now timeline.Instant) (err error) {
		if v.keep, err = s.Begin(v.Ref, now); v.futile {
			s.Discount(v.Ref)
		}
		v.late = v.keep && s.IsGap(v.Ref)
		if err != nil || !u.Channel.External {
			return err
		}
		contested, err := u.encoding.checkFormat(s, v.Ref)
		if contested {
			s.AnnounceInit(u.Channel, u.Index, u.encoding.announced(u.Channel.Gate), now)
		}
		return err
	})
	v.refused = u.passOver(v.Ref, v.refused)
	if u.doubted {
		if err := u.incarnation.Do(func(s Store, _ timeline.Instant) (err error) {
			u.doubted, err = u.encoding.inDoubt(s, v.Ref, u.Run)
			return err
		}); err != nil {
			return err
		}
	}
	passOn := u.divertVisit()
	switch catchingUp := u.stream && errors.Is(v.refused, store.ErrTooLate) || errors.Is(v.refused, store.ErrNotKept); {
	case v.refused != nil && !mayPass(v.refused) && !catchingUp:
		return v.refused
	case r.opens:
		u.recall()
		u.open(r, passOn)
	case !u.mayResume(), movesOn && (u.placer.proven || u.config.Kind == config.Audio):
		v.skipped() // this request would have brought the slot's start
	default:
		u.recall()
	}
	return nil
}

// passOver returns the store's refusal of a slot, unless that is only too old to be needed. The request then goes on,
// since a backlog may begin with media that was published, and is refused at its end only if all its slots were so.
func (u *Upload) passOver(ref store.Ref, refused error) error {
	if !errors.Is(refused, store.ErrNotNeeded) {
		u.wasInTime = true
		return refused
	}
	if u.notNeeded = refused; u.stream && !u.wasInTime { // which may never end
		u.Host.Dropped(ref, refused)
	}
	return nil
}

// divert returns a Draft for a slot that the store has refused as another's, or else why the slot stays refused.
func (u *Upload) divert(ref store.Ref, refused error) (Draft, error) {
	if !errors.Is(refused, store.ErrNotMine) || !u.mayResume() {
		return nil, refused
	}
	if u.doubted {
		return nil, errDoubt // what is passed on cannot be held back
	}
	if passOn := u.Host.PassOn(ref); passOn != nil {
		return passOn, nil
	}
	return nil, refused
}

// divertVisit is the same for the visit's slot.
func (u *Upload) divertVisit() (passOn Draft) {
	v := &u.visit
	if passOn, v.refused = u.divert(v.Ref, v.refused); passOn != nil {
		v.keep, v.passed = true, true
	}
	return passOn
}

// open starts a copy from its first frame. It never carries on another: the encoder may be another too.
func (u *Upload) open(r *chunk, passOn Draft) {
	v, g := &u.visit, &u.config.Grid
	a := &assembly{
		ref: v.Ref, track: u.config, run: u.Run, flaws: r.flaws, encoding: u.encoding, incarnation: v.incarnation, draft: passOn, passed: v.passed, refused: v.refused,
		shared: u.mayResume(), doubted: u.doubted, first: g.FirstFrame(v.Slot), wanted: g.Frames(v.Slot), limit: CopyLimit(v.Ref), requests: 1,
	}
	a.workspace, a.touchedAt = u.workspaceFor(a), u.Host.Now().Mono
	if v.copy = a; a.shared {
		u.Track.share(a)
	}
	if v.keep && v.refused == nil && !v.passed {
		a.draft, a.refused = u.Host.Open(v.Ref)
	}
}

// workspaceFor returns the request's own for a copy that is not shared. Such a copy is over before the request opens another.
func (u *Upload) workspaceFor(a *assembly) *workspace {
	if a.shared {
		return &workspace{frames: make([]written, 0, a.wanted)}
	}
	if u.workspace == nil {
		u.workspace = new(workspace)
	}
	*u.workspace = workspace{frames: u.workspace.frames[:0]}
	return u.workspace
}

// route sends a chunk into the slot's copy, or parks it until the frames before it have come and are known for its own.
func (u *Upload) route(r *chunk, inOrder bool) {
	v, a := &u.visit, u.visit.copy
	fed := a != nil
	if !fed && u.Track.trusts(u.Run, v.Slot) {
		a = u.Track.unfinishedOf(v.Slot, u.Run, u.encoding)
	}
	index, fit := 0, ahead
	if a != nil {
		index, fit = a.find(r.frames[0], inOrder)
	}
	switch {
	case fit == joins:
		if v.copy, v.cursor = a, a.cursorAt(r, index); !fed {
			a.requests++
		}
	case fed:
		v.skipped()
	case v.keep && r.bytes <= CopyLimit(v.Ref):
		v.parking = &parked{chunk: *r, encoding: u.encoding, events: slices.Clone(u.events), at: u.Host.Now().Mono, run: u.Run, visit: v.serial, begins: !inOrder}
		v.parking.frames = slices.Clone(r.frames)
	}
}

// skipped notes that the request itself has left frames out, and tells the store before the slot is over.
func (v *visit) skipped() {
	if v.verdict = Short; v.keep && !v.passed {
		_ = v.incarnation.Do(func(s Store, now timeline.Instant) error { s.MarkIncomplete(v.Ref, now); return nil })
	}
}

func (u *Upload) writeChunk(p []byte) error {
	if u.visit.recording {
		u.recorded.Buf = append(u.recorded.Buf, p...)
	}
	switch v := &u.visit; {
	case v.parking != nil:
		v.parking.data = append(v.parking.data, p...)
	case v.cursor.assembly == nil:
	case v.cursor.over: // another request has ended it
		u.detach()
		v.over = true
	default:
		if v.cursor.shared { // no other is given up for its age
			v.cursor.touchedAt = u.Host.Now().Mono
		}
		same, err := v.cursor.write(p, u.events, &u.scratch)
		if err != nil {
			return u.markIncomplete(err)
		}
		if !same {
			v.over, v.differs = true, true
			u.drop(v.Ref, u.twoVersions())
			u.detach()
		}
	}
	return nil
}

// spoil ends a copy that is the encoder's fault. A stream that has done well so far loses only that slot.
func (u *Upload) markIncomplete(err error) error {
	v := &u.visit
	u.Track.abandon(v.copy)
	if !u.stream || !u.completed {
		return err
	}
	v.verdict, v.incomplete, v.cursor = Short, true, cursor{}
	u.drop(v.Ref, err)
	return nil
}
