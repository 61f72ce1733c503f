package transcoder

import (
	"slices"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/scte35"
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

	timed    bool          // an anchor places that picture
	anchor   anchor.Anchor // that one
	reading  time.Duration // since the epoch
	furthest time.Duration // that the source's time has been; stores may have decided the slots up to there
	reached  timeline.Slot // the furthest that any reading of this time base has been
}

func (ch *Channel) sourceNow() time.Duration {
	if !ch.clock.timed {
		return ch.channelNow()
	}
	return ch.clock.reading + ch.now.Mono - ch.clock.at
}

func (ch *Channel) current() timeline.Slot { return ch.cfg.Segment.Into(ch.sourceNow()) }

// place returns a timestamp's time since the epoch.
func (ch *Channel) place(t timeline.PTS, by anchor.Anchor) time.Duration {
	return by.Place(t, ch.channelNow())
}

// anchorsFor returns those that have slots left for a timestamp or a later one. The first tells its time.
//
// After a step forward, the new anchor reaches its first slot while the old one still has some to make. The old one
// tells the time until it has made them, unless it is going over old ground, as an offset of the plan does after a jump
// back: live would stand still until it had caught up.
func (ch *Channel) anchorsFor(t timeline.PTS) (usable []anchor.Anchor) {
	superseded := false
	for _, a := range slices.Backward(ch.anchors) {
		at := ch.place(t, a)
		if max(ch.cfg.Segment.Into(at), a.From) >= a.Until {
			continue
		}
		if superseded && ch.place(ch.clock.lastDTS, a) < ch.clock.furthest-silence {
			break
		}
		usable, superseded = slices.Insert(usable, 0, a), superseded || ch.cfg.Segment.Into(at) >= a.From
	}
	return usable
}

// cueAnchor returns the one that places the picture which an SCTE-35 section is for, and that picture's slot. It may be one still to come.
// Of a picture that a step repeats it is the later, so that the answer does not depend on when the section is heard.
func (ch *Channel) cueAnchor(section []byte) (anchor.Anchor, timeline.Slot) {
	chosen := ch.clock.anchor
	parsed, _ := scte35.Parse(section)
	if !parsed.Timed {
		return chosen, ch.cfg.Segment.Into(ch.place(ch.pace.last, chosen))
	}
	for _, next := range ch.anchorsFor(ch.clock.lastDTS) {
		latest := max(ch.place(parsed.Time, chosen), ch.place(parsed.Time, next))
		if ch.cfg.Segment.Into(latest+rounding) >= next.From {
			chosen = next
		}
	}
	return chosen, ch.cfg.Segment.Into(ch.place(parsed.Time, chosen) + rounding)
}

// observe takes each timed picture as it comes. At a jump of the timestamps the runs end, and the feed waits for an anchor.
func (ch *Channel) observe(u mpegts.Unit) {
	c := &ch.clock
	c.furthest = max(c.furthest, ch.sourceNow())
	if ch.isObserved() && ch.follower.Picture(ch.which, u.DTS, u.PTS, ch.now.Mono) {
		if c.begun {
			jump := mpegts.Between(c.lastDTS, u.DTS) - (ch.now.Mono - c.at)
			ch.say("the feed's timestamps jumped, or its delay did; its frames are kept until the stores give it an anchor", "by", jump.Round(time.Millisecond))
		}
		ch.discardEarly(func(anchor.Anchor) bool { return true })
		ch.cutRuns()
		for range len(ch.kept.events) {
			ch.handle(ch.kept.pop(), false)
		}
		ch.anchors, c.reached = nil, 0
		ch.out.ReportSoon()
	}
	c.begun, c.lastDTS, c.at = true, u.DTS, ch.now.Mono
	ch.setClock()
}

// setClock places the newest picture.
func (ch *Channel) setClock() {
	c := &ch.clock
	usable := ch.anchorsFor(c.lastDTS)
	c.timed = len(usable) > 0
	if !c.timed {
		return
	}
	c.anchor, c.reading = usable[0], ch.place(c.lastDTS, usable[0])
	if n := ch.cfg.Segment.Into(c.reading); n > c.reached {
		c.reached = n
		ch.release()
	}
}

func (ch *Channel) grid() timeline.Grid { return ch.cfg.FinestGrid() }
