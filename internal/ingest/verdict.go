package ingest

import (
	"cmp"
	"fmt"
	"time"

	"lockstep/internal/media/timeline"
)

const progressEvery = 500 * time.Millisecond

// endChunk follows a chunk's last byte, which may settle its slot.
func (u *Upload) endChunk(r *chunk) error {
	v, g := &u.visit, &u.config.Grid
	u.events, v.cursor = u.events[:0], cursor{}
	if v.differs && v.recording {
		u.setAside() // so that a copy which is recalled meets the same contradiction
	}
	if !v.begun || v.over {
		return nil
	}
	v.frames, v.last = v.frames+int64(len(r.frames)), r.frames[len(r.frames)-1].decoded
	if now := u.Host.Now(); !v.passed && !v.futile {
		u.ProgressSource.reached(v.Ref, g.FrameTime(r.reached), v.keep && !v.late, now)
		if now.Mono >= v.reportAt { // so that the store does not give the slot up meanwhile
			v.reportAt = now.Mono + progressEvery
			_ = v.incarnation.Do(func(s Store, now timeline.Instant) error { s.Progress(v.Ref, now); return nil })
		}
	}
	if a := u.land(); a != nil && !a.over && v.verdict == Complete {
		if err := u.advance(a); err != nil {
			return u.markIncomplete(err)
		}
	}
	if err := u.finishBySplice(); err != nil {
		return u.markIncomplete(err)
	}
	if isLast := r.reached+1 == g.FirstFrame(v.Slot+1); isLast && v.verdict != Complete && u.stream {
		u.leave(true)
	}
	return nil
}

// finishBySplice completes the visit's slot if several encoders' frames do, now that it has added to them.
func (u *Upload) finishBySplice() error {
	v := &u.visit
	if v.over || v.verdict != Complete || !u.mayResume() {
		return nil
	}
	a, err := u.Track.splice(v.Slot, &u.scratch)
	if a == nil {
		return err
	}
	return u.advance(a)
}

// land parks the current chunk if it is kept for later, and returns the copy that it may have brought on, or nil.
func (u *Upload) land() *assembly {
	v := &u.visit
	if v.parking == nil {
		return v.copy
	}
	p := v.parking
	p.evidence, v.parking = u.stated.fragment, nil
	u.Track.park(*p, CopyLimit(v.Ref))
	return u.Track.copyFor(p)
}

// gather adds to a copy the parked chunks that follow, and lets it rest if it needs more.
func (u *Upload) gather(a *assembly) error {
	if a.shared {
		if err := u.Track.catchUp(a, &u.scratch); err != nil {
			u.Track.abandon(a)
			return err
		}
	}
	if !a.whole() && a.draft != nil {
		a.check(a.draft.Pause())
	}
	return nil
}

// advance follows a chunk that has gone into a copy, and finishes the copy if that was all of it.
func (u *Upload) advance(a *assembly) error {
	v := &u.visit
	a.evidence = merged(a.evidence, u.stated.fragment)
	if err := u.gather(a); err != nil || !a.whole() {
		return err
	}
	c := a.judge()
	if err := a.checkDelay(c); err != nil {
		u.Track.abandon(a)
		return u.markIncomplete(err)
	}
	if c.Verdict != Complete {
		v.verdict = Short
		u.leave(true)
		return nil
	}
	a.tellEvidence()
	u.Track.end(a)
	u.Track.forget(v.Slot)
	u.placer.proven, u.completed, u.note, v.over = true, true, c.rankNote(), true
	if a.draft != nil {
		u.unsaved = append(u.unsaved, &delivery{assembly: a, copy: c, progressSource: u.ProgressSource})
		u.ProgressSource.saving(a.ref)
	} else if a.refused != nil {
		u.closeShort(a.refused)
	}
	u.detach()
	return nil
}

// leave ends the visit. If final, or if the request itself had a hole, the slot is short at this site.
// Otherwise another request may bring the rest, and the store's deadline is what closes the slot.
func (u *Upload) leave(final bool) {
	v := &u.visit
	defer u.detach()
	if !v.begun || v.over {
		return
	}
	v.over = true
	if endedByAnother := v.copy != nil && v.copy.over && v.verdict == Complete; endedByAnother {
		u.setAside() // this request's answer does not wait for that copy to be saved
		return
	}
	c := Copy{Slot: v.Slot, Verdict: max(v.verdict, Short), Frames: v.frames, Wanted: u.config.Grid.Frames(v.Slot)}
	refused := v.refused
	if a := v.copy; a != nil {
		c.Frames, refused = max(c.Frames, int64(a.filled)), a.refused
	}
	if !final && v.verdict == Complete {
		if v.keep {
			u.note = fmt.Sprintf("slot %d: short so far, %d of %d frames", c.Slot, c.Frames, c.Wanted)
		}
		if refused = cmp.Or(refused, u.checkJoined()); refused != nil {
			u.drop(v.Ref, refused)
		} else {
			u.setAside()
		}
		return
	}
	u.Track.abandon(v.copy)
	u.note, u.shortNote = "", c.String()
	u.closeShort(refused)
}

// closeShort tells the store that no copy comes of the visit: because of the encoder, or else for that reason.
func (u *Upload) closeShort(refused error) {
	v := &u.visit
	if refused != nil {
		u.drop(v.Ref, refused)
	}
	if v.passed {
		return
	}
	u.ProgressSource.closed(v.Ref)
	_ = v.incarnation.Do(func(s Store, now timeline.Instant) error {
		if refused != nil {
			s.Refused(v.Ref, now)
		} else {
			s.Short(v.Ref, now)
		}
		return nil
	})
}

func (u *Upload) detach() {
	v := &u.visit
	if v.copy != nil {
		u.Track.release(v.copy)
	}
	v.copy, v.cursor, v.parking = nil, cursor{}, nil
}
