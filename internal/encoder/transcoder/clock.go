package transcoder

import (
	"slices"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
)

// leap is the least step of a feed's timestamps that is a break, whatever its rate.
const leap = time.Second

// clock is the source's time, by a feed's newest picture.
type clock struct {
	begun   bool // a picture has come
	lastDTS timeline.PTS
	at      time.Duration // when it came
	slipped bool          // the feed has only become late, so the next runs can go on from its past

	timed    bool          // an anchor places that picture
	anchor   anchor.Anchor // that one
	reading  time.Duration // since the epoch
	furthest time.Duration // that the source's time has been; stores may have decided the slots up to there
	reached  timeline.Slot // the furthest that any reading of this time base has been
}

// sourceNow runs on from the newest picture. But the voters' time may stand still while a sender is away, and stores must then give up no slot.
func (f *feed) sourceNow() time.Duration {
	c := &f.clock
	if !c.timed {
		return f.channelNow()
	}
	now := c.reading + f.now.Mono - c.at
	if mayStandStill := f.conceals() || f.follower.Decided() > 0; mayStandStill && f.replay == nil {
		now = min(now, max(f.channelNow(), c.reading+f.cfg.SegmentDuration()))
	}
	return now
}

func (f *feed) current() timeline.Slot { return f.cfg.Segment.Into(f.sourceNow()) }

func (f *feed) slotAgo(d time.Duration) timeline.Slot { return f.cfg.Segment.Into(f.sourceNow() - d) }

// place returns a timestamp's time since the epoch.
func (f *feed) place(t timeline.PTS, by anchor.Anchor) time.Duration {
	return by.Place(t, f.channelNow())
}

// anchorsFor returns those that have slots left for a timestamp or a later one. The first tells its time.
//
// After a step forward, the new anchor reaches its first slot while the old one still has some to make. The old one
// tells the time until it has made them, unless it is going over old ground, as an offset of the plan does after a jump
// back: live would stand still until it had caught up.
func (f *feed) anchorsFor(t timeline.PTS) (usable []anchor.Anchor) {
	superseded := false
	for _, a := range slices.Backward(f.anchors) {
		at := f.place(t, a)
		if max(f.cfg.Segment.Into(at), a.From) >= a.Until {
			continue
		}
		if superseded && f.place(f.clock.lastDTS, a) < f.clock.furthest-silence {
			break
		}
		usable, superseded = slices.Insert(usable, 0, a), superseded || f.cfg.Segment.Into(at) >= a.From
	}
	return usable
}

// observe takes each timed picture as it comes. At a jump of the timestamps the runs end, and the feed waits for an anchor.
func (f *feed) observe(u mpegts.Unit) {
	c := &f.clock
	c.furthest = max(c.furthest, f.sourceNow())
	begins := f.isObserved() && f.follower.Picture(f.which, u.DTS, u.PTS, f.now.Mono)
	if f.replay != nil {
		f.replay.notePicture(u)
	} else if f.recorder.scout == nil {
		f.recorder.notePicture(u, begins)
	}
	if begins {
		if c.begun {
			jump := mpegts.Between(c.lastDTS, u.DTS) - (f.now.Mono - c.at)
			f.say("the feed's timestamps jumped, or its delay did; its frames are kept until the stores give it an anchor", "by", jump.Round(time.Millisecond))
		}
		f.carryCues(u.DTS)
		f.partTimeBases(u)
		f.leaveTimeBase()
		f.cutRuns()
		for len(f.kept.events) > 0 && len(f.join.held) == 0 { // runs that are held may yet go on with them
			f.handle(f.kept.pop(), false)
		}
		f.anchors, f.stalls = nil, nil
		if !c.slipped {
			f.past = kept{}
		}
		if !c.slipped && f.conceals() {
			f.breakOff() // after a brief push, the timestamps step back too little to show it
		}
		f.out.ReportSoon()
	}
	if f.isObserved() {
		f.follower.Mark(f.which, u.Data)
	}
	if f.isObserved() && u.Key {
		f.follower.Keyframe(f.which, f.startsSegment(u.PTS))
	}
	f.countPicture()
	c.begun, c.lastDTS, c.at = true, u.DTS, f.now.Mono
	f.setClock()
}

// setClock places the newest picture.
func (f *feed) setClock() {
	c := &f.clock
	usable := f.anchorsFor(c.lastDTS)
	c.timed = len(usable) > 0
	if !c.timed {
		return
	}
	c.anchor, c.reading = usable[0], f.place(c.lastDTS, usable[0])
	if f.isObserved() {
		f.follower.NoteLeap(f.which, c.anchor, f.cfg)
	}
	if n := f.cfg.Segment.Into(c.reading); n > c.reached {
		c.reached = n
		f.release()
	}
	f.stateCues()
}

func (f *feed) grid() timeline.Grid { return f.cfg.FinestGrid() }
