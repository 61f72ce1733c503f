package ingest

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
)

// A run that may be either of two encoders' stays parked (rivals.go). If it is the earlier one's, the present one has its own
// version of those frames, and sends that before it goes on. So the runs are taken once that encoder has gone on to a later
// slot, if they are the only version. They also wait half a segment, since requests overtake each other, and the one that goes
// on may be a late one too.

// isCandidate reports whether a parked run may be the copy's own.
func (a *assembly) isCandidate(p *parked) bool {
	return a.sameSlot(p) && p.after >= a.serial && a.mayOwn(p.origin)
}

// noteMovedOn follows a run of a slot, which leaves its encoder's earlier copies behind. Numbers say nothing across slots.
func (t *Track) noteMovedOn(slot timeline.Slot, from Sender, e *encoding) {
	for _, a := range t.unfinished {
		if a.ref.Slot < slot && a.encoding.digest == e.digest && a.mayOwn(origin{from: from}) {
			a.leftBehind = true
		}
	}
}

// unopposedAt returns when a copy may take its parked runs, if it has enough of them to be whole.
func (t *Track) unopposedAt(a *assembly) (at time.Duration, enough bool) {
	if len(a.replaced) == 0 || a.contradicted || a.draft == nil {
		return 0, false
	}
	reach := a.frames[0].decoded + int64(a.filled)
	for last := int64(-1); last != reach; {
		last = reach
		for i := range t.parked {
			if p := &t.parked[i]; a.isCandidate(p) && p.frames[0].decoded <= reach {
				reach, at = max(reach, p.frames[0].decoded+int64(len(p.frames))), max(at, p.at)
			}
		}
	}
	return at + a.ref.Channel.SegmentDuration()/2, reach-a.frames[0].decoded >= a.wanted
}

// dueCopy returns a copy whose parked runs have waited long enough, or nil. It has the store wait for the others meanwhile.
func (t *Track) dueCopy(now time.Duration) *assembly {
	for _, a := range t.unfinished {
		switch at, enough := t.unopposedAt(a); {
		case !enough:
		case now < at:
			_ = a.life.Do(func(s Store, now timeline.Instant) error { s.Progress(a.ref, now); return nil })
		case a.leftBehind:
			return a
		}
	}
	return nil
}

// takeUnopposed finishes a copy that is due, as a request that brought its last run would have. It may block.
func (t *Track) takeUnopposed(host Host) {
	t.mu.Lock()
	a := t.dueCopy(host.Now().Mono)
	if a == nil {
		t.mu.Unlock()
		return
	}
	// It is a stream in that no answer will say what became of the copy.
	u := Upload{Request: Request{Host: host, Channel: a.ref.Channel, Index: a.ref.Track, Track: t, Feeder: a.feeder}, config: a.track, placer: new(placer), stream: true}
	u.visit = visit{Ref: a.ref, begun: true, life: a.life, keep: true, passed: a.passed, copy: a}
	a.requests++
	if err := t.joinCandidates(a, &u.scratch); err != nil || a.contradicted || !a.whole() || u.advance(a) != nil {
		u.visit.verdict = Short
		u.leave(true)
	}
	t.mu.Unlock()
	u.save()
}

// joinCandidates writes all of a copy's candidates into it, even once it is whole, so that any two versions of a frame meet.
func (t *Track) joinCandidates(a *assembly, s *scratch) error {
	for i := 0; i < len(t.parked) && !a.contradicted; i++ {
		if !a.isCandidate(&t.parked[i]) {
			continue
		}
		if index, fit := a.find(t.parked[i].frames[0], false); fit == joins {
			if err := a.join(t.unpark(i), index, s); err != nil {
				return err
			}
			i = -1
		}
	}
	return nil
}

// recallEarlier brings back the copies that were waiting like this when the store stopped, since no request for their
// slots need come again. The first visit that the store admits does that.
func (u *Upload) recallEarlier() {
	v := &u.visit
	if u.Track.lookedBack || v.refused != nil || !u.mayResume() {
		return
	}
	u.Track.lookedBack = true
	for slot := max(0, v.Slot-u.Channel.Slots(maxOwed)); slot < v.Slot; slot++ {
		ref := u.ref(slot)
		openings := slices.DeleteFunc(slices.Clone(u.Host.Remnants(ref)), func(b []byte) bool {
			runs, _ := readRemnant(b, u.encoding)
			return len(runs) == 0 || !runs[0].opens
		})
		if len(openings) < 2 {
			continue
		}
		earlier := Upload{Request: u.Request, config: u.config, encoding: u.encoding, doubted: u.doubted, visit: visit{Ref: ref, life: v.life}}
		earlier.visit.refused = v.life.Do(func(s Store, now timeline.Instant) (err error) {
			earlier.visit.keep, err = s.Begin(ref, now)
			return err
		})
		if unused := earlier.divertVisit(); unused != nil {
			unused.Close()
		}
		earlier.recall()
	}
}
