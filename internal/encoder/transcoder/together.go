package transcoder

import (
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"slices"
)

// A multiplex carries sound some time before or after its pictures, so an input that breaks off leaves a slot with only one
// of the two. The other input could not fill that slot. So while it stands ready, the active one makes all of a slot's tracks or none.

// noteReadiness tells each feed whether the other could take its place now. One that lacks a track leaves its slots to the other.
func (t *Transcoder) noteReadiness() {
	for i, f := range t.feeds {
		other := t.feeds[len(t.feeds)-1-i]
		f.isCovered = other != f && t.cfg.Feed.Use == "" && other.clock.timed && t.now.Mono-other.clock.at < deadAfter && !t.follower.Lags(other.which) && !other.hasLeft()
		if other.hasMoreTracksThan(f) && f.mayYieldTo(other) {
			f.outdoneUntil = t.now.Mono + leap
			f.cutRuns()
		} else if (t.now.Mono < f.outdoneUntil || f.soundLostIn != 0) && (!f.isCovered || !other.canFill()) {
			f.takeBackFrom(other)
		}
	}
}

func (f *feed) hasLeft() bool { return f.recorder.stretch != nil && f.recorder.stretch.isLeft }

// endTogether is called as a feed's sender leaves. If the other's has just left its last slot to this one, which has brought no more
// of the programme, the other makes that slot after all.
func (t *Transcoder) endTogether(f *feed) {
	t.noteReadiness()
	other := t.feeds[len(t.feeds)-1-min(int(f.which), len(t.feeds)-1)]
	n := other.join.leftIn
	if other == f || !other.hasLeft() || n == 0 || f.madeTo > n || f.clock.at-other.clock.at > deadAfter {
		return
	}
	f.isCovered, other.isCovered = true, false
	f.cutRuns()
	for l := picturesLane; int(l) < len(t.cfg.Tracks); l++ {
		other.takeUp(l, n)
	}
	other.endPush()
}

func (f *feed) mayYieldTo(other *feed) bool {
	return f.isCovered && f.madeTo > 0 && f.isActiveIn(f.current()) && other.canFill()
}

// yieldLostSound is called as a loss shows in a sound, before any run has read on. It leaves all tracks to the other input until the next keyframe.
func (t *Transcoder) yieldLostSound(f *feed, s *mpegts.Stream) {
	isRead := slices.ContainsFunc(f.runs, func(r *Run) bool { return r.reads(s) && r.input.begun })
	if !isRead || !f.isCovered || !t.cfg.Feed.HasBackup() {
		return
	}
	if other := t.feeds[f.which.Other()]; f.mayYieldTo(other) && other.hasTracksOf(f) {
		f.soundLostIn = f.current()
		f.cutRuns()
	}
}

// canFill reports whether the feed has come unbroken since a keyframe before the oldest slot that it could be given.
func (f *feed) canFill() bool {
	if f.keepsLosing() {
		return false
	}
	next := f.clock.lastDTS
	for _, events := range [][]event{f.kept.events, f.past.events} {
		for _, e := range slices.Backward(events) {
			switch u := e.unit; {
			case u.Stream != f.video:
			case e.lost, u.Timed && mpegts.Between(u.DTS, next) > picturesPause:
				return false
			case f.isKeyframe(e) && f.cfg.Segment.Into(f.place(u.PTS, f.clock.anchor)+soundAhead) < f.oldestToFill():
				return true
			case u.Timed:
				next = u.DTS
			}
		}
	}
	return false
}

// takeBackFrom makes the slots that the feed had left to the other, which has broken off in turn.
func (f *feed) takeBackFrom(other *feed) {
	lostSound := f.soundLostIn != 0
	f.outdoneUntil, f.soundLostIn = 0, 0
	if n := f.cfg.Segment.Into(other.clock.reading); f.isActiveIn(n) {
		if lostSound && f.fill.gives(other.which, n) {
			f.cutRuns() // those that it has begun since start too late
		}
		other.cutRuns()
		f.refill(max(f.madeTo, min(other.brokenFrom(), n)))
	}
}

