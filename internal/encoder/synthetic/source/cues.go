package source

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

const (
	// cueEvery is how often a section is repeated. One that is due sooner than cueAtLeast is repeated that long.
	cueEvery, cueAtLeast = 250 * time.Millisecond, time.Second
	// A return is announced returnNotice ahead, and a break at most longestNotice.
	returnNotice, longestNotice = 2 * time.Second, 30 * time.Minute
	maxSections                 = 4096
)

// Cue asks for an ad break.
type Cue struct {
	Channel  string        `json:"channel"`
	In       time.Duration `json:"in"`               // from now; the break starts with the picture nearest to then
	Duration time.Duration `json:"duration"`         // as announced
	Return   time.Duration `json:"return,omitempty"` // if not 0, a second cue ends the break this long after its start
	Cancel   time.Duration `json:"cancel,omitempty"` // if not 0, the break is called off this long from now
}

// Cued is the break that a Cue has become.
type Cued struct {
	Event uint32    `json:"event"`
	Start time.Time `json:"start"` // by the channel's clock
}

// section is SCTE-35 that is sent again and again in [next, until), by the host's clock.
type section struct {
	channel     *channel
	bytes       []byte
	next, until time.Duration
}

func (c Cue) check() error {
	switch {
	case c.In < 0 || c.In > longestNotice:
		return fmt.Errorf("a break must start in 0s to %v", longestNotice)
	case c.Duration <= 0 || c.Duration > cue.Longest:
		return fmt.Errorf("a break's duration must be above 0s, and at most %v", cue.Longest)
	case c.Return < 0 || c.Return > c.Duration:
		return errors.New("a return must come within the break's duration")
	case c.Cancel < 0 || c.Cancel > 0 && (c.Cancel >= c.In || c.Return > 0):
		return errors.New("a break can be cancelled only before it starts, and then has no return")
	}
	return nil
}

// Cue starts to signal a break.
func (s *Source) Cue(c Cue, now time.Time) (Cued, error) {
	s.Advance(now)
	i := slices.IndexFunc(s.channels, func(ch *channel) bool { return ch.cfg.Name == c.Channel })
	switch err := c.check(); {
	case err != nil:
		return Cued{}, err
	case i < 0:
		return Cued{}, fmt.Errorf("the source feeds no channel named %q", c.Channel)
	case len(s.sections) >= maxSections:
		return Cued{}, fmt.Errorf("%d cues are under way, which is the limit", maxSections)
	}
	ch := s.channels[i]
	pictures := ch.streams[max(0, slices.IndexFunc(ch.streams, func(st *stream) bool { return st.Kind == config.Video }))].Grid
	start := pictures.FrameTime(pictures.NearestFrame(ch.clock.read(s.now) + c.In))
	s.event = max(s.event+1, uint32(now.Unix())) // so a source that starts again goes on with new ones
	signal := func(a scte35.Action, at, from, until time.Duration) {
		a.Event = s.event
		s.sections = append(s.sections, section{ch, scte35.Insert(a, timeline.PTSOf(at-ch.offset)), s.now + from, s.now + until})
	}
	out := scte35.Action{Verb: scte35.Out, Duration: cue.Ticks(c.Duration)}
	if c.Cancel > 0 {
		signal(out, start, 0, c.Cancel)
		signal(scte35.Action{Verb: scte35.Cancel}, start, c.Cancel, c.In)
	} else {
		signal(out, start, 0, max(c.In, cueAtLeast))
	}
	if c.Return > 0 {
		signal(scte35.Action{Verb: scte35.In}, start+c.Return, max(0, c.In+c.Return-returnNotice), c.In+c.Return)
	}
	return Cued{Event: s.event, Start: ch.cfg.Epoch.Add(start)}, nil
}

// sendCues sends the sections that are due. A site whose frames are being dropped misses them too.
func (s *Source) sendCues() {
	for i := range s.sections {
		one := &s.sections[i]
		if one.next > s.now {
			continue
		}
		one.next = s.now + cueEvery
		for site, o := range one.channel.outlets {
			if o != nil && !s.drops(one.channel, outcome.Site(site)) {
				s.SendCue(o.encoder, feed.Cue{Channel: one.channel.id, Section: one.bytes})
			}
		}
	}
	s.sections = slices.DeleteFunc(s.sections, func(one section) bool { return one.next >= one.until })
}

// drops reports whether a fault now withholds all of a channel from a site.
func (s *Source) drops(ch *channel, site outcome.Site) bool {
	return slices.ContainsFunc(s.faults, func(f fault) bool {
		reaches := f.sites[site] && (f.channels == nil || f.channels[ch])
		return f.Action == Drop && f.Kind == "" && reaches && f.from <= s.now && s.now < f.to
	})
}
