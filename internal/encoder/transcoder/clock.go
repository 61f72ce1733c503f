package transcoder

import (
	"slices"
	"time"

	"lockstep/internal/encoder/survey"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// leap is the least change in a feed's timing that is called a jump, and not jitter.
const leap = time.Second

// clock is the source's time, by the newest picture.
type clock struct {
	timed    bool          // some offset of the cluster file fits the feed
	offset   timeline.PTS  // that one
	fitting  timeline.PTS  // while none does, the one that would
	reading  time.Duration // since the epoch
	at       time.Duration
	furthest time.Duration // that the source's time has been; stores may have decided the slots up to there
	reached  timeline.Slot // the furthest that any reading has been
	lastDTS  timeline.PTS
	lastHost time.Duration // when that picture came, since the epoch; 0 before the first
}

func (ch *Channel) hostNow() time.Duration { return ch.now.Wall.Sub(ch.cfg.Epoch) }

func (ch *Channel) sourceNow() time.Duration {
	if !ch.clock.timed {
		return ch.hostNow()
	}
	return ch.clock.reading + ch.now.Mono - ch.clock.at
}

func (ch *Channel) current() timeline.Slot { return ch.cfg.Segment.Into(ch.sourceNow()) }

// place returns a timestamp's time since the epoch. The host's clock only picks the turn of the 33-bit counter.
func (ch *Channel) place(t timeline.PTS, offset config.FeedOffset) (at time.Duration, credible bool) {
	at = (t + offset.Ticks).Unwrap(ch.hostNow())
	return at, (at - ch.hostNow()).Abs() <= ch.maxSkew
}

// offsets returns those that a timestamp may be placed by, from the one that tells its time.
//
// After a step forward, the new offset reaches its first slot while the old one still has some to make. The old one
// tells the time until it has made them, unless it is going over old ground, as after a jump back: live would stand
// still until it had caught up.
func (ch *Channel) offsets(t timeline.PTS) (usable []config.FeedOffset) {
	superseded := false
	for _, offset := range slices.Backward(ch.cfg.Feed.Offsets) {
		at, credible := ch.place(t, offset)
		if _, until := ch.cfg.Feed.OffsetAt(offset.From); !credible || ch.cfg.Segment.Into(at) >= until {
			continue
		}
		if superseded && at < ch.clock.furthest-silence {
			break
		}
		usable, superseded = slices.Insert(usable, 0, offset), superseded || ch.cfg.Segment.Into(at) >= offset.From
	}
	return usable
}

// cueOffset returns the offset that places the picture which an SCTE-35 section is for. That may be one still to come.
// Of a picture that a step repeats it is the later, so that the answer does not depend on when the section is heard.
func (ch *Channel) cueOffset(section []byte) timeline.PTS {
	chosen := config.FeedOffset{Ticks: ch.clock.offset}
	if parsed, _ := scte35.Parse(section); parsed.Timed {
		for _, next := range ch.offsets(ch.clock.lastDTS) {
			before, _ := ch.place(parsed.Time, chosen)
			if after, _ := ch.place(parsed.Time, next); ch.cfg.Segment.Into(max(before, after)+rounding) >= next.From {
				chosen = next
			}
		}
	}
	return chosen.Ticks
}

// follow sets the clock by a picture, and says so if the timestamps have jumped.
func (ch *Channel) follow(u mpegts.Unit) {
	c, host := &ch.clock, ch.hostNow()
	fitting := func() timeline.PTS { return survey.Offset(u, host, ch.grid()) }
	step := mpegts.Between(c.lastDTS, u.DTS)
	if jump := step - (host - c.lastHost); c.lastHost != 0 && step.Abs() > leap && jump.Abs() > leap {
		ch.say("the feed's timestamps jumped; `lockstep offset` prints the entry for new_offsets that puts the channel back on time",
			"by", jump.Round(time.Millisecond), "offset_that_fits", fitting())
		if jump < 0 {
			ch.discardEarly(func(config.FeedOffset) bool { return true })
		}
	}
	c.lastDTS, c.lastHost, c.furthest = u.DTS, host, max(c.furthest, ch.sourceNow())
	usable := ch.offsets(u.DTS)
	if c.timed = len(usable) > 0; !c.timed {
		c.fitting = fitting()
		ch.say("nothing is encoded: by its offset the feed is further from this host's clock than max_source_skew; see `lockstep offset`",
			"offset_that_fits", c.fitting)
		for _, r := range ch.runs {
			r.cut()
		}
		return
	}
	c.reading, _ = ch.place(u.DTS, usable[0])
	c.at, c.offset = ch.now.Mono, usable[0].Ticks
	if n := ch.cfg.Segment.Into(c.reading); n > c.reached {
		c.reached = n
		ch.release()
	}
}

func (ch *Channel) grid() timeline.Grid { return survey.GridOf(ch.cfg) }