// isOutdone reports whether the feed still leaves its slots to the other. Sound that has just returned may be ahead of its pictures.
func (f *feed) isOutdone() bool { return f.isCovered && f.now.Mono < f.outdoneUntil }

// hasMoreTracksThan reports whether a feed has every track that another has, and more.
func (f *feed) hasMoreTracksThan(other *feed) bool {
	lacked := len(other.unfedTracks())
	return lacked > 0 && len(f.unfedTracks()) < lacked && f.hasTracksOf(other)
}

func (f *feed) hasTracksOf(other *feed) bool {
	theirs := other.unfedTracks()
	return !slices.ContainsFunc(f.unfedTracks(), func(track int) bool { return !slices.Contains(theirs, track) })
}

// hasRead reports whether all of slot n has come to the run.
func (c *cutter) hasRead(n timeline.Slot) bool {
	g := &c.track.Grid
	return g.FrameTime(g.FirstFrame(n+1))-rounding <= c.input.to
}

// awaitsOtherLanes reports whether slot n's last frames are held, since some of the slot has yet to come in another stream, or to be decoded.
// No viewer waits for that: a slot is published with all its tracks.
func (c *cutter) awaitsOtherLanes(n timeline.Slot) bool {
	f := c.run.feed
	return f.isCovered && !c.run.ending && f.isActiveIn(n) && slices.ContainsFunc(f.runs, func(r *Run) bool {
		if r.lane == c.run.lane || r.ending || r.from > n || !r.cutters[0].whole(n) {
			return false
		}
		return !r.cutters[0].hasRead(n) || r.lane == picturesLane && r.firstUnmade() <= n
	})
}

// releaseHeld goes on with the frames that may have been waiting for another lane.
func (f *feed) releaseHeld() {
	for _, r := range f.runs {
		for _, c := range r.cutters {
			if len(c.held) > 0 && !r.over {
				c.take(nil)
			}
		}
	}
}

// cutRuns ends the input of them all.
func (f *feed) cutRuns() { f.cutRunsBefore(f.firstUnread()) }

// firstUnread returns the first slot of which some run is still to be given a part, or config.Forever.
func (f *feed) firstUnread() timeline.Slot {
	broken := config.Forever
	for _, r := range f.runs {
		for n := r.firstUnmade(); !r.ending && n < r.until; n++ {
			if !r.cutters[0].hasRead(n) {
				broken = min(broken, n)
				break
			}
		}
	}
	return broken
}

// cutRunsBefore also leaves the slots from the broken one on to the other input, if that stands ready.
func (f *feed) cutRunsBefore(broken timeline.Slot) {
	for _, r := range f.runs {
		if !r.ending && f.isCovered && f.isActiveIn(broken) {
			r.endBefore(broken)
		}
		r.cut()
	}
}

// startWithSound leaves one more slot to the input that is filling, if the keyframe's sound may not be whole, since it leads or follows a loss.
func (f *feed) startWithSound(pictures *Run) {
	isUnprimed := func(c choice) bool {
		s := f.heardOf[c.stream]
		return c.stream != nil && f.heard(c.stream) && (!s.primes(0) || pictures.timeOf(s.recent[0].PTS)+soundSettles > pictures.keyAt)
	}
	isFilled := f.isCovered && f.fill.until == config.Forever && f.fill.by != f.which
	if !isFilled && !f.isBacked() || !slices.ContainsFunc(f.sounds, isUnprimed) {
		return
	}
	for _, c := range pictures.cutters {
		c.unowed = max(c.unowed, f.cfg.Segment.Into(pictures.keyAt+soundAhead)+1)
	}
}

// startWithPictures keeps a new run of sound out of the slots that the other input is filling. Sound is whole from just before its keyframe.
func (f *feed) startWithPictures(sound *Run) {
	for _, r := range f.runs {
		switch c := sound.cutters[0]; {
		case r.lane != picturesLane || r.ending || r.from > sound.from:
		case f.fill.gives(f.which.Other(), c.unowed):
			c.unowed = max(c.unowed, min(r.firstUnmade(), f.fill.until))
		case f.isBacked():
			c.unowed = max(c.unowed, r.firstUnmade())
		}
	}
}
